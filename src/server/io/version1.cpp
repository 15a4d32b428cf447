#include "server/io/version1.hpp"

#include <map>

#include "platform/hash.hpp"

namespace fablock::detail::server {
namespace {

using Kind = Fault::Kind;

constexpr std::uint64_t kPartBytes = 32 << 10;
constexpr std::uint64_t kPositionAt = 2 * kPartBytes, kCheckpointAt = 3 * kPartBytes, kLogAt = 4 * kPartBytes;
constexpr std::uint64_t kMaxRecordBytes = 512 << 10;

enum class Condition : std::uint64_t { fit, old_disk, lost_power, damaged, restoring, disk_failed, copied };

struct OldLedger {
  std::uint64_t revision;
  Condition condition;
  std::uint64_t restore, first_served, unsynced_on, home, starts;
  std::array<std::uint64_t, (512 + 64) * 3> marks;
  std::array<word::Ended, 1024> ended;
};

struct RecordHead {
  std::uint64_t position, size, checksum;
};

template <class T>
T read_at(Disk& disk, std::uint64_t offset) {
  T value{};
  disk.read(offset, std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

// A save that the power cut short leaves the first sector of the revision before or of the one after.
bool may_be_torn(const OldLedger& broken, const OldLedger& whole) {
  const auto verdict = [](const OldLedger& its) {
    return std::tie(its.condition, its.restore, its.first_served, its.unsynced_on, its.home);
  };
  return (broken.revision + 1 == whole.revision || broken.revision == whole.revision + 1) &&
         verdict(broken) == verdict(whole);
}

// The copies were written in turn, so the loss of either may be the loss of a fault that only it knew of.
OldLedger read_ledger(Disk& disk, std::uint64_t area) {
  OldLedger newest{}, broken{};
  unsigned whole = 0;
  for (const std::uint64_t at : {area, area + kPartBytes}) {
    const auto ledger = read_at<OldLedger>(disk, at);
    if (read_at<std::uint64_t>(disk, at + sizeof ledger) != hash(std::span(&ledger, 1), 1)) {
      broken = ledger;
    } else if (whole++ == 0 || ledger.revision > newest.revision) {
      newest = ledger;
    }
  }
  const bool never_saved = newest.revision == 0 && read_at<std::uint64_t>(disk, area + kPartBytes) == 0;
  if (whole == 0 || (whole == 1 && !never_saved && !may_be_torn(broken, newest)))
    newest.condition = Condition::damaged;
  return newest;
}

std::map<std::uint64_t, Bytes> read_records(Disk& disk, const Label& label, std::uint64_t area,
                                            std::uint64_t after) {
  std::map<std::uint64_t, Bytes> records;
  const std::uint64_t end = area + kServerAreaBytes;
  for (std::uint64_t at = disk.next_data(area + kLogAt); at < end; at = disk.next_data(at + kBlockBytes)) {
    at -= at % kBlockBytes;
    const auto head = read_at<RecordHead>(disk, at);
    if (head.position <= after || head.size > kMaxRecordBytes) continue;
    Bytes writes(head.size);
    disk.read(at + sizeof head, writes);
    if (head.checksum == hash(std::span(writes), label.id + head.position))
      records[head.position] = std::move(writes);
  }
  return records;
}

void replay(Disk& disk, const Label& label, View writes) {
  for (word::Reader reader(writes); !reader.rest().empty();) {
    reader.take<std::uint8_t>();  // Always a write.
    const auto address = reader.take<Address>();
    const View written = reader.take_bytes(reader.take<std::uint32_t>());
    Bytes stored(written.begin(), written.end());
    toggle_masks(label, address - address % label.spec.stripe_bytes, address, stored);
    disk.write(kRegionOffset + address, stored);
  }
}

struct Replayed {
  std::uint64_t last;  // The position of the last record.
  bool whole;
};

// If the log has a gap, only what the words never had is replayed, so that none goes back.
Replayed replay_log(Disk& disk, const Label& label, std::uint64_t area, bool was_used) {
  const auto position = read_at<std::uint64_t>(disk, area + kPositionAt);
  const auto checkpoint = read_at<std::uint64_t>(disk, area + kCheckpointAt);
  const auto records = read_records(disk, label, area, std::min(position, checkpoint));
  const std::uint64_t last = records.empty() ? checkpoint : records.rbegin()->first;
  const bool whole =
      checkpoint <= position && last - checkpoint == records.size() && (last >= position || !was_used);
  for (const auto& [number, writes] : records) {
    if (whole || number > position) replay(disk, label, writes);
  }
  return {std::max(last, position), whole};
}

}  // namespace

Origin recover_version1(Disk& disk, const Label& label, std::uint32_t stripe, std::uint64_t boot) {
  const std::uint64_t area = version1_area(label, stripe);
  const OldLedger ledger = read_ledger(disk, area);
  const auto [last, whole] = replay_log(disk, label, area, ledger.unsynced_on == 0);

  Origin origin{{{{ledger.ended.begin(), ledger.ended.begin() + label.spec.seats},
                  ledger.restore,
                  ledger.condition == Condition::restoring},
                 ledger.first_served},
                ledger.home};
  origin.entries = last;
  if (ledger.condition == Condition::copied) origin.fault = Kind::copied;
  if (ledger.condition == Condition::old_disk) origin.fault = Kind::old_disk;
  if (ledger.condition == Condition::damaged || !whole) origin.fault = Kind::damaged;
  if (ledger.condition == Condition::lost_power || (ledger.unsynced_on != 0 && ledger.unsynced_on != boot)) {
    origin.fault = Kind::lost_power;
  }
  return origin;
}

}  // namespace fablock::detail::server
