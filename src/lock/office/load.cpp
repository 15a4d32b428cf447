#include "lock/office/load.hpp"

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

using Microseconds = std::chrono::microseconds;

constexpr unsigned kJudgedAt = 16, kCommittedAt = 40;
constexpr std::int64_t kLongestTime = (1 << 24) - 1;

std::uint64_t field_of(Duration time) {
  return std::clamp<std::int64_t>(time / Microseconds(1), 0, kLongestTime);
}

Line encode(const OfficeMap& map, std::uint64_t term_id, const StewardCounts& counts, std::uint64_t senders,
            RingHoles holes, StewardTimes times) {
  const std::uint64_t pace =
      senders | field_of(times.judged) << kJudgedAt | field_of(times.committed) << kCommittedAt;
  Line line{counts.rows, counts.bytes, counts.bounces, counts.parcels, counts.passes, pace, holes.bits};
  line.back() = hash(std::span(line), map.salt() + term_id);
  return line;
}

}  // namespace

void add_load(AccessBatch& batch, const OfficeMap& map, std::uint64_t term_id, const StewardCounts& counts,
              std::uint32_t senders, RingHoles holes, StewardTimes times) {
  const Line line = encode(map, term_id, counts, senders, holes, times);
  batch.write_volatile(map.load(), std::as_bytes(std::span(line)));
}

StewardTimes times_in(const Line& load) {
  return {Microseconds(load[5] >> kJudgedAt & kLongestTime), Microseconds(load[5] >> kCommittedAt)};
}

std::optional<StewardCounts> decode_load(const OfficeMap& map, std::uint64_t term_id, const Line& line) {
  const StewardCounts counts{line[0], line[1], line[2], line[3], line[4]};
  return line == encode(map, term_id, counts, senders_in(line), holes_in(line), times_in(line))
             ? std::optional(counts)
             : std::nullopt;
}

}  // namespace fablock::detail
