#include "cli/run/witness.hpp"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <thread>

#include "cli/run/alias.hpp"
#include "cli/run/process_tree.hpp"
#include "cli/run/socket_pair.hpp"
#include "cli/signals.hpp"

namespace fablock::cli {
namespace {

// A service manager signals a job's processes one after another.
constexpr std::chrono::milliseconds kSpread{10};
// It may have been stopped with the group, and not continued with the front.
constexpr int kAnswerPatienceMs = 500;
// One that is not stopped may still be starting.
constexpr int kMostWaits = 10;
constexpr auto kName = "run-witness";

[[noreturn]] void answer_until_closed() {
  for (int signal = 0; recv(STDIN_FILENO, &signal, sizeof signal, 0) > 0;) {
    const bool had = take_if_pending(signal);
    send(STDIN_FILENO, &had, sizeof had, MSG_NOSIGNAL);
  }
  _exit(0);
}

}  // namespace

void act_if_witness(std::span<char* const> arguments) {
  if (restarted_as(kName, arguments)) answer_until_closed();
}

Witness::Witness(std::span<char* const> words) {
  SocketPair ends;
  socket_ = std::move(ends.near);
  id_ = fork();
  if (id_ < 0) detail::fail_errno("fork");
  if (id_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(ends.far.get(), STDIN_FILENO);
  closefrom(STDOUT_FILENO);
  restart_as(kName, words);
  answer_until_closed();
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
  for (int waits = 1; poll(&answer, 1, kAnswerPatienceMs) != 1; ++waits) {
    if (waits == kMostWaits || is_stopped(id_)) return false;
  }
  return recv(socket_.get(), &had, sizeof had, 0) > 0 && had;
}

}  // namespace fablock::cli
