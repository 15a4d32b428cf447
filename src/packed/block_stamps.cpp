#include "packed/block_stamps.hpp"

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

using Placed = LastStamps::Placed;

struct StampsCover {
  std::uint64_t checksum = 0;  // Of the stamps that follow.
  std::uint64_t count = 0;

  std::uint64_t lines() const {
    return (sizeof *this + count * sizeof(Placed) + kLineBytes - 1) / kLineBytes;
  }
};

std::uint64_t checksum_of(const Store& store, Position block, std::span<const Placed> stamps) {
  return hash(stamps, store.seed() + block);
}

std::vector<std::byte> encode(const Store& store, Position block, std::span<const Placed> all) {
  const StampsCover cover{checksum_of(store, block, all), all.size()};
  std::vector<std::byte> lines(cover.lines() * kLineBytes);
  std::ranges::copy(std::as_bytes(all), std::ranges::copy(bytes_of(cover), lines.begin()).out);
  return lines;
}

// Empty if it has none, or they are damaged.
std::vector<Placed> stamps_of(const Store& store, const Block& block) {
  if (!block.stamped) return {};
  const Position at = end_of_chunks(store.shape, block);
  const auto read = [&](std::size_t offset, std::span<std::byte> bytes) {
    store.request(at * kLineBytes + offset, bytes.size());
    store.log.fabric.fence();
    store.load(at * kLineBytes + offset, bytes);
  };
  StampsCover cover;
  read(0, std::as_writable_bytes(std::span(&cover, 1)));
  if (cover.count == 0 || cover.count > kMaxSources || at + cover.lines() > block.end()) return {};
  std::vector<Placed> all(cover.count);
  read(sizeof cover, std::as_writable_bytes(std::span(all)));
  if (cover.checksum != checksum_of(store, block.position, all)) all.clear();
  return all;
}

}  // namespace

std::vector<std::byte> encode_stamps(const Store& store, Position block, const LastStamps& stamps) {
  std::vector<Placed> all;
  for (const auto& [slot, stamp] : stamps.all()) all.push_back(stamp);
  if (all.empty()) return {};
  std::ranges::sort(all, {}, &Placed::at);
  return encode(store, block, all);
}

bool read_stamps(const Store& store, const Block& block, LastStamps& into) {
  const std::vector<Placed> all = stamps_of(store, block);
  for (const Placed& stamp : all) into.note(stamp.at, stamp);
  return !block.stamped || !all.empty();
}

void withdraw_stamps(const Store& store, const Block& block, const Bounds& positions) {
  std::vector<Placed> all = stamps_of(store, block);
  bool changed = false;
  for (Placed& stamp : all) {
    if (positions.head <= stamp.at && stamp.at < positions.tail)
      changed |= std::exchange(stamp.offset, 0) != 0;
  }
  if (changed) store.post(end_of_chunks(store.shape, block), encode(store, block.position, all));
  store.log.fabric.fence();
}

}  // namespace fablock::detail
