// Copies a column's committed rows to the spare extent while its writers go on, so that the growth which
// follows has little left to do under the locks. Committed rows never change. A row that is dropped meanwhile
// may be copied as garbage, which is erased once the head is seen to have passed it.
#pragma once

#include "catalogue/growth.hpp"
#include "column/ring.hpp"
#include "table/open_domain.hpp"

namespace fablock::detail {

// Fewer bytes of rows than this are copied under the locks.
inline constexpr std::uint64_t kBytesCopiedUnderLocks = 1 << 20;

// Domain::grow(), with that in its place.
Result<> grow_copying_ahead(const Domain& domain, std::uint64_t size, Deadline deadline,
                            std::uint64_t bytes_under_locks);

// Whether those rows would lie where they do now, if the ring's extent only got that long.
bool keeps_its_places(const Ring& ring, const Bounds& bounds, std::uint64_t size);

class CopyAhead {
 public:
  CopyAhead(OpenDomain& column, std::uint64_t size, std::uint64_t bytes_under_locks)
      : column_(column), size_(size), bytes_under_locks_(bytes_under_locks) {}
  CopyAhead(const CopyAhead&) = delete;
  // It erases the spare extent and gives it back, or leaves that to one of the peer's tasks.
  ~CopyAhead();

  // With no lock, inside a public call. It does nothing if the growth would gain nothing. It gives the time
  // that the copying took, which does not count against the deadline.
  Duration run(Time deadline);

  bool has_copy() const { return copy_.has_value(); }
  // For the column's owner, with its bounds. If the copy is good for that growth, it is handed over.
  void hand_to(Growth& growth, const Ring& ring, const Bounds& bounds);

 private:
  bool is_worth_it(Time deadline);
  bool take_spare_extent(Time deadline);
  bool await_turn(const SpareExtent& others, Time deadline);
  void copy_until_little_is_new();
  // Empty if the column has grown or gone, or its rows have a gap.
  std::optional<Bounds> look();
  // Brings the copy up to date with those bounds.
  void catch_up(const Ring& ring, const Bounds& bounds, const std::function<void()>& between_slices);

  OpenDomain& column_;
  const std::uint64_t size_, bytes_under_locks_;
  std::shared_ptr<Tenure> tenure_;
  DomainEntry source_;                      // As it was when the copying began.
  std::optional<SpareExtent> spare_;        // From before the write that takes it.
  std::optional<SpareExtent> copy_;         // The same, while it has the rows.
  Position erased_to_ = 0, copied_to_ = 0;  // The copy has the rows between them, and nothing before.
};

}  // namespace fablock::detail
