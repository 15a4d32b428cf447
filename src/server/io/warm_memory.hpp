// Memory for the pages of a process's stripes, which a thread of its own has already touched.
//
// Accesses are scattered, so they gain from huge pages. But in a virtual machine the first touch of one can
// take 6 ms, and a checkpoint makes the core want many at once.
#pragma once

#include <condition_variable>
#include <memory_resource>
#include <mutex>
#include <vector>

#include "platform/platform.hpp"

namespace fablock::detail::server {

// Only PagePool's chunks are touched ahead. Anything else gets huge pages if it is large enough.
class WarmMemory : public std::pmr::memory_resource {
 public:
  WarmMemory();
  ~WarmMemory() override;

  // So much more may come into use, in place of what that stripe said before.
  // It readies that at leisure, so that a load which
  // arrives later need not pay for it.
  void expect(std::size_t bytes, std::size_t before);
  // How many chunks it keeps ready, when it has given so many and expects so many in all.
  static std::size_t chunks_to_keep_ready(std::size_t given, std::size_t expected);

 private:
  void* do_allocate(std::size_t bytes, std::size_t alignment) override;
  void do_deallocate(void* chunk, std::size_t bytes, std::size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  void keep_ahead();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<void*> ready_;
  std::size_t given_ = 0, expected_ = 0;
  bool stopping_ = false;
  std::unique_ptr<Activity> thread_;
};

}  // namespace fablock::detail::server
