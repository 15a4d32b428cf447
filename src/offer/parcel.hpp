// What travels through a mailbox: parcels of rows one way, and verdicts the other.
#pragma once

#include <cstring>
#include <optional>

#include "lock/record.hpp"
#include "offer/mailbox_map.hpp"
#include "offer/name.hpp"

namespace fablock::detail {

// Rows end to end, each behind its size in four bytes.
using PackedRows = std::span<const std::byte>;
using RowSize = std::uint32_t;

template <class Visit>
void for_each_row(PackedRows rows, Visit&& visit) {
  while (rows.size() >= sizeof(RowSize)) {
    RowSize size = 0;
    std::memcpy(&size, rows.data(), sizeof size);
    rows = rows.subspan(sizeof size);
    const auto row = rows.first(std::min<std::size_t>(size, rows.size()));
    visit(row);
    rows = rows.subspan(row.size());
  }
}

// One hold of one column.
struct Addressee {
  DomainIndex index = 0;
  std::uint64_t generation = 0;
  Epoch epoch = 0;

  bool operator==(const Addressee&) const = default;
};

// It stands before the rows, which are committed side by side or not at all.
struct ParcelHeader {
  // A verdict has the low 32 bits of a position. With a floor less than 2^32 below it, that is enough.
  static constexpr unsigned kFloorShift = 31;

  std::uint64_t checksum = 0;  // Of the rest, the rows and the ring's address. It also names the parcel.
  std::uint64_t epoch = 0;
  std::uint64_t generation = 0;
  std::uint32_t index : 23 = 0;
  std::uint32_t stamped : 1 = 0;  // Each row ends with a source's stamp.
  std::uint32_t twist : 8 = 0;    // Only changes the checksum.
  Life life = 0;
  std::uint32_t number = 0;  // Counts the life's parcels in this mailbox, and wraps.
  std::uint16_t row_bytes = 0;
  std::uint16_t floor = 0;  // The high bits of a tail that the sender has seen.

  Addressee addressee() const { return {index, generation, epoch}; }
  // Whether the sender could tell this position from its low bits.
  bool reaches(std::uint64_t position) const {
    return static_cast<std::uint16_t>((position >> kFloorShift) - floor) <= 1;
  }
};

inline std::size_t parcel_bytes(const MailboxMap& map, std::size_t row_bytes) {
  return (sizeof(ParcelHeader) + row_bytes + map.granule() - 1) / map.granule() * map.granule();
}

// `parcel` has the header and the rows, with no padding.
std::uint64_t parcel_checksum(const MailboxMap& map, Address ring, std::span<const std::byte> parcel);

// Which bytes of a ring hold undecided parcels. It only says where to look.
struct Head {
  std::uint32_t base = 0;
  std::uint32_t end = 0;
  std::uint16_t base_number = 0;  // The low bits of the number of the parcel at `base`.

  std::uint64_t encode(const MailboxMap& map, Address at) const;
  static std::optional<Head> decode(const MailboxMap& map, Address at, std::uint64_t word);
};

// The two words of a verdict. The intent has the position of the parcel's first row, and a check that the
// parcel's name seeds. The stamp has part of that name, and a check that needs none. It is a pledge, which is
// written with the intent, and then a seal. So either word tells whose verdict it was if the other is
// damaged.
using VerdictWords = std::array<std::uint64_t, MailboxMap::kVerdictWords>;

std::uint64_t encode_intent(std::uint64_t checksum, std::uint64_t position);
// It has part of the intent that is being replaced, so that a write which tears is not taken for damage.
std::uint64_t encode_pledge(std::uint64_t checksum, std::uint64_t replaced_intent);
std::uint64_t encode_seal(std::uint64_t checksum);

// If so, a parcel that it does not name was not committed under it. False for damage to the stamp.
bool shows_its_parcel(const VerdictWords& words);

struct Verdict {
  enum Kind : std::uint8_t {
    untouched,  // Once the hold has ended, this is no.
    intended,   // The holder set out to commit it at `position`. Only the column can tell whether it did.
    sealed,     // Committed at `position`.
    unreadable  // Damaged, or overwritten for the seat's next occupant.
  };

  Kind kind = untouched;
  std::uint64_t position = 0;
};

// Empty unless one of the words is that parcel's.
std::optional<Verdict> decode_verdict(std::uint64_t checksum, std::uint64_t floor, const VerdictWords& words);

}  // namespace fablock::detail
