// A domain's ownership record: the durable state that every owner inherits.
#pragma once

#include "region/cell.hpp"
#include "region/layout.hpp"

namespace fablock::detail {

using Epoch = std::uint64_t;
using Request = std::uint64_t;  // Numbers one seat's calls on one domain. It only grows, across lives too.

inline constexpr unsigned kEpochBits = 48;
inline constexpr unsigned kRequestBits = 46;
inline constexpr unsigned kSeatBits = 10;
// It stops short of the field's limit by enough for the repairs and grants that may be under way.
inline constexpr Epoch kLastEpoch = low_bits(kEpochBits) - Epoch{4} * kMaxPeers;
// No call has this number. It stands for the office, which has no seat.
inline constexpr Request kOfficesRequest = low_bits(kRequestBits);
// Nor has any this one. It marks a free record that the office has left to one seat.
inline constexpr Request kLoansRequest = kOfficesRequest - 1;
// In any other record the request's top bit says that the record is shared.
inline constexpr Request kSharedBit = Request{1} << (kRequestBits - 1);
inline constexpr Request kLastRequest = kSharedBit - 8;

// What the layers above send along with the lock. The lock only looks at whether the tail has moved.
struct Cargo {
  static constexpr unsigned kValueBits = 54;
  static constexpr unsigned kTailBits = kValueBits - 3;  // The low bits of `value`.
  static constexpr unsigned kStampBits = 12;
  // Set in `value` when a holder has died inside a user's domain. Only the layers above clear it.
  static constexpr std::uint64_t kCutShort = std::uint64_t{1} << (kValueBits - 1);

  std::uint64_t value = 0;  // A column's tail. For the catalogue, the highest index whose lines are ready.
  std::uint32_t stamp = 0;  // Changes when the domain is deleted.

  // No flag of the layers above is set.
  bool is_bare() const { return value >> kTailBits == 0; }
  bool operator==(const Cargo&) const = default;
};

struct Record {
  Epoch epoch = 0;      // The owner's, or the last owner's.
  bool owned = false;   // If not, a peer may still hold `epoch + 1` on the strength of its slot.
  Seat seat = 0;        // The owner, or the last owner.
  Request request = 0;  // The owner's.
  bool dirty = false;
  bool biased = false;  // Read it through favours() and owes_office().
  Seat cursor = 0;      // The next seat whose slot a releaser looks at. 0 between rounds.
  Cargo cargo{};
  bool shared = false;  // Readers may be inside: see readers.hpp. The office's records never say so.

  // The epoch that somebody holds, if anybody does, while the record stands like this.
  Epoch holder_epoch() const { return owned ? epoch : epoch + 1; }
  // Free, and `seat` may come back without the splitter.
  bool favours() const { return !owned && biased; }
  // The owner is the column's office, whoever holds that. `seat` means nothing.
  bool delegated() const { return owned && request == kOfficesRequest; }
  // Free, and the last owner was the office. Its door may open late, or never: see office/column_move.hpp.
  bool let_go() const { return !owned && request >= kLoansRequest; }
  // The office has let go for `seat`, whose turn it is. No other peer enters, even if the door is open.
  bool lent() const { return !owned && request == kLoansRequest; }
  bool lent_to_another(Seat me) const { return lent() && seat != me; }
  // The office has waited since the cursor last passed its place, so it is next when the cursor gets there.
  bool owes_office() const { return owned ? biased : lent(); }
  bool operator==(const Record&) const = default;

  template <class Self>
  static void fields(Self& self, auto&& field) {
    Request request = self.request | (self.shared ? kSharedBit : 0);
    field(self.epoch, kEpochBits);
    field(self.owned, 1);
    field(self.seat, kSeatBits);
    field(request, kRequestBits);
    field(self.dirty, 1);
    field(self.biased, 1);
    field(self.cursor, kSeatBits + 1);
    field(self.cargo.value, Cargo::kValueBits);
    field(self.cargo.stamp, Cargo::kStampBits);
    if constexpr (!std::is_const_v<Self>) {
      self.shared = request >= kSharedBit && request < kLoansRequest;
      self.request = self.shared ? request - kSharedBit : request;
    }
  }
};

// Needs no seat and no lock.
inline Record read_record(Fabric& fabric, const Layout& layout, DomainIndex index) {
  const Address line = layout.domain(index).record();
  const Bits bits = Cell(line, layout.salt()).read(fabric);
  fabric.secure(line);  // So that no crash can take back what the caller has seen.
  return unpack<Record>(bits);
}

}  // namespace fablock::detail
