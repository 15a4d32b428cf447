#include "column/owner.hpp"

#include "column/promise.hpp"
#include "column/scan.hpp"

namespace fablock {
namespace detail {

Holding& holding_of(const Guard& guard) {
  Holding* const holding = Access::holding(guard);
  if (holding == nullptr) fail(Errc::not_held, "the guard holds no lock");
  return *holding;
}

Token Owner::token() const {
  return {ring.layout.salt(), ring.entry.index, ring.entry.generation, grant().epoch, tail()};
}

void Owner::keep_promises(Time deadline) {
  if (!is_promising(grant().cargo)) return;
  deliver_promises(holding_.tenure().locks, ring, tail(), deadline);
  // Before the next row overwrites the list.
  holding_.hold().commit(cargo_with(grant().cargo.value & ~kPromising));
}

void Owner::repair(Time deadline) {
  keep_promises(deadline);
  const bool suspect = grant().dirty || (grant().cargo.value & kPassedOver) != 0;
  if (!suspect || memory.repaired_in == grant().epoch) return;
  // An uncommitted row needs no cleaning up: it lies past the tail, and the next row overwrites it.
  const Position committed = committed_tail(ring, tail());
  if (committed != tail()) {
    holding_.peer().platform().mark("column.adopt_row", ring.entry.index);
    holding_.hold().commit(cargo_with(committed));
  }
  memory.repaired_in = grant().epoch;
}

void Owner::require_no_plain_data() {
  if (tail() == 0 && holding_.blank().was_written(grant().epoch)) {
    fail(Errc::invalid_argument, "domain '", ring.entry.name,
         "' holds plain data, which a row would overwrite");
  }
}

void Owner::require_room(Position at, std::size_t size, std::uint64_t spare_lines) {
  if (size > kMaxRowBytes)
    fail(Errc::invalid_argument, "a row has at most ", kMaxRowBytes, " bytes, not ", size);
  require_no_plain_data();
  const Position end = at + frame_lines(size) + spare_lines;
  if (end > kMaxPosition)
    fail(Errc::exhausted, "the column '", ring.entry.name, "' has used all its positions");
  if (end - memory.known_head <= ring.capacity()) return;
  const Position head = bounds().head;
  if (end - head <= ring.capacity()) return;
  fail(Errc::column_full, "the column '", ring.entry.name, "' is full: the row needs ",
       (end - at) * kLineBytes, " bytes, and ", (ring.capacity() - (at - head)) * kLineBytes, " of its ",
       ring.entry.extent.size, " are free");
}

Position Owner::store(Position at, FrameHeader header, Bytes contents) {
  header.epoch = grant().epoch;
  try {
    return store_frame(ring, at, header, contents);
  } catch (const Error&) {
    // Such as a full disk. Lines left in the cache could land later, on another owner's rows.
    ring.publish(tail(), at + frame_lines(contents.size()));
    throw;
  }
}

void Owner::truncate(Position head) {
  if (head > tail()) {
    fail(Errc::out_of_range, "position ", head, " is past the tail of the column '", ring.entry.name, "', ",
         tail());
  }
  // Dropping everything reads nothing, so it also cures a damaged column.
  if (head < tail()) {
    if (head <= bounds().head) return;
    if (!read_header(ring, head)) {
      ring.fabric.complete();  // A read that a revocation overtook may have seen the next owner's rows.
      fail(Errc::invalid_argument, "no row starts at position ", head, " of the column '", ring.entry.name,
           "'");
    }
  }
  post_word(ring.fabric, head_line(ring.layout, ring.entry.index), head);
  ring.fabric.complete();
  memory.known_head = head;
}

}  // namespace detail

using namespace detail;

namespace {

// A read that a revocation overtook may have seen the next owner's writes, so its value or error is dropped.
template <class Read>
auto read_as_owner(Guard& guard, Read&& read) {
  return as_owner(guard, [&](Owner& owner) {
    auto result = attempt([&] { return read(owner); });
    owner.ring.fabric.complete();
    return std::move(result).value();
  });
}

}  // namespace

Result<Bounds> bounds(Guard& guard) {
  return read_as_owner(guard, [](Owner& owner) { return owner.bounds(); });
}

Result<Rows> read_rows(Guard& guard, const Range& range) {
  return read_as_owner(guard, [&](Owner& owner) { return read_owned(owner.ring, owner.bounds(), range); });
}

Result<std::size_t> read_last(Guard& guard, std::span<std::byte> into) {
  return read_as_owner(guard, [&](Owner& owner) { return read_backwards(owner.ring, owner.bounds(), into); });
}

Result<> truncate(Guard& guard, Position position) {
  return as_owner(guard, [&](Owner& owner) { owner.truncate(position); });
}

Result<> truncate(Guard& guard) {
  return as_owner(guard, [](Owner& owner) { owner.truncate(owner.tail()); });
}

}  // namespace fablock
