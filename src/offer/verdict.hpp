// A holder's answer to an offer, as formats 3 to 5 stored it.
#pragma once

#include <array>
#include <optional>

#include "catalogue/mailbox_map.hpp"
#include "offer/name.hpp"

namespace fablock::detail {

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
