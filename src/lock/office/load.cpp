#include "lock/office/load.hpp"

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

Line encode(const OfficeMap& map, std::uint64_t term_id, const StewardCounts& counts, std::uint64_t senders,
            RingHoles holes) {
  Line line{counts.rows, counts.bytes, counts.bounces, counts.parcels, counts.passes, senders, holes.bits};
  line.back() = hash(std::span(line), map.salt() + term_id);
  return line;
}

}  // namespace

void add_load(AccessBatch& batch, const OfficeMap& map, std::uint64_t term_id, const StewardCounts& counts,
              std::uint32_t senders, RingHoles holes) {
  const Line line = encode(map, term_id, counts, senders, holes);
  batch.write_volatile(map.load(), std::as_bytes(std::span(line)));
}

std::optional<StewardCounts> decode_load(const OfficeMap& map, std::uint64_t term_id, const Line& line) {
  const StewardCounts counts{line[0], line[1], line[2], line[3], line[4]};
  return line == encode(map, term_id, counts, senders_in(line), holes_in(line)) ? std::optional(counts)
                                                                                : std::nullopt;
}

}  // namespace fablock::detail
