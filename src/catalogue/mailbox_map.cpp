#include "catalogue/mailbox_map.hpp"

#include <bit>

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint32_t kMaxWindow = 64;
constexpr std::uint64_t kRingBytesForEachParcel = 256;

std::uint64_t lines_up(std::uint64_t bytes) { return (bytes + kLineBytes - 1) / kLineBytes * kLineBytes; }

}  // namespace

MailboxMap::MailboxMap(const Layout& layout, Extent space, const Costs& costs)
    : seats_(layout.seats()),
      salt_(layout.salt()),
      network_(costs.network),
      granule_(costs.store_granule),
      network_window_(std::bit_floor(
          std::min<std::uint64_t>(space.size / seats_ / seats_ / kRingBytesForEachParcel, kMaxWindow))),
      start_(space.address),
      table_bytes_(lines_up(seats_ * kWordBytes) + kLineBytes),
      network_part_at_(part_bytes(kWindowOnMemory)),
      block_bytes_(network_part_at_ + part_bytes(network_window_)),
      rings_(block(seats_)),
      ring_bytes_(
          std::min((space.address + space.size - rings_) / seats_ / seats_, kWordBytes << kRingOffsetBits) /
          kLineBytes * kLineBytes) {}

MailboxMap MailboxMap::of_other_back_end() const {
  MailboxMap other = *this;
  other.network_ = !network_;
  other.granule_ = other.network_ ? kWordBytes : kLineBytes;
  return other;
}

std::uint64_t MailboxMap::part_bytes(std::uint32_t window) const {
  return std::uint64_t{seats_} * kLineBytes +
         lines_up(std::uint64_t{seats_} * window * kVerdictWords * kWordBytes);
}

std::uint64_t MailboxMap::encode_life(Address at, Life life) const {
  const std::array<std::uint64_t, 2> covered{at, life};
  return life | hash(std::span(covered), salt_) << 32;
}

std::optional<Life> MailboxMap::decode_life(Address at, std::uint64_t word) const {
  const auto life = static_cast<Life>(word);
  return word == encode_life(at, life) ? std::optional(life) : std::nullopt;
}

}  // namespace fablock::detail
