#include "server/relay.hpp"

#include <fmt/core.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/signals.hpp"

namespace fablock::cli {
namespace {

int run_relay(const std::string& url) {
  const sigset_t stops = signal_set({SIGINT, SIGTERM});
  pthread_sigmask(SIG_SETMASK, &stops, nullptr);
  allow_many_connections();
  const detail::word::Relay relay(url);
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
  add_examples(command, {"fablock relay tcp://a:7411+b:7411+c:7411"});
  return [url] { return run_relay(*url); };
}

}  // namespace fablock::cli
