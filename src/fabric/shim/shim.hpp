// One thread's accesses through a cache that is as hostile as memory without coherence can be.
//
// Several shims may share a Cache if they take turns, changing over only where Backing allows it. So nothing
// learnt about the cache is trusted after such a point.
#pragma once

#include <optional>

#include "fabric/shim/cache.hpp"
#include "fabric/shim/cost.hpp"

namespace fablock::detail {

// `Base` is Backing, or a final class derived from it, whose calls can then be inlined.
template <class Base>
class BasicShim final : public Fabric {
 public:
  // The threads of one life may share a `user`.
  BasicShim(const PoolSpec& spec, Cache& cache, Base& backing, CacheUser user);

  void load(Address address, std::span<std::byte> into) override;
  void store(Address address, std::span<const std::byte> bytes) override;
  void flush(Address address, std::size_t size) override;
  void invalidate(Address address, std::size_t size) override;
  void fence() override;
  void complete() override;

  // For a range that the caller has zeroed in the memory itself. It costs what writing the zeros would.
  void zeroed_behind(AddressRange range);

 private:
  static constexpr std::size_t kUsualBatch = 64;
  // A prefetcher runs only so far ahead. It also keeps a wide invalidation from touching every page.
  static constexpr std::size_t kPrefetchBytes = 4096;
  static constexpr std::size_t kLookAheadLines = 8;

  enum class Action : std::uint8_t { flush, invalidate };
  // Work that waits for the next fence.
  struct Pending {
    Pending(Address line, Action action) : line(line), action(action) {}

    Address line;
    Action action;
    std::optional<Duration> cost;
  };

  // Moving lines.
  CachedLine& make_room(Address line);
  Line fetch(Address line);
  void write_back(Address line);
  Line load_line(Address line, bool continues);
  void store_line(Address line, std::size_t offset, std::span<const std::byte> bytes);
  void carry_out(const Pending& pending);
  bool being_flushed(Address line) const;

  // Hazards.
  bool strikes(Hazard hazard);
  WordMask next_burst(WordMask words, bool torn);
  void maybe_evict();
  void maybe_refill(Address line);
  void maybe_reorder();
  void count_if_changed(Hazard hazard, const CachedLine& cached, WordMask words);

  const std::uint64_t region_bytes_;
  Cache& cache_;
  Base& backing_;
  const CacheUser user_;
  CostModel costs_;
  std::vector<Pending> pending_;
  std::array<Address, 8> recent_stores_{};  // The candidates for early eviction.
  std::size_t store_count_ = 0;
};

using Shim = BasicShim<Backing>;
extern template class BasicShim<Backing>;

}  // namespace fablock::detail
