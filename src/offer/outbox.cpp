#include "offer/outbox.hpp"

#include <algorithm>
#include <utility>

namespace fablock::detail {
namespace {

constexpr std::size_t kParcelsInAFullRing = 4;
// Lives start their numbers far apart, so that a holder seldom takes a new one's head for the last one's.
constexpr std::uint32_t kNumberSpread = 40503;

}  // namespace

Outbox::Outbox(const MailboxMap& map, Seat holder, Seat sender, Life life)
    : map_(map),
      holder_(holder),
      sender_(sender),
      life_(life),
      base_number_(life * kNumberSpread),
      now_(map.window()) {}

std::size_t Outbox::max_row_bytes(const MailboxMap& map) {
  return map.ring_bytes() / kParcelsInAFullRing - sizeof(ParcelHeader);
}

std::size_t Outbox::room() const {
  if (before_.empty() || next_number_ - base_number_ == map_.window()) return 0;
  const std::size_t used = (end_ + map_.ring_bytes() - base_) % map_.ring_bytes();
  // A granule stays free, so that a full ring differs from an empty one.
  const std::size_t taken = used + map_.granule() + sizeof(ParcelHeader);
  return std::min(map_.ring_bytes() - std::min<std::size_t>(taken, map_.ring_bytes()), max_row_bytes(map_));
}

Stub Outbox::put(const Addressee& to, std::uint64_t floor, PackedRows rows, bool stamped) {
  ParcelHeader header{.epoch = to.epoch,
                      .generation = to.generation,
                      .index = to.index,
                      .stamped = stamped,
                      .life = life_,
                      .number = next_number_++,
                      .row_bytes = static_cast<std::uint16_t>(rows.size()),
                      .floor = static_cast<std::uint16_t>(floor >> ParcelHeader::kFloorShift)};
  const std::size_t size = parcel_bytes(map_, rows.size());
  unposted_.resize(unposted_.size() + size);
  const auto parcel = std::span(unposted_).last(size).first(sizeof header + rows.size());
  std::ranges::copy(rows, parcel.begin() + sizeof header);
  // The words that are in its verdict's slot now must not pass for its own.
  for (;; ++header.twist) {
    std::memcpy(parcel.data(), &header, sizeof header);
    header.checksum = parcel_checksum(map_, map_.ring(holder_, sender_), parcel);
    if (!decode_verdict(header.checksum, floor, before_[header.number % map_.window()])) break;
  }
  std::memcpy(parcel.data(), &header.checksum, sizeof header.checksum);

  const Stub stub{header.checksum, floor, header.number, end_};
  used_up_to_ = std::clamp<std::uint32_t>(end_ + size, used_up_to_, map_.ring_bytes());
  end_ = (end_ + size) % map_.ring_bytes();
  return stub;
}

void Outbox::post_parcels(Fabric& fabric) {
  const auto from =
      static_cast<std::uint32_t>((end_ + map_.ring_bytes() - unposted_.size()) % map_.ring_bytes());
  map_.for_each_piece(map_.ring(holder_, sender_), from, unposted_.size(),
                      [&](Address address, std::size_t offset, std::size_t size) {
                        fabric.store(address, std::span(unposted_).subspan(offset, size));
                        fabric.flush(address, size);
                      });
  unposted_.clear();
  if (unposted_.capacity() > Layout::kPageBytes) unposted_.shrink_to_fit();
}

void Outbox::post_head(Fabric& fabric) const {
  if (map_.has_next_numbers()) {
    const Address next_at = map_.next_number(holder_, sender_);
    const std::uint64_t next = map_.encode_life(next_at, next_number_);
    fabric.store(next_at, std::as_bytes(std::span(&next, 1)));
    fabric.flush(next_at, sizeof next);
    fabric.fence();
  }
  const Address at = map_.head(holder_, sender_);
  const Line line{Head{base_, end_, static_cast<std::uint16_t>(base_number_)}.encode(map_, at)};
  fabric.store(at, std::as_bytes(std::span(line)).first(map_.granule()));
  fabric.flush(at, map_.granule());
}

template <class Visit>
void Outbox::for_each_unread(Visit&& visit) const {
  const std::uint32_t window = map_.window();
  const std::uint32_t first = before_.empty() ? 0 : base_number_ % window;
  const std::uint32_t count = before_.empty() ? window : next_number_ - base_number_;
  const auto run = [&](std::uint32_t slot, std::uint32_t slots) {
    if (slots != 0)
      visit(map_.verdicts(holder_) + map_.verdict_index(sender_, slot) * kWordBytes, slot, slots);
  };
  const std::uint32_t before_the_end = std::min(count, window - first);
  run(first, before_the_end);
  run(0, count - before_the_end);
}

void Outbox::request_verdicts(Fabric& fabric) const {
  for_each_unread([&](Address address, std::uint32_t /*slot*/, std::uint32_t slots) {
    fabric.invalidate(address, slots * sizeof(VerdictWords));
  });
}

void Outbox::load_verdicts(Fabric& fabric) {
  for_each_unread([&](Address address, std::uint32_t slot, std::uint32_t slots) {
    fabric.load(address, std::as_writable_bytes(std::span(now_).subspan(slot, slots)));
  });
  if (!before_.empty()) return;
  fabric.secure(map_.verdicts(holder_) + map_.verdict_index(sender_, 0) * kWordBytes);
  before_ = now_;
}

Verdict Outbox::verdict(const Stub& stub) const {
  const std::size_t slot = stub.number % map_.window();
  return decode_verdict(stub.checksum, stub.floor, now_[slot])
      .value_or(Verdict{now_[slot] == before_[slot] ? Verdict::untouched : Verdict::unreadable});
}

void Outbox::retire_oldest(const Stub* next) {
  const std::size_t slot = base_number_++ % map_.window();
  before_[slot] = now_[slot];
  // An empty ring starts again at its beginning, so that a quiet mailbox stays within one page.
  if (next == nullptr) end_ = 0;
  base_ = next == nullptr ? 0 : next->offset;
}

void Outbox::scrub(Fabric& fabric) {
  if (used_up_to_ != 0) fabric.discard(map_.ring(holder_, sender_), std::exchange(used_up_to_, 0));
}

}  // namespace fablock::detail
