// The three lines of a domain that anyone writes. A late or garbled write to one costs time, never an answer.
#pragma once

#include <algorithm>
#include <bit>

#include "lock/record.hpp"

namespace fablock::detail {

// The one word of the claim or the door.
class Sign {
 public:
  explicit Sign(std::uint64_t word) : word_(word) {}
  Sign(Epoch epoch, Seat seat) : word_(with_parity(epoch << kEpochAt | kSigned | seat)) {}
  static Sign blank() { return Sign(0); }
  static Sign repair(Epoch epoch, Seat seat) { return Sign(Sign(epoch, seat).word_ ^ kRepair ^ kParity); }
  // For the claim: that seat has entered the epoch without a grant, and so no other has (I1).
  static Sign inside(Epoch epoch, Seat seat) { return Sign(Sign(epoch, seat).word_ ^ kInside ^ kParity); }
  static Sign office(Epoch epoch) { return Sign(Sign(epoch, 0).word_ ^ kOffice ^ kParity); }
  // The door is open only while it shows this.
  static Sign open_door(const Record& free) { return {free.epoch, free.seat}; }

  std::uint64_t word() const { return word_; }
  Epoch epoch() const { return word_ >> kEpochAt; }
  Seat seat() const { return static_cast<Seat>(word_ & low_bits(kSeatBits)); }
  bool operator==(const Sign&) const = default;

 private:
  static constexpr unsigned kEpochAt = 64 - kEpochBits;
  static constexpr std::uint64_t kSigned = 1U << kSeatBits;
  static constexpr std::uint64_t kRepair = 2U << kSeatBits;
  static constexpr std::uint64_t kParity = 4U << kSeatBits;
  static constexpr std::uint64_t kInside = 8U << kSeatBits;
  static constexpr std::uint64_t kOffice = 16U << kSeatBits;

  // Otherwise a shut door can be one flipped bit away from an open one.
  static std::uint64_t with_parity(std::uint64_t word) { return word | std::popcount(word) % 2 * kParity; }

  std::uint64_t word_;
};

struct Heir {
  Seat seat = 0;
  Request request = 0;
  Life life = 0;  // The bell does not say.
};

// Any ring, even a torn or outdated one, keeps the cursor moving (I5). A recent one also offers an heir.
//
// Rings collide all the time, so the first word has the holder's epoch and each of the others names the
// ringer in full. A name counts if two words agree on it, which a mix of rings allows and a damaged word does
// not.
class Bell {
 public:
  explicit Bell(const Line& line = {}) : line_(line) {}
  Bell(Epoch holder_epoch, Heir ringer) {
    line_.fill(holder_epoch << kEpochAt | std::uint64_t{ringer.seat} << kRequestBits | ringer.request);
    line_[0] = holder_epoch;
  }

  // A ring that names nobody.
  static Bell knock(Epoch holder_epoch) { return Bell(Line{holder_epoch}); }

  const Line& line() const { return line_; }
  bool rung() const { return line_ != Line{}; }
  // For this holder or the one before it.
  bool rung_lately(Epoch holder_epoch) const { return rung() && holder_epoch - line_[0] <= 1; }
  bool rung_for(Epoch holder_epoch) const {
    return line_[0] == holder_epoch && name() >> kEpochAt == (holder_epoch & low_bits(64 - kEpochAt));
  }
  std::optional<Heir> ringer() const {
    const std::uint64_t word = name();
    if (word == 0) return std::nullopt;
    return Heir{static_cast<Seat>(word >> kRequestBits & low_bits(kSeatBits)), word & low_bits(kRequestBits)};
  }

 private:
  static constexpr unsigned kEpochAt = kRequestBits + kSeatBits;  // Only its lowest bits fit in a name.

  std::uint64_t name() const {
    for (const auto* word = line_.begin() + 1; word != line_.end(); ++word) {
      if (*word != 0 && std::find(word + 1, line_.end(), *word) != line_.end()) return *word;
    }
    return 0;
  }

  Line line_{};
};

}  // namespace fablock::detail
