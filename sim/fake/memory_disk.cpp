#include "sim/fake/memory_disk.hpp"

#include "fabric/lines.hpp"

namespace fablock::detail::server {

void MemoryDisk::read(std::uint64_t offset, std::span<std::byte> into) {
  if (cached_ && cached_->insert(offset).second) ++misses_;
  for_each_part<kSectorBytes>(offset, into,
                              [&](std::uint64_t at, std::size_t skip, std::span<std::byte> part) {
                                const auto found = sectors_.find(at / kSectorBytes);
                                if (found == sectors_.end())
                                  return void(std::memset(part.data(), 0, part.size()));
                                std::memcpy(part.data(), found->second.data() + skip, part.size());
                              });
}

void MemoryDisk::write(std::uint64_t offset, View bytes) {
  const bool torn = fails_now();
  put(offset, bytes, torn);
  if (torn) fail_change();
}

void MemoryDisk::write_through(std::uint64_t offset, View bytes) {
  write(offset, bytes);
  unsynced_.erase(unsynced_.lower_bound(offset / kSectorBytes),
                  unsynced_.lower_bound((offset + bytes.size() + kSectorBytes - 1) / kSectorBytes));
}

void MemoryDisk::discard(std::uint64_t offset, std::uint64_t size) {
  const bool torn = fails_now();
  auto next = sectors_.lower_bound(offset / kSectorBytes);
  while (next != sectors_.end() && next->first < (offset + size) / kSectorBytes) {
    remember(next->first);
    next = torn && chance_() % 2 == 0 ? std::next(next) : sectors_.erase(next);
  }
  if (torn) fail_change();
}

void MemoryDisk::sync() {
  if (fails_now()) {
    for (auto& [number, before] : unsynced_) before.forgotten = true;
    fail_change();
  }
  std::erase_if(unsynced_, [](const auto& item) { return !item.second.forgotten; });
}

std::uint64_t MemoryDisk::next_data(std::uint64_t offset) {
  const auto found = sectors_.lower_bound(offset / kSectorBytes);
  return found == sectors_.end() ? kUnlimited / 2 : std::max(offset, found->first * kSectorBytes);
}

std::uint64_t MemoryDisk::data_bytes(std::uint64_t begin, std::uint64_t end) {
  return kSectorBytes *
         std::distance(sectors_.lower_bound(begin / kSectorBytes), sectors_.lower_bound(end / kSectorBytes));
}

DiskUse MemoryDisk::use() {
  return {.file_units = stored_bytes() / DiskUse::kUnitBytes,
          .free_bytes = capacity_ - std::min(capacity_, stored_bytes())};
}

void MemoryDisk::lose_power() {
  for (const auto& [number, before] : unsynced_) {
    if (chance_() % 2 == 0) continue;
    sectors_.erase(number);
    if (before.sector) sectors_[number] = *before.sector;
  }
  unsynced_.clear();
  repair();
}

void MemoryDisk::fail_after(std::uint64_t changes, Errc code) {
  changes_left_ = changes;
  failure_ = code;
}

bool MemoryDisk::fails_now() {
  ++changes_;
  if (changes_left_ == 0) return true;
  if (changes_left_ != kUnlimited) --changes_left_;
  return false;
}

void MemoryDisk::fail_change() {
  fail(failure_, failure_ == Errc::no_space ? "No space left on device" : "Input/output error");
}

void MemoryDisk::remember(std::uint64_t number) {
  const auto [before, first] = unsynced_.try_emplace(number);
  before->second.forgotten = false;
  if (const auto found = sectors_.find(number); first && found != sectors_.end()) {
    before->second.sector = found->second;
  }
}

void MemoryDisk::put(std::uint64_t offset, View bytes, bool torn) {
  for_each_part<kSectorBytes>(offset, bytes, [&](std::uint64_t at, std::size_t skip, View part) {
    const std::uint64_t number = at / kSectorBytes;
    if (torn && chance_() % 2 == 0) return;
    if (free_bytes() == 0 && !sectors_.contains(number)) fail(Errc::no_space, "No space left on device");
    remember(number);
    std::memcpy(sectors_[number].data() + skip, part.data(), part.size());
  });
}

}  // namespace fablock::detail::server
