#include "server/core/checkpoint.hpp"

#include <algorithm>
#include <map>

#include "platform/hash.hpp"

namespace fablock::detail::server {
namespace {

using Item = PageChanges::Item;

// The log shares the disk, and a commit waits behind whatever a sync has queued there.
constexpr std::size_t kBytesBetweenSyncs = 2 << 20;
constexpr std::size_t kMaxWriteBytes = 256 << 10;

View bytes_of(const Page& page) { return std::as_bytes(std::span(page)); }

// Joins neighbouring writes, and syncs as it goes.
class Writer {
 public:
  explicit Writer(Disk& disk) : disk_(disk) {}

  void write(std::uint64_t offset, View bytes) {
    if (offset != offset_ + pending_.size() || pending_.size() >= kMaxWriteBytes) {
      unsynced_ >= kBytesBetweenSyncs ? sync() : write_pending();
      offset_ = offset;
    }
    word::put_bytes(pending_, bytes);
    unsynced_ += bytes.size();
  }

  void sync() {
    write_pending();
    disk_.sync();
    unsynced_ = 0;
  }

 private:
  void write_pending() {
    if (!pending_.empty()) disk_.write(offset_, pending_);
    pending_.clear();
  }

  Disk& disk_;
  std::uint64_t offset_ = 0;
  Bytes pending_;
  std::size_t unsynced_ = 0;
};

// Children come before their parents, and neighbours together.
std::vector<Item*> in_order(std::vector<Item>& items) {
  std::vector<Item*> order;
  order.reserve(items.size());
  for (Item& item : items) order.push_back(&item);
  std::ranges::sort(order, {}, [](const Item* item) { return std::pair(item->level, item->number); });
  return order;
}

// Gives every item its sum, and returns the root's.
Sum write_directories(Writer& writer, const Area& area, const std::vector<Item*>& order, Sum root) {
  std::map<std::pair<unsigned, std::uint64_t>, Page> directories{{{area.depth() + 1, 0}, Page{root}}};
  for (const Item* item : order) {
    if (item->level > 0) directories[{item->level, item->number}] = *item->page;
  }
  for (Item* item : order) {
    Sum& in_parent = directories.at({item->level + 1, item->number / kFanOut})[item->number % kFanOut];
    const Page& page = item->level > 0 ? directories.at({item->level, item->number}) : *item->page;
    item->sum = sum_of(page, area, item->level, item->number);
    if (item->level > 0 && is_zero(bytes_of(page))) {
      item->sum = kHole;
    } else if (item->level > 0) {
      const unsigned place = ~in_parent & 1;
      writer.write(area.directory_at(item->level, item->number, place), bytes_of(page));
      item->sum |= place;
    }
    in_parent = item->sum;
  }
  return directories.rbegin()->second[0];
}

}  // namespace

void Checkpoint::write(Disk& disk, const Area& area, TwinRecord& ledger) {
  Writer writer(disk);
  const std::vector<Item*> order = in_order(changes.items);
  midway.root = after.root = write_directories(writer, area, order, changes.root);
  midway.state_sum = after.state_sum = hash(std::span(state), area.seed());
  midway.state_bytes = after.state_bytes = static_cast<std::uint32_t>(state.size());
  for (const std::uint64_t copy : {0, 1})
    writer.write(area.state_at(after.state_place) + copy * kMaxStateBytes, state);
  writer.sync();

  ledger.save(word::message(midway));

  disk.discard(area.state_at(after.state_place ^ 1), Area::kStatePlaceBytes);
  for (const auto [first, end] : changes.holes) disk.discard(area.page_at(first), (end - first) * kPageBytes);
  for (const Item* item : order) {
    if (item->level == 0) writer.write(area.page_at(item->number), bytes_of(*item->page));
    if (item->sum == kHole) disk.discard(area.directory_at(item->level, item->number, 0), 2 * kPageBytes);
  }
  writer.sync();

  ledger.save(word::message(after));
}

std::optional<Bytes> read_state(Disk& disk, const Area& area, const Ledger& ledger) {
  Bytes state(ledger.state_bytes);
  for (const std::uint64_t copy : {0, 1}) {
    if (!attempt([&] { disk.read(area.state_at(ledger.state_place) + copy * kMaxStateBytes, state); }))
      continue;
    if (hash(std::span(state), area.seed()) == ledger.state_sum) return state;
  }
  return std::nullopt;
}

}  // namespace fablock::detail::server
