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

CheckedWord count_word(Address line) { return {line, 0, 16, 0}; }

}  // namespace

std::uint32_t source_key(std::string_view name) { return std::max<std::uint32_t>(hash(std::span(name)), 1); }

std::string stand_in_name(SourceSlot slot) { return text(kStandIn, slot); }

SourceMap::SourceMap(const Extent& space)
    : base_(space.address),
      capacity_(std::min((std::max(space.size, kFixedBytes) - kFixedBytes) / kBytesOfASlot, kMaxSources)) {}

Address SourceMap::record(SourceSlot slot) const {
  return ((opening(capacity_) + kLineBytes - 1) / kLineBytes + slot) * kLineBytes;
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
  const Extent whole{map.count(), map.name(map.capacity()) - map.count()};
  post_writes(ring.fabric, whole, std::array{Write{address - whole.address, bytes}});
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

}  // namespace fablock::detail
