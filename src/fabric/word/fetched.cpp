#include "fabric/word/fetched.hpp"

#include <algorithm>

namespace fablock::detail::word {
namespace {

// Few enough lines to search one by one, and enough that neighbours share a look-up's cache misses.
constexpr std::size_t kBlockBytes = 2048;
// In bytes fetched since. A batch is requested whole and loaded afterwards, so what has not been loaded yet
// must last much longer.
constexpr std::uint64_t kKeepLoaded = 512 << 10;
constexpr std::uint64_t kKeepUnloaded = 32 << 20;

static_assert(kMaxRunBytes <= 1 << 16, "an offset in an answer has 16 bits");

std::uint16_t narrow(std::size_t offset) { return static_cast<std::uint16_t>(offset); }

// Calls `visit(the block's address, begin, end)` for the range's part of each block.
template <class Visit>
void for_each_block(Address address, std::size_t size, const Visit& visit) {
  for (const Address end = address + size; address < end;) {
    const Address block = address / kBlockBytes * kBlockBytes;
    visit(block, address - block, std::min(end - block, kBlockBytes));
    address = block + kBlockBytes;
  }
}

}  // namespace

void Fetched::remember(Address address, std::size_t size, const Place& place) {
  traffic_ += size;
  for_each_block(address, size, [&](Address start, std::size_t begin, std::size_t end) {
    Block& block = blocks_[start];
    cut(block, begin, end);
    const std::size_t offset = place.offset + (start + begin - address);
    block.push_back({place.run, traffic_, narrow(offset), narrow(begin), narrow(end), false});
  });
  if (traffic_ >= next_eviction_) evict();
}

void Fetched::forget(Address address, std::size_t size) {
  if (size / kBlockBytes <= blocks_.size()) {
    return for_each_block(address, size, [this](Address start, std::size_t begin, std::size_t end) {
      if (const auto found = blocks_.find(start); found != blocks_.end()) cut(found->second, begin, end);
    });
  }
  // The range may be terabytes.
  for (auto& [start, block] : blocks_) {
    const auto within = [start = start](Address at) {
      return std::clamp(at, start, start + kBlockBytes) - start;
    };
    cut(block, within(address), within(address + size));
  }
}

std::optional<Fetched::Piece> Fetched::find(Address address) {
  const std::size_t at = address % kBlockBytes;
  const auto found = blocks_.find(address - at);
  if (found == blocks_.end()) return std::nullopt;
  for (Entry& entry : found->second) {
    if (at < entry.begin || at >= entry.end) continue;
    entry.loaded = true;
    return Piece{{entry.run, entry.offset + at - entry.begin}, entry.end - at};
  }
  return std::nullopt;
}

void Fetched::cut(Block& block, std::size_t begin, std::size_t end) {
  for (std::size_t index = block.size(); index-- > 0;) {
    if (block[index].end <= begin || block[index].begin >= end) continue;
    if (block[index].end > end) {
      Entry after = block[index];
      after.offset += end - after.begin;
      after.begin = narrow(end);
      block.push_back(std::move(after));
    }
    if (block[index].begin < begin) {
      block[index].end = narrow(begin);
    } else {
      std::swap(block[index], block.back());
      block.pop_back();
    }
  }
}

// It visits everything, so the more is kept, the more seldom it runs.
void Fetched::evict() {
  std::uint64_t kept = 0;
  for (auto next = blocks_.begin(); next != blocks_.end();) {
    Block& block = next->second;
    std::erase_if(block, [this](const Entry& entry) {
      return traffic_ - entry.born > (entry.loaded ? kKeepLoaded : kKeepUnloaded);
    });
    kept += block.size() * kLineBytes;
    next = block.empty() ? blocks_.erase(next) : std::next(next);
  }
  next_eviction_ = traffic_ + std::max(kKeepLoaded, kept / 2);
}

}  // namespace fablock::detail::word
