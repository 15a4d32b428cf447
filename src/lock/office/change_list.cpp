#include "lock/office/change_list.hpp"

#include "platform/hash.hpp"
#include "platform/varint.hpp"

namespace fablock::detail {
namespace {

struct EntryHeader {
  std::uint32_t checksum;  // Of all that follows it, and the position.
  std::uint32_t size;      // Of the varints, without the zeros that fill the last word.
};

constexpr std::size_t kMostBytesOfAColumn = 5 + 10;

std::size_t entry_bytes(std::size_t size) {
  return (sizeof(EntryHeader) + size + sizeof(std::uint64_t) - 1) & ~(sizeof(std::uint64_t) - 1);
}

bool has_news(const OfficeMap& map) { return map.padded(1) < kLineBytes; }

Address end_of_list(const OfficeMap& map) { return NewsLines(map.layout(), map.stripe()).end_of_list(); }

}  // namespace

ChangeList::ChangeList(const OfficeMap& map)
    : journal_(map.journal()),
      bytes_(std::bit_floor(map.journal_bytes() / 2)),
      start_(journal_ + map.journal_bytes() - bytes_),
      salt_(map.salt()) {}

ReadSlot ChangeList::add_read(AccessBatch& batch, std::uint64_t at, std::size_t size) const {
  ReadSlot all = batch.read(start_ + at % bytes_, std::min<std::size_t>(size, bytes_ - at % bytes_));
  all.size += batch.read(start_, size - all.size).size;
  return all;
}

void ChangeList::add_write(AccessBatch& batch, std::uint64_t at, std::span<const std::byte> entry) const {
  const std::size_t before_the_end = std::min<std::size_t>(entry.size(), bytes_ - at % bytes_);
  batch.write(start_ + at % bytes_, entry.first(before_the_end));
  batch.write(start_, entry.subspan(before_the_end));
}

std::uint32_t ChangeList::checksum_of(std::uint64_t at, std::span<const std::byte> entry) const {
  return static_cast<std::uint32_t>(hash(entry.subspan(sizeof EntryHeader::checksum), salt_ + at));
}

void ChangeList::encode(std::uint64_t at, std::span<const NewFrames> growths,
                        std::vector<std::byte>& entry) const {
  entry.assign(entry_bytes(growths.size() * kMostBytesOfAColumn), std::byte{0});
  VarintWriter out{entry.data() + sizeof(EntryHeader)};
  for (const auto& [place, units] : growths) {
    out.put(place);
    out.put(units);
  }
  EntryHeader header{0, static_cast<std::uint32_t>(out.next - entry.data() - sizeof header)};
  entry.resize(entry_bytes(header.size));
  std::memcpy(entry.data(), &header, sizeof header);
  header.checksum = checksum_of(at, entry);
  std::memcpy(entry.data(), &header, sizeof header);
}

std::size_t ChangeList::claimed_bytes(std::span<const std::byte> start) {
  return entry_bytes(start.size() < sizeof(EntryHeader) ? 0 : load_plain<EntryHeader>(start).size);
}

bool ChangeList::decode(std::uint64_t at, std::span<const std::byte> entry,
                        std::vector<NewFrames>& growths) const {
  const auto header = load_plain<EntryHeader>(entry);
  if (entry.size() != entry_bytes(header.size) || header.checksum != checksum_of(at, entry)) return false;
  VarintReader in{entry.subspan(sizeof header, header.size)};
  while (in.sound && !in.rest.empty()) growths.push_back({static_cast<std::uint32_t>(in.take()), in.take()});
  return in.sound;
}

void add_jump_of_changes(AccessBatch& batch, const OfficeMap& map, const PassJournal& journal) {
  if (!has_news(map) || journal.tails.empty()) return;
  batch.write(end_of_list(map), plain_bytes(hash(std::span(journal.seals))));
  batch.fence();
}

ChangeWriter::ChangeWriter(Fabric& fabric, const OfficeMap& map)
    : map_(map), list_(map), is_kept_(has_news(map)) {
  if (is_kept_) stored_end_ = fabric.read_later(end_of_list(map));
}

void ChangeWriter::begin() {
  if (is_kept_) end_ = next_end_ = ChangeList::position_in(std::exchange(stored_end_, nullptr)()[0]);
}

void ChangeWriter::write_entry(AccessBatch& batch, const PassJournal& journal) {
  next_end_ = end_;
  if (growths_.empty()) return;
  list_.encode(end_, growths_, entry_);
  growths_.clear();
  const bool fits = entry_.size() <= list_.bytes() &&
                    list_.is_clear_of(PassJournal::bytes_for(journal.tails.size(), journal.seals.size()));
  if (fits) list_.add_write(batch, end_, entry_);
  next_end_ += fits ? entry_.size() : 2 * std::uint64_t{list_.bytes()};
}

void ChangeWriter::write_end(AccessBatch& batch) {
  if (std::exchange(end_, next_end_) == next_end_) return;
  batch.fence();
  batch.write(end_of_list(map_), plain_bytes(end_));
}

}  // namespace fablock::detail
