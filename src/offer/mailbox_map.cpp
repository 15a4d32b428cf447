#include "offer/mailbox_map.hpp"

#include <bit>

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint32_t kMaxWindow = 64;
constexpr std::uint64_t kRingBytesForEachParcel = 256;

std::uint64_t lines_up(std::uint64_t bytes) { return (bytes + kLineBytes - 1) / kLineBytes * kLineBytes; }

// On memory an answer takes microseconds, and one verdict for each sender keeps them all in a few lines.
std::uint32_t window_for(std::uint64_t bytes_for_each_pair, const Costs& costs) {
  if (!costs.network) return 1;
  return std::bit_floor(std::min<std::uint64_t>(bytes_for_each_pair / kRingBytesForEachParcel, kMaxWindow));
}

}  // namespace

MailboxMap::MailboxMap(const Layout& layout, Extent space, const Costs& costs)
    : seats_(layout.seats()),
      salt_(layout.salt()),
      granule_(costs.store_granule),
      window_(window_for(space.size / seats_ / seats_, costs)),
      start_(space.address),
      table_bytes_(lines_up(seats_ * kWordBytes) + kLineBytes),
      verdicts_at_(lines_up(std::uint64_t{seats_} * granule_)),
      block_bytes_(verdicts_at_ + lines_up(verdict_words() * kWordBytes)),
      rings_(block(seats_)),
      ring_bytes_(
          std::min((space.address + space.size - rings_) / seats_ / seats_, kWordBytes << kRingOffsetBits) /
          kLineBytes * kLineBytes) {}

std::uint64_t MailboxMap::encode_life(Address at, Life life) const {
  const std::array<std::uint64_t, 2> covered{at, life};
  return life | hash(std::span(covered), salt_) << 32;
}

std::optional<Life> MailboxMap::decode_life(Address at, std::uint64_t word) const {
  const auto life = static_cast<Life>(word);
  return word == encode_life(at, life) ? std::optional(life) : std::nullopt;
}

}  // namespace fablock::detail
