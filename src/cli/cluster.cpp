// A whole cluster on this machine: word servers and peers, each a process that can be killed or paused by
// hand.
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <sysexits.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <random>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/serve_table.hpp"
#include "cli/signals.hpp"
#include "cli/steward_process.hpp"
#include "fablock/column.hpp"
#include "fabric/file/boot_stamp.hpp"
#include "fabric/file/latest.hpp"
#include "fabric/locate.hpp"
#include "platform/descriptor.hpp"
#include "platform/fail.hpp"
#include "restore/format.hpp"
#include "restore/region_notes.hpp"
#include "server/mirror/blank_file.hpp"
#include "server/mirror/servers.hpp"
#include "table/assemble.hpp"
#include "wire/url.hpp"

namespace fablock::cli {
namespace {

using detail::fail;
using detail::fail_errno;
using namespace std::chrono_literals;
namespace mirror = detail::server::mirror;

constexpr unsigned kDemoColumns = 8;
constexpr std::chrono::seconds kPeersGrace{10};
constexpr std::array kCrashSignals{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};

struct ClusterArguments {
  std::string region;
  std::uint32_t servers = 2;
  std::optional<std::uint32_t> mirrors;
  std::uint32_t peers = 4;
  unsigned seconds = 0;
  // See ServerOptions::memory for what it gains and risks, and journal/server-store.md.
  bool memory = false;
  std::span<char* const> command;  // It ends before a null pointer, as argv does.
};

// 0 if none came in time.
int await_signal(std::initializer_list<int> signals, std::chrono::seconds limit) {
  const sigset_t set = signal_set(signals);
  const timespec timeout{limit.count(), 0};
  return std::max(0, sigtimedwait(&set, nullptr, &timeout));
}

// A stop signal ends the wait too.
void await_end(detail::Time deadline, const std::function<bool()>& has_ended) {
  while (!has_ended() && std::chrono::steady_clock::now() < deadline) {
    const int signal = await_signal({SIGINT, SIGTERM, SIGCHLD}, 1s);
    if (signal == SIGINT || signal == SIGTERM) return;
  }
}

// Children that are stopped together. They inherit blocked stop signals, so each ends in its own time.
class Processes {
 public:
  Processes() = default;
  Processes(const Processes&) = delete;
  ~Processes() { stop(); }

  pid_t start(const std::function<void()>& body) {
    std::fflush(stdout);
    const pid_t child = fork();
    if (child < 0) fail_errno("fork");
    if (child > 0) return running_.emplace_back(child);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const Result<> done = detail::attempt(body);
    if (!done) complain(fmt::format("process {}: {}", getpid(), done.error().what()));
    std::fflush(stdout);
    _exit(done ? EX_OK : EX_SOFTWARE);
  }

  bool any_running() {
    std::erase_if(running_, [this](pid_t child) { return reap(child, WNOHANG); });
    return !running_.empty();
  }

  void stop() {
    ask_to_stop();
    reap_all();
  }

  // Kills those that outlast the time, or a further stop signal.
  void stop_within(std::chrono::seconds grace) {
    ask_to_stop();
    await_end(std::chrono::steady_clock::now() + grace, [this] { return !any_running(); });
    for (const pid_t child : running_) {
      complain(fmt::format("process {} has not stopped, and is killed", child));
      kill(child, SIGKILL);
    }
    reap_all();
  }

  // Killing one is an experiment, not a failure.
  bool any_failed() const { return failed_; }

 private:
  void ask_to_stop() {
    for (const pid_t child : running_) {
      for (const int signal : {SIGTERM, SIGCONT}) kill(child, signal);
    }
  }

  void reap_all() {
    for (const pid_t child : std::exchange(running_, {})) reap(child, 0);
  }

  bool reap(pid_t child, int options) {
    int status = 0;
    if (waitpid(child, &status, options) == 0) return false;
    const bool crashed = WIFSIGNALED(status) && std::ranges::count(kCrashSignals, WTERMSIG(status)) != 0;
    if (crashed) complain(fmt::format("process {} has crashed: {}", child, strsignal(WTERMSIG(status))));
    failed_ |= crashed || (WIFEXITED(status) && WEXITSTATUS(status) != 0);
    return true;
  }

  std::vector<pid_t> running_;
  bool failed_ = false;
};

void keep_until_stopped(StewardProcess& stewards) {
  while (await_signal({SIGTERM}, 1h) == 0) continue;
  stewards.stop();
}

// Runs the server that `make` gives in a process of its own, once that has started. Gives its URL too.
template <class Make>
std::pair<pid_t, std::string> start_server(Processes& servers, std::uint32_t stripe, Make make) {
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) fail_errno("pipe");
  const detail::Descriptor reading(ends[0]);
  detail::Descriptor writing(ends[1]);
  const pid_t process = servers.start([&] {
    StewardProcess stewards(detail::word::read_secret({}), complain);
    const auto server = make(stewards);
    dprintf(writing.get(), "%s", server.url().c_str());
    keep_until_stopped(stewards);
  });
  writing = detail::Descriptor();
  std::string url(PIPE_BUF, '\0');
  url.resize(std::max<ssize_t>(0, read(reading.get(), url.data(), url.size())));
  if (url.empty()) fail(Errc::unavailable, "a server of stripe ", stripe, " did not start");
  return {process, url};
}

std::string start_lone_servers(Processes& servers, const ClusterArguments& arguments, std::uint32_t stripes) {
  std::string addresses;
  for (std::uint32_t stripe = 0; stripe < stripes; ++stripe) {
    const auto [process, url] = start_server(servers, stripe, [&](StewardProcess& /*none*/) {
      detail::word::ServerOptions options{.region = arguments.region,
                                          .memory = arguments.memory,
                                          .stripe = stripe,
                                          .has_steward = true,
                                          .note_keeper = detail::lone_note_keeper(arguments.region)};
      add_table_readers(options);
      return detail::word::StripeServer(options);
    });
    const std::string address = url.substr(detail::word::kScheme.size());
    fmt::print("server {} is process {}, at {}\n", stripe, process, address);
    addresses += (stripe > 0 ? "," : "") + address;
  }
  return std::string(detail::word::kScheme) + addresses;
}

std::uint64_t table_id_of(const ClusterArguments& arguments) {
  std::uint64_t id = 0;
  for (mirror::Number number = 0; number < mirror::kMirrors && id == 0; ++number) {
    const std::string file = mirror::local_file(arguments.region, number);
    if (!mirror::needs_filling(file)) id = detail::stamped_table_id(detail::Medium(file));
  }
  return id;
}

void start_mirrors(Processes& servers, const ClusterArguments& arguments, const detail::Label& label,
                   const std::string& url) {
  for (mirror::Number number = 0; number < mirror::kMirrors; ++number) {
    detail::word::ServerOptions options{.region = mirror::local_file(arguments.region, number),
                                        .listen = "",
                                        .memory = arguments.memory,
                                        .has_steward = true};
    if (mirror::needs_filling(options.region))
      mirror::create_blank_file(options, label, table_id_of(arguments));
    if (detail::read_label(detail::Medium(options.region)).id != label.id) {
      fail(Errc::bad_region, options.region, " is a mirror of another region: move it away");
    }
    options.note_keeper = detail::mirror_note_keeper(options.region);
    add_table_readers(options);
    const std::size_t processes = detail::word::parse_url(url).size();
    for (std::uint32_t stripe = 0; stripe < processes; ++stripe) {
      const auto only = processes == label.spec.stripes ? std::optional(stripe) : std::nullopt;
      const pid_t process =
          start_server(servers, stripe, [&](StewardProcess& stewards) {
            stewards.start(url, label.spec.stripes, only, number);
            return mirror::MirrorServers(options, {url, number, only, /*passing_ports=*/true},
                                         std::bind_front(&StewardProcess::set_lead, &stewards));
          }).first;
      fmt::print("server {} is process {}, at {} (mirror {})\n", stripe, process,
                 detail::word::parse_url(url)[stripe][number], number);
    }
  }
}

// A backup is made for no kind of server. So a restored file that has yet to be served goes by the marks that
// the other mirrors have left beside it.
bool replaces_a_mirror(const std::string& region) {
  const auto has_left_mark = [&](mirror::Number number) {
    return std::filesystem::exists(detail::Marks::path_for(mirror::local_file(region, number), 0));
  };
  return std::ranges::any_of(mirror::others(0), has_left_mark) && detail::opens_by_path(region) &&
         detail::restored_to(detail::Medium(region)).epoch != 0;
}

// That of the first mirror that has a sound file. If none has any file, it formats one.
detail::Label find_region(const ClusterArguments& arguments) {
  std::vector<std::string> files;
  for (mirror::Number number = 0; number < mirror::kMirrors; ++number) {
    const std::string file = mirror::local_file(arguments.region, number);
    if (std::filesystem::exists(file)) files.push_back(file);
  }
  if (!files.empty()) {
    const auto sound = std::ranges::find_if_not(files, mirror::needs_filling);
    detail::Label label =
        detail::read_ready_label(detail::Medium(sound != files.end() ? *sound : files.front()));
    label.mirrored |= files.back() != arguments.region || replaces_a_mirror(arguments.region);
    return label;
  }
  // Processes that outnumber the cores can stand still for longer than the default.
  const FormatOptions options{.peers = std::max(FormatOptions{}.peers, arguments.peers),
                              .dead_after = 250ms,
                              .stripes = arguments.servers};
  detail::format_region(arguments.region, options, {}, /*for_servers=*/arguments.mirrors != 1U);
  const detail::Medium file(arguments.region);
  detail::Label label = detail::read_label(file);
  label.mirrored = arguments.mirrors != 1U;
  detail::write_label(file, label);
  return label;
}

// A peer that is paused or kept from its core loses its life, and goes on in the next.
template <class Call>
auto in_any_life(const Call& call) {
  for (;;) {
    auto result = call();
    if (!result.is(Errc::revoked)) return std::move(result).value();
  }
}

// Appends to a few shared columns, and says at the end how that went.
void run_demo_peer(const std::string& url, std::uint32_t number) {
  const Table table = in_any_life([&] { return Table::open(url); });
  std::vector<Column> columns;
  for (unsigned column = 0; column < kDemoColumns; ++column) {
    const std::string name = fmt::format("demo/{}", column);
    columns.emplace_back(in_any_life([&] { return table.domain(name); }), OnDirty::mark_clean);
  }
  std::minstd_rand chance(number + 1);
  std::uint64_t committed = 0, failed = 0;
  while (await_signal({SIGTERM}, 0s) == 0) {
    const std::string row = fmt::format("peer {} row {}\n", number, committed + failed);
    ++(columns[chance() % columns.size()].append(std::as_bytes(std::span(row)), 1s) ? committed : failed);
  }
  fmt::print("peer {} committed {} rows; {} appends failed\n", number, committed, failed);
}

void run_command(std::span<char* const> command, const std::string& url, std::uint32_t number) {
  setenv("FABLOCK_REGION", url.c_str(), 1);
  setenv("FABLOCK_PEER", std::to_string(number).c_str(), 1);
  const sigset_t none = signal_set({});
  sigprocmask(SIG_SETMASK, &none, nullptr);
  execvp(command[0], command.data());
  fail_errno(command[0]);
}

int run_cluster(const ClusterArguments& arguments) {
  detail::Label label = find_region(arguments);
  const sigset_t held = signal_set({SIGINT, SIGTERM, SIGCHLD});
  sigprocmask(SIG_BLOCK, &held, nullptr);

  Processes servers;
  std::optional<mirror::LocalPorts> ports;
  if (arguments.mirrors ? arguments.mirrors != 1U : label.mirrored) {
    label.mirrored = true;
    // With so many stripes, each mirror has one process for them all.
    const std::uint32_t processes =
        label.spec.stripes < detail::kUsualMirroredStripes ? label.spec.stripes : 1;
    start_mirrors(servers, arguments, label, ports.emplace(processes).url());
  }
  const std::string url = ports ? ports->url() : start_lone_servers(servers, arguments, label.spec.stripes);
  Processes lone_stewards;  // No lone server knows where the others are.
  if (!ports) {
    lone_stewards.start([&] {
      StewardProcess stewards(detail::word::read_secret({}), complain);
      stewards.start(url, label.spec.stripes, std::nullopt, std::nullopt);
      keep_until_stopped(stewards);
    });
  }
  fmt::print("region {}\n", url);
  Processes peers;
  for (std::uint32_t number = 0; number < arguments.peers; ++number) {
    const pid_t process = peers.start([&] {
      arguments.command.empty() ? run_demo_peer(url, number) : run_command(arguments.command, url, number);
    });
    fmt::print("peer {} is process {}\n", number, process);
  }
  std::fflush(stdout);
  const detail::Time deadline = std::chrono::steady_clock::now() + std::chrono::seconds(arguments.seconds);
  await_end(arguments.seconds == 0 ? detail::kNever : deadline,
            [&] { return arguments.peers != 0 && !peers.any_running(); });
  peers.stop_within(kPeersGrace);
  return peers.any_failed() ? EX_SOFTWARE : EX_OK;
}

}  // namespace

Action declare_cluster(CLI::App& command, std::span<char* const> words) {
  const auto arguments = std::make_shared<ClusterArguments>();
  arguments->command = words;
  command.add_option("REGION", arguments->region, "A file, which is formatted if it does not exist")
      ->required();
  add_command_words(
      command,
      "what each peer runs, with $FABLOCK_REGION and $FABLOCK_PEER (default: append to demo/0 to demo/7)");
  command.add_option("--servers", arguments->servers, "The stripes of a new region")
      ->transform(whole_number())
      ->capture_default_str();
  command
      .add_option("--mirrors", arguments->mirrors, "Servers for each stripe (default: 3, or as the file has)")
      ->check(CLI::IsMember({1, 3}));
  command.add_option("--peers", arguments->peers, "Peer processes")
      ->transform(whole_number(kMaxPeers))
      ->capture_default_str();
  command
      .add_option("--seconds", arguments->seconds,
                  "Stop after this long (default: at Ctrl-C, or when the peers end)")
      ->transform(whole_number());
  command.add_flag("--memory", arguments->memory, "Skip the disk, as fabric memory does");
  add_examples(command, {"fablock cluster pool --seconds 5",
                         "fablock cluster pool --servers 4 --peers 16 -- ./worker"});
  return [arguments] { return run_cluster(*arguments); };
}

}  // namespace fablock::cli
