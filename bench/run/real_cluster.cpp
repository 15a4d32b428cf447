#include "run/real_cluster.hpp"

#include <sys/wait.h>

#include <csignal>
#include <thread>

namespace fablock::bench {

void RealCluster::wait_until(Time time) {
  std::this_thread::sleep_until(time);
  if (mirrors_ != nullptr) mirrors_->tend();
  stewards_.tend();
  int status = 0;
  for (pid_t id = 0; (id = waitpid(-1, &status, WNOHANG | WUNTRACED)) > 0;) {
    const auto child = std::ranges::find(children_, id, &Child::id);
    if (child == children_.end()) return require_clean_exit(board_, "a word server or its steward", status);
    if (WIFSTOPPED(status)) {
      child->state = State::stopped;
    } else if (board_.settings.direct && WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) {
      *child = {.state = State::fenced};
    } else {
      *child = {};
      require_clean_exit(board_, detail::text("peer ", child - children_.begin()), status);
    }
  }
}

void RealCluster::start(std::uint32_t peer, std::uint32_t start, Job job) {
  children_[peer] = {
      start_child(board_, [&] { run_real_peer(board_, locks_.for_peer(peer), cores_, peer, start, job); }),
      State::running};
}

void RealCluster::kill(std::span<const std::uint32_t> peers) {
  for (const std::uint32_t peer : peers) signal(peer, SIGKILL);
  for (const std::uint32_t peer : peers) {
    if (const pid_t id = std::exchange(children_[peer], {}).id) kill_and_reap(id);
  }
}

void RealCluster::stop(std::uint32_t peer) { signal(peer, SIGSTOP); }

void RealCluster::resume(std::uint32_t peer) {
  signal(peer, SIGCONT);
  children_[peer].state = State::running;
}

// A child that has not been reaped still has its number, so no other process can get the signal.
void RealCluster::signal(std::uint32_t peer, int number) const {
  if (children_[peer].id != 0) ::kill(children_[peer].id, number);
}

}  // namespace fablock::bench
