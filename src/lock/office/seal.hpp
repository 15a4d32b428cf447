// What an office remembers of each sender, on disk where there is one: a seal for each of its latest parcels,
// and a cursor. Only the office's holder writes them. Each proves itself, so zeros and damage say nothing.
#pragma once

#include <cstring>

#include "fabric/batch.hpp"
#include "lock/office/map.hpp"
#include "region/bits.hpp"

namespace fablock::detail {

// Counts the parcels that one life has sent to one office, from 0. It wraps.
using ParcelNumber = std::uint32_t;

constexpr bool comes_before(ParcelNumber one, ParcelNumber other) {
  return static_cast<std::int32_t>(one - other) < 0;
}

struct ParcelId {
  Life life = 0;
  ParcelNumber number = 0;
  std::uint32_t checksum = 0;  // The low half.

  bool operator==(const ParcelId&) const = default;
};

// Says that a parcel has been judged for good, and that the records show its committed rows.
struct Seal {
  static constexpr std::size_t kBytes = 32;  // With its check.
  // A sender knows what the seal of its own parcel begins with, unless that has no verdicts.
  static constexpr std::size_t kForeseenBytes = 16;

  ParcelId parcel{};
  std::uint32_t first_verdict : 14 = 0;  // Its place among the sender's verdicts.
  std::uint32_t verdicts : 14 = 0;       // If it has none, none of its rows is committed.
  std::uint32_t undecided : 4 =
      0;  // When it was cut, its sender lacked the verdicts of so many earlier ones.
  std::uint64_t verdicts_checksum = 0;

  bool operator==(const Seal&) const = default;
};

void write_seal(AccessBatch& batch, const OfficeMap& map, Seat sender, const Seal& seal);
// For a sender with no parcel undecided, before it sends one. It starts writes that make the disk find pages
// for its seals, or fails with Errc::no_space. So a full disk can keep no steward from answering, and stop no
// redo.
void post_room_for_seals(Fabric& fabric, const OfficeMap& map, Seat sender);
// `bytes` are from the place of that parcel's seal. The result may be another parcel's.
std::optional<Seal> decode_seal(const OfficeMap& map, Seat sender, ParcelNumber place,
                                std::span<const std::byte> bytes);
// The same from the bytes that follow those. The result is the seal of `foreseen`'s parcel.
std::optional<Seal> complete_seal(const OfficeMap& map, Seat sender, Seal foreseen,
                                  std::span<const std::byte> rest);

// No parcel before `next`, and none of an earlier life, is ever judged again. It only moves forward.
struct SenderCursor {
  static constexpr std::size_t kBytes = OfficeMap::kCursorBytes;
  static constexpr std::size_t kHintBytes = 8;  // Without its check.

  Life life = 0;
  ParcelNumber next = 0;
  // Every seal before it has been written or never will be. So one that is missing has been lost to damage.
  bool sealed = false;

  bool has_passed(Life sender, ParcelNumber number) const {
    return sender != life ? sender < life : comes_before(number, next);
  }
  bool is_at(Life sender, ParcelNumber number) const {
    return sender != life ? sender > life && number == 0 : number == next;
  }
};

// If only `sealed` changes, so does only one word.
void store_cursor(const OfficeMap& map, Seat sender, const SenderCursor& cursor, std::span<std::byte> into);
void write_cursor(AccessBatch& batch, const OfficeMap& map, Seat sender, const SenderCursor& cursor);
// Starts the writes of cursors that have passed nothing.
void post_new_cursors(Fabric& fabric, const OfficeMap& map);
// Empty if it is blank, torn or damaged.
std::optional<SenderCursor> decode_cursor(const OfficeMap& map, Seat sender,
                                          std::span<const std::byte> bytes);
// From its first bytes, which prove nothing.
SenderCursor cursor_hinted_by(std::span<const std::byte> bytes);

template <class Plain>
Plain load_plain(std::span<const std::byte> bytes) {
  Plain value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

template <class Plain>
std::span<const std::byte, sizeof(Plain)> plain_bytes(const Plain& value) {
  return std::as_bytes(std::span<const Plain, 1>(&value, 1));
}

// For a struct of region/bits.hpp whose fields take only so many bytes.
template <class Fields, std::size_t kBytes>
Fields load_packed(std::span<const std::byte> bytes) {
  Bits bits{};
  std::memcpy(bits.data(), bytes.data(), kBytes);
  return unpack<Fields>(bits);
}

template <std::size_t kBytes>
void store_packed(const auto& fields, std::byte* into) {
  std::memcpy(into, pack(fields).data(), kBytes);
}

// A write that goes on with zeros to the end of the back end's granule, so that on memory it fetches no line.
// The caller fills in the result.
std::span<std::byte> write_padded(AccessBatch& batch, const OfficeMap& map, Address address,
                                  std::size_t size);

}  // namespace fablock::detail
