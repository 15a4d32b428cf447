// One running mirror or listener, as its machine's other threads see it. Thread-safe.
#pragma once

#include <mutex>

#include "server/machine/roster.hpp"
#include "server/mirror/mirror.hpp"
#include "server/server.hpp"

namespace fablock::detail::server::machine {

class HeldMirror {
 public:
  // It blocks while it opens the store.
  HeldMirror(word::ServerOptions options, mirror::MirrorOptions its,
             std::shared_ptr<word::ServerProcess> process);

  // Runs a step of its core. The future is broken if that stops first.
  std::future<void> post(std::function<void(mirror::Mirror&)> step);
  // Has it bring latest() up to date.
  std::future<void> look(RemoteMachine::Measure measure);
  // It lacks the holding.
  Listing::Entry latest() const;
  // It was a listener, and has been given the mirror's place.
  bool is_placed() const { return is_placed_; }
  // It has stopped, since another has its number.
  bool is_replaced() const { return is_replaced_; }
  word::StripeServer& server() { return *server_; }

 private:
  void note_status();

  std::atomic<bool> is_placed_{false}, is_replaced_{false};
  mutable std::mutex mutex_;  // For the next.
  Listing::Entry latest_;

  // Only for the core.
  mirror::Mirror* mirror_ = nullptr;
  std::uint64_t logged_bytes_ = 0;  // Since the last look.
  Time looked_ = std::chrono::steady_clock::now();
  double bytes_a_second_ = 0;
  Time next_measure_{};

  std::optional<word::StripeServer> server_;
};

}  // namespace fablock::detail::server::machine
