#include <fmt/core.h>
#include <poll.h>
#include <sys/stat.h>
#include <sysexits.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/serve_table.hpp"
#include "cli/server_monitor.hpp"
#include "cli/signals.hpp"
#include "cli/steward_process.hpp"
#include "fabric/locate.hpp"
#include "restore/region_notes.hpp"
#include "server/mirror/servers.hpp"

namespace fablock::cli {
namespace {

namespace mirror = detail::server::mirror;
namespace word = detail::word;

struct ServeArguments {
  word::ServerOptions options{.listen = "127.0.0.1:7411"};
  std::optional<std::uint32_t> stripe;
  std::optional<std::uint32_t> mirror;
  std::string cluster, join, advertised;
  std::optional<std::string> metrics;
  bool listen_given = false;
  // Start no steward, which saves a process. It is off because a sender must then commit the
  // others' rows, two round trips further away. Turn it on to compare. See journal/steward-processes.md.
  bool no_steward = false;

  bool is_mirrored() const { return !cluster.empty() || !join.empty(); }
  mirror::Place place() const {
    return {.cluster = cluster + join,
            .mirror = mirror.value_or(mirror::kNobody),
            .stripe = stripe,
            .joins = !join.empty(),
            .advertised = advertised};
  }
};

// Memory may be short only for a moment. If it stays so, the server ends as in a crash, which loses nothing.
void wait_for_memory() {
  using namespace std::chrono_literals;
  thread_local std::chrono::steady_clock::time_point short_since, last_short;
  const auto now = std::chrono::steady_clock::now();
  if (now - std::exchange(last_short, now) > 1s) short_since = now;
  if (now - short_since > 30s) throw std::bad_alloc();
  std::this_thread::sleep_for(20ms);
}

// It runs on the stripes' threads, which must not wait for a reader of standard error that has stopped.
void tell(const std::string& news) {
  static constinit std::mutex mutex;
  static std::uint64_t left_out = 0;
  const std::lock_guard lock(mutex);
  if (pollfd errors{STDERR_FILENO, POLLOUT, 0}; poll(&errors, 1, 0) == 0) {
    ++left_out;
    return;
  }
  const std::uint64_t lines = std::exchange(left_out, 0);
  const std::string gap = fmt::format(" (standard error was full: {} left out)", counted(lines, "line"));
  complain("word server: " + news + (lines == 0 ? "" : gap));
}

// A stop that comes while the server starts is held until it can be obeyed.
sigset_t hold_stop_signals() {
  const sigset_t stops = signal_set({SIGINT, SIGTERM});
  pthread_sigmask(SIG_BLOCK, &stops, nullptr);
  return stops;
}

void warn_of_open_secret(std::string path) {
  if (const char* const named = std::getenv("FABLOCK_SECRET_FILE"); path.empty() && named != nullptr)
    path = named;
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || (status.st_mode & (S_IROTH | S_IWOTH)) == 0) return;
  complain(fmt::format("warning: every user of this machine can read the secret: run `chmod o-rw {}`", path));
}

void announce(const word::ServerOptions& options, const std::string& url, bool mirrored,
              const std::string& metrics) {
  fmt::print("serving {} at {}\n", options.region, url);
  if (!metrics.empty()) fmt::print("metrics at {}\n", metrics);
  if (options.memory && !mirrored) {
    fmt::print(
        "--memory: writes are acknowledged before they reach the disk. A power loss can lose any of them, "
        "and the region is then refused until `fablock restore` has marked every domain dirty.\n");
  }
  std::fflush(stdout);
}

int serve(ServeArguments& arguments) {
  word::ServerOptions& options = arguments.options;
  const bool mirrored = arguments.is_mirrored();
  if (!arguments.join.empty() && !arguments.listen_given)
    detail::fail(Errc::invalid_argument, "--join requires --listen");
  if (!arguments.advertised.empty() && !mirrored)
    detail::fail(Errc::invalid_argument, "--advertise requires --join or --cluster");
  if (!arguments.cluster.empty() && !arguments.mirror && (!arguments.listen_given || arguments.stripe))
    detail::fail(Errc::invalid_argument, "--cluster requires --mirror, or --listen and no --stripe");
  options.report = tell;
  options.has_steward = !arguments.no_steward;
  allow_many_connections();
  std::set_new_handler(wait_for_memory);
  const sigset_t stops = hold_stop_signals();
  warn_of_open_secret(options.secret_file);
  options.known_secret = options.secret();
  std::optional<ServerMonitor> monitor;
  if (arguments.metrics) {
    const std::string label = mirrored
                                  ? arguments.place().cluster
                                  : std::filesystem::absolute(options.region).lexically_normal().string();
    options.times = monitor.emplace(*arguments.metrics, label, mirrored, tell).times();
  }
  StewardProcess stewards(options.known_secret, tell);
  if (!arguments.no_steward) options.steward_door = stewards.door();
  const auto run = [&](auto&& servers) {
    // A lone server of one stripe among several does not know where the others are.
    const bool knows_region = mirrored || !arguments.stripe || word::count_stripes(options.region) == 1;
    std::string own_url = servers.url();
    if constexpr (requires { servers.own_url(); }) own_url = servers.own_url();
    if (knows_region && !arguments.no_steward) {
      stewards.start(own_url, word::count_stripes(options.region), arguments.stripe,
                     mirrored ? std::optional(arguments.mirror.value_or(0)) : std::nullopt);
    }
    if (monitor) monitor->start(knows_region ? std::optional(own_url) : std::nullopt, options.known_secret);
    announce(options, servers.url(), mirrored, monitor ? monitor->url() : "");
    int signal = 0;
    sigwait(&stops, &signal);
    if (monitor) monitor->ask_to_stop();
    if constexpr (requires { servers.leave(); }) servers.leave();
    stewards.stop();
    servers.stop().value();
    return EX_OK;
  };
  add_table_readers(options);
  // Any reader can feign a peer's lock. An upgrade goes by heartbeats instead, and refuses only if one is
  // alive.
  if (detail::may_have_old_peers(options.region)) std::ignore = Table::open(options.region);
  if (mirrored) {
    if (!arguments.listen_given) options.listen.clear();
    const mirror::Place place = arguments.place();
    const auto stopped = [&stops] {
      constexpr timespec kPause{0, 100'000'000};
      return sigtimedwait(&stops, nullptr, &kPause) > 0;
    };
    if (!mirror::await_file(options, place, stopped)) return EX_OK;
    options.note_keeper = detail::mirror_note_keeper(options.region);
    const auto on_lead = [&](std::uint32_t stripe, std::uint64_t term) {
      stewards.set_lead(stripe, term);
      if (options.times) options.times->of(stripe).leads = term != 0;
    };
    return run(mirror::MirrorServers(options, place, on_lead));
  }
  options.note_keeper = detail::lone_note_keeper(options.region);
  if (!arguments.stripe) return run(word::LocalServers(options));
  options.stripe = *arguments.stripe;
  return run(word::StripeServer(options));
}

}  // namespace

Action declare_serve(CLI::App& command) {
  const auto arguments = std::make_shared<ServeArguments>();
  word::ServerOptions& options = arguments->options;
  command.add_option("REGION", options.region, "A file that `fablock init` made")->required();
  const CLI::Option* listen =
      command
          .add_option("--listen", options.listen, "Port 0 picks a free one. Only loopback needs no secret")
          ->type_name("HOST:PORT")
          ->capture_default_str();
  command
      .add_option("--secret-file", options.secret_file,
                  "The secret shared with peers (default: $FABLOCK_SECRET_FILE)")
      ->type_name("FILE");
  command.add_flag("--memory", options.memory, "Skip the disk, as fabric memory does");
  command.add_flag("--moved", options.moved, "The file was copied after its last use");
  command.add_flag("--unmirrored", options.unmirrored,
                   "Listen beyond loopback with no mirrors, though an old disk may then go unnoticed");
  CLI::Option* const stripe =
      command.add_option("--stripe", arguments->stripe, "Serve only this stripe (default: all)")
          ->transform(whole_number());
  CLI::Option* mirror = command
                            .add_option("--mirror", arguments->mirror,
                                        "Be this mirror. A missing file is filled from the others")
                            ->transform(whole_number(mirror::kMirrors - 1));
  CLI::Option* const cluster =
      command
          .add_option("--cluster", arguments->cluster,
                      "Three machines, or those of each stripe: tcp://A+B+C[,D+E+F...]")
          ->type_name("URL");
  mirror->needs(cluster);
  command.add_option("--join", arguments->join, "Be a new, empty machine of that cluster, at --listen")
      ->type_name("URL")
      ->excludes(cluster, stripe);
  command
      .add_option("--advertise", arguments->advertised,
                  "The address that others call, if it is not that of --listen")
      ->type_name("HOST:PORT")
      ->needs("--listen")
      ->excludes(mirror);
  command.add_option("--metrics", arguments->metrics, "Answer Prometheus here, and log what is slow")
      ->check(host_and_port())
      ->type_name("HOST:PORT");
  command.add_flag("--no-steward", arguments->no_steward, "Start no steward beside the server");
  command.add_option("--threads", options.threads, "The most threads for sockets (default: up to 16)")
      ->transform(whole_number())
      ->check(CLI::Range(1, 1024));
  command.add_option("--max-connections", options.max_connections, "A peer uses up to 6")
      ->transform(whole_number())
      ->check(CLI::PositiveNumber.description(""))
      ->capture_default_str();
  add_examples(command,
               {"fablock serve pool", "fablock serve /dev/shm/pool --memory",
                "fablock serve pool --mirror 1 --cluster tcp://a:7411+b:7411+c:7411 --secret-file secret",
                "fablock serve pool --join tcp://a:7411+b:7411+c:7411 --listen d:7411 --secret-file secret",
                "fablock serve pool --stripe 1 --listen 0.0.0.0:7411 --secret-file secret --unmirrored"});
  return [arguments, listen] {
    arguments->listen_given = listen->count() > 0;
    return serve(*arguments);
  };
}

}  // namespace fablock::cli
