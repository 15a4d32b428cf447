#pragma once

#include "region/bits.hpp"

namespace fablock::detail {

// Names rows that one peer offered to another: in their verdict, their first frame and their token. 0 names
// none.
using OfferName = std::uint64_t;
inline constexpr unsigned kOfferNameBits = 43;

// From its parcel's checksum. A name gives itself.
inline OfferName offer_name(std::uint64_t checksum) { return (checksum & low_bits(kOfferNameBits)) | 1; }

}  // namespace fablock::detail
