// The threads that do the system calls and the encryption for all of one process's sockets, whichever stripe
// each is for.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <atomic>
#include <deque>

#include "platform/platform.hpp"

namespace fablock::detail::server {

class SocketThreads {
 public:
  // There are as many for handshakes as for clients.
  SocketThreads(unsigned for_clients, unsigned for_mirrors)
      : clients_(for_clients), mirrors_(for_mirrors), handshakes_(for_clients) {}
  ~SocketThreads();

  // Every thread is made here, so that a later shortage cannot stop the server.
  void start();
  // What has been posted so far still runs.
  void stop();

  // For the Reception.
  asio::io_context& reception() { return reception_.context; }
  asio::io_context& for_handshake(std::size_t turn = 0) {
    return handshakes_[turn % handshakes_.size()].context;
  }
  // For one stripe's connections with other mirrors and with its steward, so that no client is ahead of them.
  // Each call gives the next.
  asio::io_context& next_for_mirrors() { return mirrors_[turn_of_mirrors_++ % mirrors_.size()].context; }

  unsigned count_for_clients() const { return static_cast<unsigned>(clients_.size()); }
  asio::io_context& for_clients(std::size_t thread) { return clients_[thread % clients_.size()].context; }
  // One of the first `in_use`. They are scattered, since each peer's connections come in the same order and
  // only one of them is busy.
  asio::io_context& scattered(std::uint64_t connection, unsigned in_use) {
    return for_clients((connection * 0x9E3779B97F4A7C15 >> 40) % in_use);
  }

 private:
  struct Context : asio::io_context {
    using asio::io_context::io_context;
    using asio::io_context::shutdown;
  };
  struct Thread {
    Context context{1};
    asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
    std::unique_ptr<Activity> activity;
  };

  void for_each(const std::function<void(Thread&, std::string_view name)>& visit);

  std::deque<Thread> clients_, mirrors_, handshakes_;
  Thread reception_;
  std::atomic<std::size_t> turn_of_mirrors_{0};
};

}  // namespace fablock::detail::server
