// The calls that take their own locks, or none.
#include "column/owner.hpp"
#include "column/scan.hpp"

namespace fablock {

using namespace detail;

namespace {

Time resolve(const Domain& domain, Deadline deadline) {
  return deadline.from(Access::open(domain)->peer().platform().now());
}

template <class Read>
auto without_lock(const Domain& domain, Deadline deadline, Read&& read) {
  const OpenDomain& open = *Access::open(domain);
  return open.peer().call([&] {
    const Time until = resolve(domain, deadline);
    const std::shared_ptr<Tenure> tenure = open.peer().tenure(until);
    return open.peer().during(*tenure, [&] {
      const Member& member = *tenure->member;
      const ScopedDeadline bounded(member.fabric, until);
      return read(Ring{member.fabric, member.layout, open.entry()});
    });
  });
}

template <class RowOrRows>
Receipt lock_and_append(std::span<const Column> columns, RowOrRows rows, Deadline deadline) {
  std::vector<Domain> domains;
  domains.reserve(columns.size());
  for (const Column& column : columns) domains.push_back(column.domain());
  const Time until = domains.empty() ? kNever : resolve(domains.front(), deadline);
  Result<std::vector<Guard>> guards = lock_all(domains, until);
  if (!guards) return {.error = guards.error()};
  // Here, since a draft's own repair has no deadline.
  for (Guard& guard : *guards) {
    if (const Result<> repaired = as_owner(
            guard, [](Owner&) {}, until);
        !repaired)
      return {.error = repaired.error()};
  }
  Draft draft(*guards, rows);
  for (std::size_t i = 0; i < columns.size(); ++i) {
    if (columns[i].on_dirty() == OnDirty::mark_clean) (*guards)[i].mark_clean();
  }
  return draft.commit_and_unlock();
}

}  // namespace

std::uint64_t Column::footprint(std::size_t row_bytes) noexcept {
  return frame_lines(row_bytes) * kLineBytes;
}

Result<Bounds> Column::bounds(Deadline deadline) const {
  return without_lock(domain_, deadline, bounds_unlocked);
}

Result<Rows> Column::read(const Range& range, Deadline deadline) const {
  return without_lock(domain_, deadline, [&](const Ring& ring) { return read_unlocked(ring, range); });
}

Receipt append_all(std::span<const Column> columns, std::span<const Bytes> rows, Deadline deadline) {
  return lock_and_append(columns, rows, deadline);
}

Receipt append_all(std::span<const Column> columns, Bytes row, Deadline deadline) {
  return lock_and_append(columns, row, deadline);
}

}  // namespace fablock
