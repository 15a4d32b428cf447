#include "offer/parcel.hpp"

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

constexpr unsigned kOffsetBits = MailboxMap::kRingOffsetBits;
constexpr unsigned kHeadBits = 2 * kOffsetBits + 16;

std::uint64_t with_check(std::uint64_t value, unsigned bits, std::uint64_t context, std::uint64_t seed) {
  const std::array covered{value, context};
  return value | hash(std::span(covered), seed) << bits;
}

constexpr unsigned kSealBits = 52;  // Before its own check.

std::uint64_t checked_seal(std::uint64_t word) {
  return with_check(word & low_bits(kSealBits), kSealBits, 0, 0);
}

std::uint64_t seal_of(std::uint64_t intent) {
  return checked_seal(with_check(intent & low_bits(32), 32, intent, 0));
}

}  // namespace

std::uint64_t parcel_checksum(const MailboxMap& map, Address ring, std::span<const std::byte> parcel) {
  return hash(parcel.subspan(sizeof(ParcelHeader::checksum)), map.salt() + ring);
}

std::uint64_t Head::encode(const MailboxMap& map, Address at) const {
  const std::uint64_t value =
      base / kWordBytes | end / kWordBytes << kOffsetBits | std::uint64_t{base_number} << 2 * kOffsetBits;
  return with_check(value, kHeadBits, at, map.salt());
}

std::optional<Head> Head::decode(const MailboxMap& map, Address at, std::uint64_t word) {
  const Head head{static_cast<std::uint32_t>((word & low_bits(kOffsetBits)) * kWordBytes),
                  static_cast<std::uint32_t>((word >> kOffsetBits & low_bits(kOffsetBits)) * kWordBytes),
                  static_cast<std::uint16_t>(word >> 2 * kOffsetBits)};
  const bool inside = head.base < map.ring_bytes() && head.end < map.ring_bytes();
  return inside && head.encode(map, at) == word ? std::optional(head) : std::nullopt;
}

std::uint64_t encode_verdict(std::uint64_t checksum, VerdictWord which, std::uint64_t position) {
  const std::uint64_t intent = with_check(position & low_bits(32), 32, 0, offer_name(checksum));
  return which == VerdictWord::intent ? intent : seal_of(intent);
}

bool is_sealed(const VerdictWords& words) { return words[1] == seal_of(words[0]); }

bool has_damaged_seal(const VerdictWords& words) {
  return words[1] != 0 && words[1] != checked_seal(words[1]);
}

std::optional<std::uint64_t> decode_verdict(std::uint64_t checksum, VerdictWord which, std::uint64_t floor,
                                            std::uint64_t word) {
  if (word != encode_verdict(checksum, which, word)) return std::nullopt;
  return floor + ((word - floor) & low_bits(32));
}

std::optional<Verdict> decode_verdict(std::uint64_t checksum, std::uint64_t floor,
                                      const VerdictWords& words) {
  const auto intent = decode_verdict(checksum, VerdictWord::intent, floor, words[0]);
  const auto seal = decode_verdict(checksum, VerdictWord::seal, floor, words[1]);
  if (seal && seal == intent) return Verdict{Verdict::sealed, *seal};
  if (intent || seal) return Verdict{Verdict::intended, intent ? *intent : *seal};
  return std::nullopt;
}

}  // namespace fablock::detail
