#include "server/io/common_threads.hpp"

#include <asio/steady_timer.hpp>

#include "platform/system.hpp"
#include "server/io/spare_heap.hpp"

namespace fablock::detail::server {
namespace {

void keep_trimming_heap(std::unique_ptr<asio::steady_timer> timer) {
  asio::steady_timer& waiting = *timer;
  waiting.expires_after(std::chrono::seconds(1));
  waiting.async_wait([timer = std::move(timer)](const std::error_code&) mutable {
    give_back_spare_heap();
    keep_trimming_heap(std::move(timer));
  });
}

}  // namespace

void CommonThreads::Pool::start(std::string_view name, unsigned count) {
  while (threads.size() < count)
    threads.push_back(system_platform().start_thread(name, [this] { context.run(); }));
}

void CommonThreads::start() {
  constexpr unsigned kForCheckpoints = 3, kForReads = 4;
  const std::lock_guard lock(mutex_);
  if (checkpoints_.threads.empty())
    keep_trimming_heap(std::make_unique<asio::steady_timer>(checkpoints_.context));
  checkpoints_.start("fablock-ckpt", std::min(loops_, kForCheckpoints));
  reads_.start("fablock-read", std::min(loops_, kForReads));
  ticks_.start("fablock-ticks", for_ticks() != nullptr ? 1 : 0);
}

}  // namespace fablock::detail::server
