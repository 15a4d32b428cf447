#include "column/promise.hpp"

#include <cstring>

#include "catalogue/writer.hpp"
#include "column/frame.hpp"
#include "column/redo.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

std::optional<std::vector<Promise>> read_list(const Ring& decider, Position tail) {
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

// `cargo` is one that the decider's record has held.
std::vector<Promise> read_promises(const Ring& decider, const Cargo& cargo) {
  if (phase_of(cargo) == Phase::redo) return standing_redo(decider).value_or(Redo{}).promises;
  if (phase_of(cargo) != Phase::promising) return {};
  const auto promises = read_list(decider, tail_of(cargo));
  // Otherwise the record may have been a later domain's, and this list one that was never committed.
  if (!decider.exists()) return {};
  if (promises) return *promises;
  const Cargo now = decider.read_cargo();
  if (phase_of(now) == Phase::promising && tail_of(now) == tail_of(cargo) && decider.exists())
    fail_damaged(decider);
  return {};
}

void deliver(const Ring& ring, std::uint64_t Deliveries::*word, std::uint64_t value) {
  const Address address = delivery_line(ring.layout, ring.entry.index);
  Line line = read_line(ring.fabric, address);
  Deliveries deliveries = decode_deliveries(ring.layout, ring.entry, line);
  if (std::exchange(deliveries.*word, value) >= value) return;
  put_deliveries(ring.layout, ring.entry, deliveries, line);
  write_line(ring.fabric, address, line);
}

// Once that redo has ended, the domain's owner may be writing the line (R4). Damage is that domain's trouble.
void deliver_redo(const Ring& ring, Epoch epoch) {
  const auto redo = attempt([&] { return standing_redo(ring); });
  if (redo.is(Errc::corrupt) || !*redo || (*redo)->epoch != epoch) return;
  deliver(ring, &Deliveries::redo, epoch);
}

}  // namespace

std::uint64_t standing_promise(const Ring& ring, DomainIndex decider, Promise::Kind kind) {
  const auto entry = domain_at(ring.fabric, ring.layout, decider);
  if (!entry) return 0;
  const Ring other{ring.fabric, ring.layout, *entry};
  for (const Promise& promise : read_promises(other, other.read_cargo())) {
    if (promise.index == ring.entry.index && promise.generation == ring.entry.generation &&
        promise.kind == kind)
      return promise.value;
  }
  return 0;
}

Position committed_tail(const Ring& ring, Position recorded) {
  const auto pending = read_header(ring, recorded);
  if (!pending || pending->decider == 0) return recorded;
  // A promise reaches its next place before it leaves the last, so looking in this order cannot miss it.
  const Position standing = standing_promise(ring, pending->decider, Promise::kTail);
  const Position delivered = ring.read_deliveries().tail;
  return std::max({recorded, standing, delivered, tail_of(ring.read_cargo())});
}

void deliver_tail(const Ring& ring, Position tail) { deliver(ring, &Deliveries::tail, tail); }

void deliver_promises(LockTable& locks, const Ring& decider, const Cargo& cargo, Time deadline) {
  const std::vector<Promise> promises = read_promises(decider, cargo);
  if (promises.empty()) return;
  locks.member().platform.mark("column.deliver_promises", decider.entry.index);
  // The catalogue's lock keeps a late delivery from undoing a newer one, or from reaching a new domain.
  with_catalogue(locks, deadline, [&](Hold&) {
    for (const Promise& promise : promises) {
      const auto entry = domain_at(decider.fabric, decider.layout, promise.index);
      if (!entry || entry->generation != promise.generation) continue;
      const Ring ring{decider.fabric, decider.layout, *entry};
      promise.kind == Promise::kTail ? deliver_tail(ring, promise.value) : deliver_redo(ring, promise.value);
    }
  });
}

}  // namespace fablock::detail
