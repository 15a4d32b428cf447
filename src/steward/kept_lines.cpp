#include "steward/kept_lines.hpp"

#include <bit>

#include "fabric/access.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

struct StoredFate {
  KeptFate fate;
  std::uint64_t number = 0;
  std::uint64_t checksum = 0;
};

std::uint64_t checksum_of(const StoredFate& stored, const OfficeMap& map, Seat sender) {
  return hash(plain_bytes(stored).first(offsetof(StoredFate, checksum)), map.salt() + map.kept(sender));
}

}  // namespace

// Numbers wrap, but no life has more than a window of parcels beyond the last that was judged.
std::optional<RunVerdict> KeptFate::verdict(const ParcelId& of, std::uint32_t run) const {
  if (kind == never_judged) {
    if (of.life != parcel.life || of.number - parcel.number >= OfficeMap::kWindow) return std::nullopt;
    return RunVerdict{RunVerdict::send_again};
  }
  if (of != parcel) return std::nullopt;
  if (kind == all_bounced) return RunVerdict{RunVerdict::take_lock};
  const std::uint32_t place = run - first_run;
  if (place >= std::min<std::size_t>(count, kMostVerdicts)) return std::nullopt;
  return load_packed<RunVerdict, RunVerdict::kBytes>(std::span(verdicts).subspan(place * RunVerdict::kBytes));
}

void add_fates(KeptFates& fates, const ParcelId& parcel, std::uint32_t first_run,
               std::span<const RunVerdict> verdicts) {
  for (std::size_t i = 0; i < verdicts.size(); ++i) {
    if (i % KeptFate::kMostVerdicts == 0)
      fates.push_back({parcel, static_cast<std::uint16_t>(first_run + i)});
    KeptFate& fate = fates.back();
    store_packed<RunVerdict::kBytes>(verdicts[i], &fate.verdicts[fate.count++ * RunVerdict::kBytes]);
  }
}

// Most logs are short, so it reads on only if the first page is full.
KeptLog read_kept_log(Fabric& fabric, const OfficeMap& map, Seat sender) {
  KeptLog log;
  const auto read = [&](std::size_t from, std::size_t to) {
    std::vector<StoredFate> lines((to - from) / kLineBytes);
    fabric.invalidate(map.kept(sender) + from, to - from);
    fabric.fence();
    fabric.load(map.kept(sender) + from, std::as_writable_bytes(std::span(lines)));
    for (const StoredFate& stored : lines) {
      if (stored.checksum != checksum_of(stored, map, sender)) continue;
      log.fates.push_back(stored.fate);
      log.next = std::max(log.next, stored.number + 1);
    }
    return lines.back().checksum != 0;
  };
  const std::size_t first = std::min<std::size_t>(map.kept_bytes(), Layout::kPageBytes);
  if (read(0, first) && first < map.kept_bytes()) read(first, map.kept_bytes());
  return log;
}

void post_kept_line(Fabric& fabric, const OfficeMap& map, Seat sender, std::uint64_t number,
                    const KeptFate& fate) {
  StoredFate stored{fate, number};
  stored.checksum = checksum_of(stored, map, sender);
  post_line(fabric, map.kept(sender) + number * kLineBytes % map.kept_bytes(), std::bit_cast<Line>(stored));
}

}  // namespace fablock::detail
