#include "cli/run/child.hpp"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <sysexits.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "cli/output.hpp"
#include "cli/run/process_tree.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

bool asks_for_a_terminal(std::string_view word) {
  if (word.starts_with("--")) return word == "--pty" || word == "--pt";
  // What follows one of the other letters is that option's value.
  const std::size_t at = word.find_first_of("PcgGsuw");
  return word.starts_with('-') && at != std::string_view::npos && word[at] == 'P';
}

// Each does its work in a child, which may lose every mark of the job. Its own death would leave a revoker no
// ancestor to find that work by, and would not stop it unless it hangs up a terminal.
bool starts_a_login(std::span<char* const> words) {
  const std::string_view program = words[0], name = program.substr(program.rfind('/') + 1);
  const auto dashes = std::ranges::find(words, std::string_view("--"));
  return (name == "su" || name == "runuser") && std::none_of(words.begin(), dashes, asks_for_a_terminal);
}

[[noreturn]] void execute_when_started(int socket, std::span<char* const> words, const sigset_t& mask) {
  const pid_t keeper = getppid();
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  pthread_sigmask(SIG_SETMASK, &mask, nullptr);
  Child::Start start{};
  if (recv(socket, &start, sizeof start, 0) != sizeof start || getppid() != keeper) _exit(EX_SOFTWARE);

  setenv("FABLOCK_EPOCH", std::to_string(start.lock.epoch).c_str(), 1);
  setenv("FABLOCK_DIRTY", std::to_string(start.dirty).c_str(), 1);
  detail::hand_down_job_lock(start.lock);
  start.job.hand_down();
  if (starts_a_login(words)) prctl(PR_SET_PDEATHSIG, 0);
  execvp(words[0], words.data());

  const int reason = errno;
  send(socket, &reason, sizeof reason, MSG_NOSIGNAL);
  complain(fmt::format("cannot execute {}: {}", words[0], std::strerror(reason)));
  _exit(reason == ENOMEM ? EX_OSERR : EX_UNAVAILABLE);
}

}  // namespace

Child::Child(std::span<char* const> words, const sigset_t& mask) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    detail::fail_errno("socketpair");
  socket_ = detail::Descriptor(ends[0]);
  const detail::Descriptor childs_end(ends[1]);
  id_ = fork();
  if (id_ < 0) detail::fail_errno("fork");
  if (id_ > 0) return;
  socket_ = detail::Descriptor();
  execute_when_started(childs_end.get(), words, mask);
}

void Child::start(const Start& start) const { send(socket_.get(), &start, sizeof start, MSG_NOSIGNAL); }

void Child::signal(int signal) const {
  if (!status_) kill(id_, signal);
}

void Child::reap() {
  for (;;) {
    int wait_status = 0;
    const pid_t exited = waitpid(-1, &wait_status, WNOHANG);
    if (exited <= 0) return;
    if (exited == id_) status_ = shell_status(wait_status);
  }
}

bool Child::failed_to_execute() const {
  int reason = 0;
  return recv(socket_.get(), &reason, sizeof reason, MSG_DONTWAIT) > 0;
}

}  // namespace fablock::cli
