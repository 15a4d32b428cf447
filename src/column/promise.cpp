#include "column/promise.hpp"

#include <cstring>

#include "catalogue/writer.hpp"
#include "column/frame.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

std::optional<std::vector<Promise>> read_promises(const Ring& decider, Position tail) {
  const auto header = read_header(decider, tail);
  if (!header || !header->promises) return {};
  std::vector<std::byte> frame(frame_lines(header->size) * kLineBytes);
  decider.read(tail, frame);
  const auto body = decode_body(decider, tail, frame);
  if (!body || body->contents.size() < sizeof(Promise)) return {};
  std::vector<Promise> promises(body->contents.size() / sizeof(Promise));
  std::memcpy(promises.data(), body->contents.data(), promises.size() * sizeof(Promise));
  return promises;
}

[[noreturn]] void fail_damaged(const Ring& decider) {
  decider.fabric.complete();  // A read that a revocation overtook may have seen the next owner's rows.
  fail(Errc::corrupt, "the column '", decider.entry.name, "' has damaged promises to other columns");
}

// The tail that the domain at `index` is promising this column, or 0.
Position standing_promise(const Ring& ring, DomainIndex index) {
  const auto entry = domain_at(ring.fabric, ring.layout, index);
  if (!entry) return 0;
  const Ring decider{ring.fabric, ring.layout, *entry};
  const Cargo cargo = decider.read_cargo();
  if (!is_promising(cargo)) return 0;
  const auto promises = read_promises(decider, tail_of(cargo));
  // Otherwise the record may have been a later domain's, and this list one that was never committed.
  if (!decider.exists()) return 0;
  if (!promises) {
    const Cargo now = decider.read_cargo();
    if (is_promising(now) && tail_of(now) == tail_of(cargo) && decider.exists()) fail_damaged(decider);
    return 0;
  }
  for (const Promise& promise : *promises) {
    if (promise.index == ring.entry.index && promise.generation == ring.entry.generation) return promise.tail;
  }
  return 0;
}

}  // namespace

Position committed_tail(const Ring& ring, Position recorded) {
  const auto pending = read_header(ring, recorded);
  if (!pending || pending->decider == 0) return recorded;
  // A promise reaches its next place before it leaves the last, so looking in this order cannot miss it.
  const Position standing = standing_promise(ring, pending->decider);
  const Position delivered = ring.read_promise();
  return std::max({recorded, standing, delivered, tail_of(ring.read_cargo())});
}

void deliver_tail(const Ring& ring, Position tail) {
  const Address address = delivery_line(ring.layout, ring.entry.index);
  Line line = read_line(ring.fabric, address);
  Deliveries deliveries = decode_deliveries(ring.layout, ring.entry, line);
  if (std::exchange(deliveries.tail, tail) >= tail) return;
  put_deliveries(ring.layout, ring.entry, deliveries, line);
  write_line(ring.fabric, address, line);
}

void deliver_promises(LockTable& locks, const Ring& decider, Position tail, Time deadline) {
  locks.member().platform.mark("column.deliver_promises", decider.entry.index);
  const auto promises = read_promises(decider, tail);
  if (!promises) fail_damaged(decider);
  // The catalogue's lock keeps a late delivery from undoing a newer one, or from reaching a new domain.
  with_catalogue(locks, deadline, [&](Hold&) {
    for (const Promise& promise : *promises) {
      const auto entry = domain_at(decider.fabric, decider.layout, promise.index);
      if (!entry || entry->generation != promise.generation) continue;
      deliver_tail({decider.fabric, decider.layout, *entry}, promise.tail);
    }
  });
}

}  // namespace fablock::detail
