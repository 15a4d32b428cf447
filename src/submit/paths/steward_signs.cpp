#include "submit/paths/steward_signs.hpp"

#include <bit>

#include "lock/office/load.hpp"
#include "lock/office/seal.hpp"
#include "submit/pacing.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kWatchersDoubleIn{25};

}  // namespace

ReadSlot StewardSigns::add_read(AccessBatch& batch, const OfficeMap& map) {
  return batch.read_volatile(map.heartbeat(), map.load() + kLineBytes - map.heartbeat());
}

void StewardSigns::see(const OfficeMap& map, std::span<const std::byte> bytes, Time asked,
                       Platform& platform) {
  if (const std::uint64_t said = senders_in(load_plain<Line>(bytes.last(kLineBytes))); said != 0)
    senders_ = std::min<std::uint64_t>(said, map.seats());
  const Beat beat = decode_heartbeat(map, load_plain<Line>(bytes));
  if (std::exchange(beat_, beat) != beat) beat_since_ = platform.now();
  if (beat.life != 0 && asked - beat_since_ < beat.lease / 2) {
    look_from_ = kNever;
  } else if (look_from_ == kNever) {
    const std::uint64_t place = platform.random() % senders_.value_or(1);
    look_from_ = asked + static_cast<int>(std::bit_width(place / pacing::kFirstWatchers)) * kWatchersDoubleIn;
  }
}

}  // namespace fablock::detail
