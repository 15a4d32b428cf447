#include "cli/run/witness.hpp"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <thread>

#include "cli/signals.hpp"

namespace fablock::cli {
namespace {

// A service manager signals a job's processes one after another.
constexpr std::chrono::milliseconds kSpread{10};
// It may have been stopped with the group, and not continued with the front.
constexpr int kAnswerPatienceMs = 500;

// What is sent to every `fablock` by name has not reached the command, so it must not reach the witness.
void change_name(std::span<char* const> words) {
  constexpr std::string_view kName = "run-witness";
  const std::span arguments(program_invocation_name, words.back() + std::strlen(words.back()));
  std::ranges::fill(arguments, '\0');
  kName.copy(arguments.data(), arguments.size());
  prctl(PR_SET_NAME, kName.data());
}

[[noreturn]] void answer_until_closed(int socket) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(socket, STDIN_FILENO);
  closefrom(STDOUT_FILENO);
  for (int signal = 0; recv(STDIN_FILENO, &signal, sizeof signal, 0) > 0;) {
    const bool had = take_if_pending(signal);
    send(STDIN_FILENO, &had, sizeof had, MSG_NOSIGNAL);
  }
  _exit(0);
}

}  // namespace

Witness::Witness(std::span<char* const> words) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    detail::fail_errno("socketpair");
  socket_ = detail::Descriptor(ends[0]);
  const detail::Descriptor far_end(ends[1]);
  id_ = fork();
  if (id_ < 0) detail::fail_errno("fork");
  if (id_ > 0) return;
  change_name(words);
  answer_until_closed(far_end.get());
}

Witness::~Witness() {
  kill(id_, SIGKILL);
  waitpid(id_, nullptr, 0);
}

bool Witness::had(int signal) const {
  std::this_thread::sleep_for(kSpread);
  bool had = false;
  while (recv(socket_.get(), &had, sizeof had, MSG_DONTWAIT) > 0) continue;  // Answers that came too late.
  send(socket_.get(), &signal, sizeof signal, MSG_NOSIGNAL);
  pollfd answer{socket_.get(), POLLIN, 0};
  return poll(&answer, 1, kAnswerPatienceMs) == 1 && recv(socket_.get(), &had, sizeof had, 0) > 0 && had;
}

}  // namespace fablock::cli
