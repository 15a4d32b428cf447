#include "server/relay.hpp"

#include <fmt/core.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/signals.hpp"

namespace fablock::cli {
namespace {

int run_relay(const std::string& url, const std::string& secret_file) {
  const sigset_t stops = signal_set({SIGINT, SIGTERM});
  pthread_sigmask(SIG_SETMASK, &stops, nullptr);
  allow_many_connections();
  const detail::word::Relay relay(url, detail::word::read_secret(secret_file),
                                  [](const std::string& news) { complain(news); });
  fmt::print("relaying for {}\n", url);
  std::fflush(stdout);
  int signal = 0;
  sigwait(&stops, &signal);
  return EX_OK;
}

}  // namespace

Action declare_relay(CLI::App& command) {
  const auto url = std::make_shared<std::string>();
  command.add_option("URL", *url, "The region's tcp:// URL, as this host's programs spell it")->required();
  const auto secret_file = std::make_shared<std::string>();
  command
      .add_option("--secret-file", *secret_file,
                  "The secret that those programs use (default: $FABLOCK_SECRET_FILE)")
      ->type_name("FILE");
  add_examples(command, {"fablock relay tcp://a:7411+b:7411+c:7411 --secret-file secret"});
  return [url, secret_file] { return run_relay(*url, *secret_file); };
}

}  // namespace fablock::cli
