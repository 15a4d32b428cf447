#include "server/io/threaded_loop.hpp"

#include <asio/post.hpp>

#include "platform/system.hpp"

namespace fablock::detail::server {

void ThreadedLoop::start() {
  const auto run = [](Thread& thread, std::string_view name) {
    thread.activity = system_platform().start_thread(name, [&thread] { thread.context.run(); });
  };
  run(log_, "fablock-log");
  run(checkpoint_, "fablock-ckpt");
  run(core_, "fablock-server");
}

void ThreadedLoop::stop() {
  for (Thread* thread : {&core_, &log_, &checkpoint_}) {
    thread->context.stop();
    thread->activity.reset();
  }
}

void ThreadedLoop::post(Step step) { asio::post(core_.context, std::move(step)); }

void ThreadedLoop::post_at(Time time, Step step) {
  auto timer = std::make_unique<asio::steady_timer>(core_.context, time);
  asio::steady_timer& waiting = *timer;
  waiting.async_wait([timer = std::move(timer), step = std::move(step)](const std::error_code&) { step(); });
}

void ThreadedLoop::offload(Worker worker, Step job, Step done) {
  asio::post((worker == Worker::log ? log_ : checkpoint_).context,
             [this, job = std::move(job), done = std::move(done)]() mutable {
               std::exchange(job, {})();
               post(std::move(done));
             });
}

}  // namespace fablock::detail::server
