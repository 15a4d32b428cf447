#include "fabric/direct/host_fence.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

using Stage = HostBoard::Stage;

// The host's name goes in as an argument, never as part of the command's text. The command's output goes to
// standard error, so that it cannot mix with the program's own. Its status comes back through a pipe, since
// the program may ignore SIGCHLD or collect every child itself.
constexpr auto kScript = R"(FABLOCK_FENCE_HOST=$1 /bin/sh -c "$0" </dev/null >&2; echo $?)";

// Gives why it failed, or nothing.
std::string run_command(std::string command, std::string host) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return text("could not start: ", std::strerror(errno));
  const Descriptor report(ends[0]);
  std::array<std::string, 3> shell{"/bin/sh", "-c", kScript};
  const std::array<char*, 6> arguments{shell[0].data(), shell[1].data(), shell[2].data(),
                                       command.data(),  host.data(),     nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  // The shell runs nothing whose output has nowhere to go.
  if (fcntl(STDERR_FILENO, F_GETFD) != 0)
    posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  sigset_t every_signal;
  sigfillset(&every_signal);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigdefault(&attributes, &every_signal);
  // The library's threads block signals.
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  pid_t child = 0;
  const int error = posix_spawn(&child, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  close(ends[1]);
  if (error != 0) return text("could not start: ", std::strerror(error));

  std::array<char, 8> line{};
  const bool reported = read(report.get(), line.data(), line.size() - 1) > 0;
  waitpid(child, nullptr, 0);
  if (!reported) return "was killed";
  const std::string_view status(line.data(), std::strcspn(line.data(), "\n"));
  return status == "0" ? "" : text("exited with status ", status);
}

}  // namespace

HostFence::HostFence(const HostBoard& board, std::string command)
    : board_(board), command_(std::move(command)) {}

void HostFence::press(Seat seat, const Revocation& revocation) {
  if (command_.empty()) return;
  const Host host = board_.owner(seat);
  const std::scoped_lock lock(mutex_);
  Attempt& attempt = attempts_[host];
  if (attempt.running) return;
  if (attempt.seat == kNoSeat || board_.read(Stage::completed, attempt.seat).life >= attempt.life) {
    attempt = {seat, revocation.life, system_platform().now() + kGrace, false, {}, nullptr};
  }
  if (system_platform().now() < attempt.due) return;
  attempt.thread = system_platform().start_thread(
      "fablock-fence", [this, host, revocation, &attempt] { run(host, revocation, attempt); });
  attempt.running = true;
}

std::string HostFence::progress(Host host) {
  if (command_.empty()) return "no fence command has succeeded, and this process has none";
  const std::scoped_lock lock(mutex_);
  const Attempt& attempt = attempts_[host];
  if (!attempt.failure.empty()) return "the fence command " + attempt.failure;
  return attempt.running ? "the fence command is running" : "no fence command has succeeded yet";
}

void HostFence::run(Host host, const Revocation& revocation, Attempt& attempt) {
  const Result<std::string> failure = detail::attempt([&] { return fence(host, revocation); });
  const std::scoped_lock lock(mutex_);
  attempt.failure = failure ? *failure : text("could not run: ", failure.error().what());
  attempt.due = system_platform().now() + kRetry;
  attempt.running = false;
}

// One fence ends every life that the host had before it, and those that were asked for, which cannot attach
// afterwards. Nothing is posted until it has succeeded: a request alone would end a healthy peer.
std::string HostFence::fence(Host host, const Revocation& revocation) {
  std::vector<std::pair<Seat, Revocation>> ended;
  const auto [first, end] = board_.seats_of(host);
  for (Seat seat = first; seat < end; ++seat) {
    const Revocation attached{board_.occupant(seat).life, revocation.by, revocation.cause};
    ended.emplace_back(
        seat, std::ranges::max(board_.read(Stage::requested, seat), attached, {}, &Revocation::life));
  }
  std::string failure = run_command(command_, board_.name(host));
  if (!failure.empty()) return failure;
  for (const auto& [seat, last] : ended) {
    board_.post(Stage::requested, seat, last);
    board_.post(Stage::completed, seat, last);
  }
  return {};
}

}  // namespace fablock::detail
