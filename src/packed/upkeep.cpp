#include "packed/upkeep.hpp"

#include <numeric>

#include "column/ring_copy.hpp"
#include "column/scan.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kLinesPerCopy = 4096;

bool has_schema(const Ring& log) { return tail_of(log.read_cargo()) != log.entry.origin; }

// Empty if a writer has spoiled what it read. `seen` is the log itself, or a copy of it.
std::optional<Log> try_to_read(const Ring& seen, const Ring& log, const LogCursor& known) {
  const Bounds bounds = bounds_unlocked(seen);
  Result<Log> read = attempt([&] { return read_log(seen, bounds, known); });
  if (!read && log.read_head() > bounds.head) return std::nullopt;
  return *std::move(read);
}

}  // namespace

Log read_live_log(const Ring& log, const LogCursor& known, bool busy) {
  const bool is_distant = log.pool != nullptr && log.pool->costs().network;
  for (;; busy = true) {
    std::optional<Log> read = busy && is_distant ? try_to_read(RingCopy::of_log(log).ring(), log, known)
                                                 : try_to_read(log, log, known);
    if (read) return *std::move(read);
  }
}

RowNumber end_of_numbers(const Ring& log, const Bounds& bounds) {
  return bounds.tail == log.entry.origin ? 0 : read_log(log, bounds).end;
}

void verify_block(const Store& store, const Block& block) {
  std::vector<std::size_t> all(block.chunks.size());
  std::iota(all.begin(), all.end(), 0);
  std::vector<Array> columns = arrays_for(store.shape.types);
  read_chunks(store, {&block, 1}, all, columns);
}

DatasetTotals verify_dataset(const Ring& ring) {
  if (!has_schema(ring)) return {};
  const std::shared_ptr<const StoredShape> stored = StoredShape::read(ring);
  const Store store(ring, *stored);
  if (!store.has_both_copies_of_shape())
    fail(Errc::corrupt, "one copy of the schema of the dataset '", store.name(), "' is damaged");
  const Heads heads = store.read_heads();
  const Log log = read_live_log(ring);
  if (store.read_heads().shape_tag != stored->tag()) return verify_dataset(ring);
  const Position tail = log.manifest.tail;
  if (heads.first_row > log.end || heads.first_block > tail || heads.erased > heads.first_block ||
      store.read_heads().written < tail)
    fail(Errc::corrupt, "the heads of the dataset '", store.name(), "' do not match its log");

  DatasetTotals totals{.bytes = log.frames.bytes.size()};
  const auto count = [&](RowNumber first, RowNumber end) {
    totals.rows += std::max(end, heads.first_row) - std::max(first, heads.first_row);
  };
  for (const LooseFrame& frame : log.loose) count(frame.first_row, frame.end_row());
  for (Position at = heads.first_block; at < tail;) {
    const Result<> verified = attempt([&] {
      const Block block = read_block(store, at);
      if (block.commit > *log.manifest_at || block.end_row() > log.manifest.next_row)
        fail(Errc::corrupt, "the blocks of the dataset '", store.name(), "' do not match its log");
      verify_block(store, block);
      count(block.first_row, block.end_row());
      totals.bytes += block.lines * kLineBytes;
      at = block.end();
    });
    // A drop may have overtaken it.
    const Position first = verified.is(Errc::corrupt) ? store.read_heads().first_block : 0;
    if (first <= at) verified.value();
    at = std::max(at, first);
  }
  return totals;
}

bool stays_beside_log(const Ring& from, const Ring& to) {
  if (from.capacity() != to.capacity() || !has_schema(from)) return from.capacity() == to.capacity();
  const std::shared_ptr<const StoredShape> stored = StoredShape::read(from);
  const Store source(from, *stored);
  const Heads heads = source.read_heads();
  return source.ranges(heads.erased, heads.written) == Store(to, *stored).ranges(heads.erased, heads.written);
}

void copy_beside_log(const Ring& from, const Ring& to) {
  if (!has_schema(from)) return;
  const std::shared_ptr<const StoredShape> stored = StoredShape::read(from);
  const Store source(from, *stored);
  const Store target(to, *stored);
  const Heads heads = source.read_heads();
  target.write_shape();
  target.write_heads(heads);
  std::vector<std::byte> lines;
  for (Position at = heads.first_block; at < heads.written; at += kLinesPerCopy) {
    lines.resize(std::min(kLinesPerCopy, heads.written - at) * kLineBytes);
    source.request(at * kLineBytes, lines.size());
    from.fabric.fence();
    source.load(at * kLineBytes, lines);
    target.post(at, lines);
  }
  to.fabric.complete();
}

}  // namespace fablock::detail
