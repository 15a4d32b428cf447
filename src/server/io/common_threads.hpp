// The threads that the loops of one process's stripes share. Thread-safe.
//
// However many stripes there are, only a few pieces of checkpoints or copies are at the disk at once, and the
// stripes take turns. So a commit waits no longer behind them than on a machine with a few stripes.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <mutex>
#include <vector>

#include "platform/platform.hpp"

namespace fablock::detail::server {

class CommonThreads {
 public:
  // There may come to be so many loops.
  explicit CommonThreads(unsigned loops = 1) : loops_(loops) {}

  // Only the first call does anything. Every thread is made here, so that a later shortage cannot stop the
  // server.
  void start();

  asio::io_context& for_checkpoints() { return checkpoints_.context; }
  asio::io_context& for_reads() { return reads_.context; }
  // For the timers of stripes that have little to do, so that one wake-up serves them all. Null if there is
  // only one loop.
  asio::io_context* for_ticks() { return loops_ > 1 ? &ticks_.context : nullptr; }

 private:
  struct Pool {
    ~Pool() { context.stop(); }

    void start(std::string_view name, unsigned count);

    asio::io_context context;
    asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
    std::vector<std::unique_ptr<Activity>> threads;
  };

  const unsigned loops_;
  std::mutex mutex_;
  Pool checkpoints_, reads_, ticks_;
};

}  // namespace fablock::detail::server
