// The real EventLoop: a thread for the core and its sockets, and one for each worker.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>

#include "server/core/environment.hpp"

namespace fablock::detail::server {

class ThreadedLoop : public EventLoop {
 public:
  ~ThreadedLoop() override { stop(); }

  // Nothing runs before this. Every thread is made here, so that a later shortage cannot stop the server.
  void start();
  // Returns once no step or job is running, and none will.
  void stop();

  asio::io_context& context() { return core_.context; }

  Time now() override { return std::chrono::steady_clock::now(); }
  void post(Step step) override;  // From any thread.
  void post_at(Time time, Step step) override;
  void offload(Worker worker, Step job, Step done) override;

 private:
  struct Thread {
    asio::io_context context{1};
    asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
    std::unique_ptr<Activity> activity;
  };

  Thread core_, log_, checkpoint_;
};

}  // namespace fablock::detail::server
