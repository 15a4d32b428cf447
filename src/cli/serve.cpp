#include <fmt/core.h>
#include <sys/resource.h>
#include <sysexits.h>

#include <csignal>
#include <optional>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/signals.hpp"
#include "server/server.hpp"

namespace fablock::cli {
namespace {

namespace word = detail::word;

struct ServeArguments {
  word::ServerOptions options{.listen = "127.0.0.1:7411"};
  std::optional<std::uint32_t> stripe;
};

void allow_many_connections() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// A stop that comes while the server starts is held until it can be obeyed.
sigset_t hold_stop_signals() {
  const sigset_t stops = signal_set({SIGINT, SIGTERM});
  pthread_sigmask(SIG_BLOCK, &stops, nullptr);
  return stops;
}

void announce(const word::ServerOptions& options, const std::string& url) {
  fmt::print("serving {} at {}\n", options.region, url);
  if (options.memory) {
    fmt::print(
        "--memory: writes are acknowledged before they reach the disk. A power loss can lose any of them, "
        "and the region is then refused until `fablock restore` has marked every domain dirty.\n");
  }
  std::fflush(stdout);
}

int serve(ServeArguments& arguments) {
  word::ServerOptions& options = arguments.options;
  options.report = [](const std::string& news) { complain("word server: " + news); };
  allow_many_connections();
  const sigset_t stops = hold_stop_signals();
  const auto run = [&](const auto& servers) {
    announce(options, servers.url());
    int signal = 0;
    sigwait(&stops, &signal);
    return EX_OK;
  };
  if (!arguments.stripe) return run(word::LocalServers(options));
  options.stripe = *arguments.stripe;
  return run(word::Server(options));
}

}  // namespace

Action declare_serve(CLI::App& command) {
  const auto arguments = std::make_shared<ServeArguments>();
  word::ServerOptions& options = arguments->options;
  command.add_option("REGION", options.region, "A file that `fablock init` made")->required();
  command.add_option("--listen", options.listen, "Port 0 picks a free one. Only loopback needs no secret")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command
      .add_option("--secret-file", options.secret_file,
                  "The secret shared with peers (default: $FABLOCK_SECRET_FILE)")
      ->type_name("FILE");
  command.add_flag("--memory", options.memory, "Skip the disk, as fabric memory does");
  command.add_flag("--moved", options.moved, "The file was copied after its last use");
  command.add_option("--stripe", arguments->stripe, "Serve only this stripe (default: all, a port each)")
      ->transform(whole_number());
  command.add_option("--threads", options.threads, "Threads for data (default: one for each core)")
      ->transform(whole_number())
      ->check(CLI::Range(1, 1024));
  command.add_option("--max-connections", options.max_connections, "A peer uses up to 3")
      ->transform(whole_number())
      ->check(CLI::PositiveNumber.description(""))
      ->capture_default_str();
  command.add_flag("--interleave", options.interleave, "For tests: mix clients' accesses word by word");
  add_examples(command, {"fablock serve pool", "fablock serve /dev/shm/pool --memory",
                         "fablock serve pool --stripe 1 --listen 0.0.0.0:7411 --secret-file secret"});
  return [arguments] { return serve(*arguments); };
}

}  // namespace fablock::cli
