// Hosts whose caches nothing keeps coherent, for the direct back end's own code.
//
// A host's mapping of the region is a copy, which stands for a cache that never forgets a line. The linker
// replaces the flush, the invalidation and the fence. Lines then move between that copy and the file only at
// a fence, and through the shim, which tears and reorders them.
#pragma once

#include <functional>
#include <memory>

#include "fabric/fabric.hpp"

namespace fablock::test {

class IncoherentHost {
 public:
  static constexpr std::size_t kLargestFile = 8 << 20;
  struct State;

  // Every line starts in its cache, filled with that byte. Forked children share the cache.
  explicit IncoherentHost(std::uint8_t stale_byte);
  ~IncoherentHost();

  // A region that the body maps is this host's.
  template <class Body>
  auto run(const Body& body) const {
    const std::shared_ptr<void> on_this_host = enter();
    return body();
  }

  // Whether it has a line to write back, or the calling thread a flush or an invalidation to fence.
  bool has_work_left() const;
  // Writes back every dirty line, as a cache may at any time.
  void evict() const;
  // From now on it does so after one store in 16.
  void evict_at_random() const;

  // These are called on the thread that sets them: after each store, and before each move of some words.
  static thread_local std::function<void()> after_store, before_move;

 private:
  std::shared_ptr<void> enter() const;

  const std::unique_ptr<State> state_;
};

}  // namespace fablock::test
