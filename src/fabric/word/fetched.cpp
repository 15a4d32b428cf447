#include "fabric/word/fetched.hpp"

#include <algorithm>

namespace fablock::detail::word {
namespace {

constexpr std::size_t kBlockBytes = 64 * kWordBytes;
constexpr std::size_t kFirstPieces = 16;
// Recent runs are always kept. Older ones are kept only for words that nobody has loaded yet, within limits.
constexpr std::size_t kRecentRuns = 16, kMostRuns = 256;
// With more pieces than this, only two runs count as recent, so that the table stays in the processor's
// cache.
constexpr std::size_t kFewPieces = 256;
constexpr std::size_t kMostBytes = 16 << 20;

Address block_of(Address address) { return address - address % kBlockBytes; }

// The words of the block that any of these bytes lie in. There must be some.
std::uint64_t words_of(Address block, Address begin, Address end) {
  const std::size_t first = (std::max(begin, block) - block) / kWordBytes;
  const std::size_t last = (std::min(end, block + kBlockBytes) - 1 - block) / kWordBytes;
  return ~std::uint64_t{0} << first & ~std::uint64_t{0} >> (63 - last);
}

}  // namespace

void Fetched::remember(Address address, std::size_t size, const RequestTicket& run, std::size_t offset) {
  Run& kept = keep(run);
  const Address end = address + size;
  for (Address block = block_of(address); block < end; block += kBlockBytes) {
    const Mask words = words_of(block, address, end);
    const Mask lines = words_of(block, address - address % kLineBytes, ((end - 1) | (kLineBytes - 1)) + 1);
    cut(block,
        [&](const Piece& old) { return old.run == run.get() && old.fences == fences_ ? words : lines; });
    push({block, words, words, run.get(), offset + block - address, fences_, 0});
  }
  kept.last_piece = end_ - 1;
  kept.bytes += size;
  bytes_ += size;
}

void Fetched::forget(Address address, std::uint64_t size) {
  const Address end = address + size;
  if (size / kBlockBytes < end_ - first_) {
    for (Address block = block_of(address); block < end; block += kBlockBytes) {
      cut(block, [&](const Piece&) { return words_of(block, address, end); });
    }
    return;
  }
  for (Serial serial = first_; serial < end_; ++serial) {
    Piece& old = piece(serial);
    if (old.block < end && address < old.block + kBlockBytes) old.words &= ~words_of(old.block, address, end);
  }
}

std::optional<Fetched::Place> Fetched::take(Address address, std::size_t size) {
  if (first_ == end_) return std::nullopt;
  const Address block = block_of(address);
  const std::size_t within = address - block;
  for (Serial serial = newest_of(block); serial >= first_; serial = piece(serial).older) {
    Piece& found = piece(serial);
    const std::size_t words = found.block == block ? std::countr_one(found.words >> within / kWordBytes) : 0;
    if (words == 0) continue;
    size = std::min(size, words * kWordBytes - within % kWordBytes);
    found.unloaded &= ~words_of(block, address, address + size);
    return Place{found.run, found.origin + within, size};
  }
  return std::nullopt;
}

Fetched::Serial& Fetched::newest_of(Address block) {
  return newest_[block / kBlockBytes * 0x9E3779B97F4A7C15 >> (std::countl_zero(newest_.size()) + 1)];
}

template <class Cut>
void Fetched::cut(Address block, Cut words_to_cut) {
  if (first_ == end_) return;
  for (Serial* link = &newest_of(block); *link >= first_;) {
    Piece& old = piece(*link);
    if (old.block == block) old.words &= ~words_to_cut(old);
    if (old.words == 0) {
      *link = old.older;
    } else {
      link = &old.older;
    }
  }
}

void Fetched::push(const Piece& fresh) {
  const auto place = [this](Serial serial, const Piece& placed) {
    piece(serial) = placed;
    piece(serial).older = std::exchange(newest_of(placed.block), serial);
  };
  if (end_ - first_ == pieces_.size()) {
    const std::vector<Piece> old =
        std::exchange(pieces_, std::vector<Piece>(std::max(kFirstPieces, 2 * pieces_.size())));
    newest_.assign(4 * pieces_.size(), 0);
    for (Serial serial = first_; serial < end_; ++serial) place(serial, old[serial & (old.size() - 1)]);
  }
  place(end_++, fresh);
}

Fetched::Run& Fetched::keep(const RequestTicket& run) {
  // A stripe's newest run may be far back, but then it is no harm to keep it twice.
  const auto recent =
      runs_.rbegin() + static_cast<std::ptrdiff_t>(std::min<std::size_t>(runs_.size(), kMaxStripes));
  const auto found =
      std::find_if(runs_.rbegin(), recent, [&](const Run& kept) { return kept.ticket == run; });
  if (found != recent) return *found;
  while (!runs_.empty() && evict_oldest_run()) continue;
  return runs_.emplace_back(Run{run, 0, 0});
}

// The pieces go in the order in which they came, so some of later runs may go with it.
bool Fetched::evict_oldest_run() {
  const Run& oldest = runs_.front();
  const bool over = runs_.size() >= kMostRuns || bytes_ > kMostBytes;
  if (!over && runs_.size() < (end_ - first_ > kFewPieces ? 2 : kRecentRuns)) {
    while (first_ < end_ && piece(first_).words == 0) ++first_;
    if (first_ <= oldest.last_piece) return false;
  }
  for (; first_ <= oldest.last_piece; ++first_) {
    if (!over && (piece(first_).words & piece(first_).unloaded) != 0) return false;
  }
  bytes_ -= oldest.bytes;
  runs_.erase(runs_.begin());
  return true;
}

}  // namespace fablock::detail::word
