#include "offer/verdict.hpp"

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

std::uint64_t with_check(std::uint64_t value, unsigned bits, std::uint64_t context, std::uint64_t seed) {
  const std::array covered{value, context};
  return value | hash(std::span(covered), seed) << bits;
}

// A stamp's lowest bit tells which it is. Part of the parcel's name follows, and its check ends it.
constexpr unsigned kSealBits = 32;
constexpr unsigned kPledgeNameBits = 16;  // With that bit.
constexpr unsigned kPledgeBits = 40;

std::uint64_t checked_stamp(std::uint64_t word) {
  const unsigned bits = (word & 1) != 0 ? kSealBits : kPledgeBits;
  return with_check(word & low_bits(bits), bits, 1, 0);
}

// Format 3 wrote no pledge. Its seal has the position (32), a hash of the intent (20) and a check (12).
bool has_seal_of_format_3(const VerdictWords& words) {
  constexpr unsigned kCheckedBits = 52;
  const std::uint64_t fields = with_check(words[0] & low_bits(32), 32, words[0], 0) & low_bits(kCheckedBits);
  return words[1] == with_check(fields, kCheckedBits, 0, 0);
}

bool is_stamped_for(std::uint64_t checksum, std::uint64_t word) {
  const unsigned bits = (word & 1) != 0 ? kSealBits : kPledgeNameBits;
  return ((word ^ checksum) & low_bits(bits)) <= 1 && word == checked_stamp(word);
}

std::optional<std::uint64_t> decode_intent(std::uint64_t checksum, std::uint64_t floor, std::uint64_t word) {
  if (word != encode_intent(checksum, word)) return std::nullopt;
  return floor + ((word - floor) & low_bits(32));
}

}  // namespace

std::uint64_t encode_intent(std::uint64_t checksum, std::uint64_t position) {
  return with_check(position & low_bits(32), 32, 0, offer_name(checksum));
}

std::uint64_t encode_pledge(std::uint64_t checksum, std::uint64_t replaced_intent) {
  const std::uint64_t name = checksum & low_bits(kPledgeNameBits) & ~std::uint64_t{1};
  return checked_stamp(name | replaced_intent >> (64 - (kPledgeBits - kPledgeNameBits)) << kPledgeNameBits);
}

std::uint64_t encode_seal(std::uint64_t checksum) { return checked_stamp(checksum | 1); }

bool shows_its_parcel(const VerdictWords& words) {
  return words[1] == checked_stamp(words[1]) || has_seal_of_format_3(words);
}

std::optional<Verdict> decode_verdict(std::uint64_t checksum, std::uint64_t floor,
                                      const VerdictWords& words) {
  if (const auto position = decode_intent(checksum, floor, words[0])) {
    const bool sealed = words[1] == encode_seal(checksum) || has_seal_of_format_3(words);
    return Verdict{sealed ? Verdict::sealed : Verdict::intended, *position};
  }
  if (!is_stamped_for(checksum, words[1])) return std::nullopt;
  // The pledge has landed before its intent, and nothing is committed until both have.
  if (words[0] != 0 && words[1] == encode_pledge(checksum, words[0])) return Verdict{Verdict::untouched};
  for (unsigned bit = 0; bit < 64; ++bit) {
    if (const auto position = decode_intent(checksum, floor, words[0] ^ std::uint64_t{1} << bit))
      return Verdict{Verdict::intended, *position};
  }
  return Verdict{Verdict::unreadable};
}

}  // namespace fablock::detail
