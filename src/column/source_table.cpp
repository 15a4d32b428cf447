#include "column/source_table.hpp"

#include "column/redo.hpp"
#include "platform/hash.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kBytesOfASlot = sizeof(SourceOpening) + kLineBytes + kMaxSourceNameBytes;
// The count's line, and what rounds the openings up to whole lines.
constexpr std::size_t kFixedBytes = 2 * kLineBytes - sizeof(SourceOpening);

constexpr std::string_view kStandIn = "recovered-";

using StoredName = std::array<char, kMaxSourceNameBytes>;

struct StoredOffset {
  std::uint64_t offset = 0;
  std::uint64_t checksum = 0;
};

CheckedWord count_word(Address line) { return {line, 0, 16, 0}; }

}  // namespace

std::uint32_t source_key(std::string_view name) { return std::max<std::uint32_t>(hash(std::span(name)), 1); }

std::string stand_in_name(SourceSlot slot) { return text(kStandIn, slot); }

SourceMap::SourceMap(const Extent& space)
    : base_(space.address),
      end_(space.address + space.size),
      capacity_(std::min((std::max(space.size, kFixedBytes) - kFixedBytes) / kBytesOfASlot, kMaxSources)) {}

Address SourceMap::record(SourceSlot slot) const {
  return ((opening(capacity_) + kLineBytes - 1) / kLineBytes + slot) * kLineBytes;
}

Address SourceMap::dropped(SourceSlot slot) const { return end_ - (slot + 1) * sizeof(StoredOffset); }

SourceSlot SourceMap::usable_slots() const {
  return std::min<std::uint64_t>((end_ - name(0)) / (kMaxSourceNameBytes + sizeof(StoredOffset)), capacity_);
}

SourceSlot SourceMap::slots_with_dropped(SourceSlot count) const {
  return std::min<std::uint64_t>((end_ - name(count)) / sizeof(StoredOffset), count);
}

SourceSlot SourceMap::decode_count(const Line& line) const {
  if (line.front() == 0) return 0;
  return std::min<SourceSlot>(count_word(base_).get(line).value_or(capacity_), capacity_);
}

Line SourceMap::encode_count(SourceSlot count) const { return {count_word(base_).encode(count)}; }

template <class Item>
std::vector<Item> SourceTable::read(Address address, std::size_t count) const {
  std::vector<Item> items(count);
  if (count == 0) return items;
  ring.fabric.invalidate(address, count * sizeof(Item));
  ring.fabric.fence();
  ring.fabric.load(address, std::as_writable_bytes(std::span(items)));
  return items;
}

void SourceTable::write(Address address, Bytes bytes) const {
  post_writes(ring.fabric, {address, bytes.size()}, std::array{Write{0, bytes}});
  ring.fabric.fence();
}

SourceRecord SourceTable::sealed(SourceSlot slot, SourceRecord record) const {
  const std::array<std::uint64_t, 6> covered{record.offset, record.at,        record.since,
                                             record.key,    map.record(slot), ring.entry.generation};
  record.checksum = hash(std::span(covered), ring.layout.salt());
  return record;
}

// The count is written after a new slot's record, so it is trusted only if the slot past it is blank.
SourceRecords SourceTable::read_records() const {
  const SourceSlot count = map.decode_count(read_line(ring.fabric, map.count()));
  std::vector<Copies> lines = read<Copies>(map.record(0), std::min(count + 1, map.capacity()));
  if (lines.size() > count && lines.back() != Copies{}) lines = read<Copies>(map.record(0), map.capacity());
  const SourceSlot least = count == map.capacity() ? 0 : count;
  SourceRecords records(lines.size());
  for (SourceSlot slot = 0; slot < lines.size(); ++slot) {
    for (const SourceRecord& copy : lines[slot]) {
      if (!records[slot] && is_sound(slot, copy)) records[slot] = copy;
    }
  }
  // A creation that was cut short has written at most one copy.
  while (records.size() > least && !records.back() && lines[records.size() - 1].front() == SourceRecord{})
    records.pop_back();
  return records;
}

SourceOpening SourceTable::read_opening(SourceSlot slot) const {
  return read<SourceOpening>(map.opening(slot), 1).front();
}

std::uint64_t SourceTable::seal_of_dropped(SourceSlot slot, const SourceRecord& record,
                                           std::uint64_t offset) const {
  const std::array<std::uint64_t, 4> covered{offset, record.since, map.dropped(slot), ring.entry.generation};
  return hash(std::span(covered), ring.layout.salt());
}

DroppedOffsets SourceTable::read_dropped(const SourceRecords& records) const {
  DroppedOffsets dropped(records.size());
  const SourceSlot count = map.slots_with_dropped(records.size());
  const auto stored = attempt([&] { return read<StoredOffset>(map.dropped(count - 1), count); });
  // A full disk may refuse even to read a page that nobody has written.
  if (stored.is(Errc::no_space)) return dropped;
  for (SourceSlot slot = 0; slot < count; ++slot) {
    const auto [offset, checksum] = stored.value()[count - 1 - slot];
    const std::optional<SourceRecord>& record = records[slot];
    if (record && checksum == seal_of_dropped(slot, *record, offset)) dropped[slot] = offset;
  }
  return dropped;
}

std::vector<std::string> SourceTable::read_names(SourceSlot first, SourceSlot count) const {
  std::vector<std::string> names;
  for (const StoredName& name : read<StoredName>(map.name(first), count))
    names.emplace_back(name.begin(), std::ranges::find(name, '\0'));
  return names;
}

std::vector<std::string> SourceTable::verified_names(const SourceRecords& records) const {
  std::vector<std::string> names = read_names(0, records.size());
  for (SourceSlot slot = 0; slot < records.size(); ++slot) {
    const std::optional<SourceRecord>& record = records[slot];
    const std::string& name = names[slot];
    if (!record || (record->in_use() && record->key != source_key(name) && name != stand_in_name(slot)))
      fail_damaged(name);
  }
  return names;
}

std::optional<SourceSlot> SourceTable::find(const SourceRecords& records, std::string_view name) const {
  const std::uint32_t key = source_key(name);
  for (SourceSlot slot = 0; slot < records.size(); ++slot) {
    const std::optional<SourceRecord>& record = records[slot];
    if (record && record->key != key && !(name.starts_with(kStandIn) && name == stand_in_name(slot)))
      continue;
    const std::string stored = read_names(slot, 1).front();
    if (stored == name || (record && record->key == key && source_key(stored) != key)) return slot;
  }
  return std::nullopt;
}

void SourceTable::fail_damaged(std::string_view name) const {
  std::string shown(name);
  std::ranges::replace_if(
      shown, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  fail(Errc::corrupt, "the source '", shown, "' of '", ring.entry.name, "' is damaged: restore the region");
}

// Readers take the first copy that is sound, so the other is whole before that one changes.
void SourceTable::write_records(std::span<const Change> changes) const {
  if (changes.empty()) return;
  for (const Change& change : changes) request_line(ring.fabric, map.record(change.slot));
  ring.fabric.fence();
  std::vector<Copies> halfway;
  for (const auto& [slot, record] : changes) {
    Copies& copies = halfway.emplace_back(std::bit_cast<Copies>(load_line(ring.fabric, map.record(slot))));
    copies[!is_sound(slot, copies[0]) && is_sound(slot, copies[1]) ? 0 : 1] = sealed(slot, record);
  }
  for (std::size_t i = 0; i < changes.size(); ++i) {
    // [spare-copy-first]
    post_line(ring.fabric, map.record(changes[i].slot), std::bit_cast<Line>(halfway[i]));
  }
  ring.fabric.fence();
  for (const auto& [slot, record] : changes)
    post_line(ring.fabric, map.record(slot),
              std::bit_cast<Line>(Copies{sealed(slot, record), sealed(slot, record)}));
  ring.fabric.fence();
}

void SourceTable::write_dropped(const SourceRecords& records, const DroppedOffsets& stored,
                                const DroppedOffsets& wanted) const {
  SourceSlot first = 0, end = map.slots_with_dropped(records.size());
  while (first < end && stored[first] == wanted[first]) ++first;
  while (first < end && stored[end - 1] == wanted[end - 1]) --end;
  if (first == end) return;
  std::vector<StoredOffset> sealed(end - first);
  for (SourceSlot slot = first; slot < end; ++slot) {
    const std::optional<SourceRecord>& record = records[slot];
    if (const std::optional<std::uint64_t>& offset = wanted[slot]; offset && record)
      sealed[end - 1 - slot] = {*offset, seal_of_dropped(slot, *record, *offset)};
  }
  write(map.dropped(end - 1), std::as_bytes(std::span(sealed)));
}

void SourceTable::write_name(SourceSlot slot, std::string_view name) const {
  StoredName stored{};
  std::ranges::copy(name, stored.begin());
  write(map.name(slot), std::as_bytes(std::span(stored)));
}

void SourceTable::write_count(SourceSlot count) const {
  write_line(ring.fabric, map.count(), map.encode_count(count));
}

void SourceTable::write_opening(SourceSlot slot, SourceOpening opening) const {
  write(map.opening(slot), std::as_bytes(std::span(&opening, 1)));
}

void SourceTable::close_all(SourceSlot count) const {
  if (count != 0) write(map.opening(0), std::vector<std::byte>(count * sizeof(SourceOpening)));
}

void SourceTable::remove(SourceSlot slot, Epoch epoch) const {
  write_opening(slot, 0);  // [removal-closes]
  write_records(std::array{Change{slot, {.since = epoch}}});
  write_name(slot, {});
}

void SourceTable::persist() const {
  ring.pool->persist_part({map.count() - kLineBytes, map.dropped(0) + sizeof(StoredOffset)});
}

}  // namespace fablock::detail
