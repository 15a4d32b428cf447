#include "lock/office/delays.hpp"

#include "lock/office/seal.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

struct Stored {
  StewardDelays delays;
  std::uint64_t checksum;
};
static_assert(sizeof(Stored) == 4 * kLineBytes);

Address address_in(const OfficeMap& map) { return map.nominee() - sizeof(Stored); }

std::uint64_t checksum_of(const OfficeMap& map, std::uint64_t term_id, const StewardDelays& delays) {
  return hash(plain_bytes(delays), map.salt() + term_id);
}

}  // namespace

void add_delays(AccessBatch& batch, const OfficeMap& map, std::uint64_t term_id,
                const StewardDelays& delays) {
  if (map.padded(1) == kLineBytes) return;
  batch.write_volatile(address_in(map), plain_bytes(Stored{delays, checksum_of(map, term_id, delays)}));
}

ReadSlot add_read_of_delays(AccessBatch& batch, const OfficeMap& map) {
  return batch.read_volatile(address_in(map), sizeof(Stored));
}

std::optional<StewardDelays> decode_delays(const OfficeMap& map, std::uint64_t term_id,
                                           std::span<const std::byte> lines) {
  const auto stored = load_plain<Stored>(lines);
  return stored.checksum == checksum_of(map, term_id, stored.delays) ? std::optional(stored.delays)
                                                                     : std::nullopt;
}

}  // namespace fablock::detail
