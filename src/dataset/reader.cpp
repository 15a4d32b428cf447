// Taking bounds and snapshots with no lock.
#include "column/gaps.hpp"
#include "column/ring_copy.hpp"
#include "column/scan.hpp"
#include "dataset/held_rows.hpp"
#include "dataset/snapshot.hpp"
#include "packed/seek.hpp"
#include "retention/retention.hpp"

namespace fablock {

using namespace detail;
using namespace std::chrono_literals;

namespace {

// A waiter looks again after an eighth of the time that it has waited so far, within these limits.
constexpr Duration kShortestPause = 50us;
constexpr Duration kLongestPause = 5ms;
constexpr int kShareOfTheWait = 8;

// Runs `body(store, heads, bounds)` on what was true at one moment, and again if a writer has spoiled what it
// read.
template <class Body>
auto at_one_moment(const DatasetSource& source, const Store& store, Time deadline, Body&& body) {
  for (;;) {
    const Heads heads = store.read_heads();
    const Bounds bounds = bounds_unlocked(store.log);
    if (store.read_heads().same_rows(heads)) {
      auto result = attempt([&] { return body(store, heads, bounds); });
      // Checksums cover positions, so what passes them is right. Only a gap is recognised without one.
      if (result && !may_have_gaps(bounds.head, bounds.tail)) return *std::move(result);
      if (store.log.read_head() <= bounds.head && store.read_heads().same_rows(heads))
        return *std::move(result);
    }
    source.platform.mark("dataset.look_again", store.log.entry.index);
    if (store.log.pool->costs().network) {
      if (RingCopy copy = RingCopy::of_log(store.log, store.row_heads()); copy.is_of_one_moment()) {
        const Store copied(copy.ring(), *source.owner_of(store.shape));
        const Bounds then = bounds_unlocked(copied.log);
        auto result = attempt([&] { return body(copied, copied.read_heads(), then); });
        if (!result.is(Errc::corrupt) && !may_have_gaps(then.head, then.tail)) return *std::move(result);
      }
    }
    if (source.platform.expired(deadline))
      fail(Errc::timeout, "writers kept overtaking a look at the dataset '", store.name(), "'");
  }
}

struct SeenBounds {
  RowRange rows;
  RowNumber next = 0;  // The number that the next row will get.
};

SeenBounds read_bounds(DatasetSource& source, const Store& store, Time deadline) {
  const auto [rows, cursor] = at_one_moment(
      source, store, deadline, [&](const Store& seen, const Heads& heads, const Bounds& bounds) {
        const Log log = read_log(seen.log, bounds, source.last_bounds.get());
        const Bounds found = may_have_gaps(heads.first_row, log.end)
                                 ? bounds_of_rows(seen, heads, read_log(seen.log, bounds))
                                 : Bounds{heads.first_row, log.end};
        return std::pair(RowRange{found.head, found.tail}, static_cast<const LogCursor&>(log));
      });
  // Otherwise the frames may have been those of a later domain.
  if (store.log.exists()) source.last_bounds.set(cursor);
  return {rows, cursor.end};
}

void choose_columns(SnapshotData& snapshot, const Shape& shape, const Selection& selection) {
  snapshot.stored = snapshot.source->owner_of(shape);
  snapshot.columns.clear();
  snapshot.schema.clear();
  const auto choose = [&](const std::string& name) {
    const std::optional<std::size_t> column = shape.find(name);
    if (!column) fail(Errc::invalid_argument, "the dataset has no column named '", name, "'");
    if (std::ranges::count(snapshot.columns, *column) != 0)
      fail(Errc::invalid_argument, "column '", name, "' is chosen twice");
    snapshot.columns.push_back(*column);
    snapshot.schema.push_back(shape.schema[*column]);
  };
  if (selection.columns) return void(std::ranges::for_each(*selection.columns, choose));
  for (const Field& field : shape.schema) choose(field.name);
}

// As position 0 does for a column, row 0 stands for wherever the dataset began.
RowNumber meant_by(const Store& store, RowNumber row) { return row == 0 ? store.first_number() : row; }

// The row itself if it is stored, or ends a run of stored rows. Otherwise it lies in a gap that a restore
// left, and this is where the rows go on. `place` is what seek() gives for it.
RowNumber out_of_gap(const Store& store, const Log& log, const Place& place, RowNumber row) {
  const auto reaches = [&](const LooseFrame& frame) {
    return frame.first_row <= row && row <= frame.end_row();
  };
  if (place.known || std::ranges::any_of(log.loose, reaches)) return row;
  return first_row_from(store, log, place, row);
}

// A restore's jump ends at a multiple of the grid, so any other gap is of rows that it took out. A reader may
// stand at the start of a jump, or at a multiple, where it was told to go on, though no row may follow it.
void require_not_lost(const Store& store, const Heads& heads, const Log& log, RowNumber row) {
  const Place place = seek(store, log.manifest, heads, row);
  const RowNumber next = first_row_from(store, log, place, row);
  const auto may_stand_there = [&] {
    return row == heads.first_row || out_of_gap(store, log, place, row) == row ||
           (row % kGapGrid == 0 && !is_from_another_copy(store.log.fabric, store.log.layout, row));
  };
  if (next == row || (next % kGapGrid == 0 && may_stand_there())) return;
  fail(Errc::truncated, "row ", row, " of the dataset '", store.name(),
       "' was lost in a restore; its rows go on at ", next);
}

void choose_rows(SnapshotData& snapshot, const Store& store, const Heads& heads, const Bounds& bounds,
                 const Selection& selection) {
  const RowNumber from = selection.from ? meant_by(store, *selection.from) : heads.first_row;
  if (from < heads.first_row) {
    fail(Errc::truncated, "row ", from, " of the dataset '", store.name(),
         from < store.first_number() ? "' is from before it was made" : "' was dropped",
         "; its rows now start at ", heads.first_row);
  }
  LogCursor known = snapshot.source->last_snapshot.get();
  // Telling a restore's gaps apart takes the whole log.
  snapshot.may_have_gaps = from < lowest_row_at(store.log.entry, bounds.tail);
  if (from < known.end || snapshot.may_have_gaps) known = {};
  const Log& log = snapshot.log = read_log(store.log, bounds, known);
  if (from > log.end)
    fail(Errc::out_of_range, "row ", from, " is past the end of the dataset '", store.name(), "', ", log.end);

  // A busy dropper erases the first block before a distant reader can look at it. The scan passes any
  // dropped.
  const bool in_first_blocks = from == heads.first_row && from < log.manifest.next_row;
  const Place place = in_first_blocks ? Place{heads.first_block} : seek(store, log.manifest, heads, from);
  if (selection.from && snapshot.may_have_gaps) require_not_lost(store, heads, log, from);
  RowNumber to = std::clamp(selection.to.value_or(log.end), from, log.end);
  // A later snapshot could not tell a start inside a gap from a lost row.
  if (snapshot.may_have_gaps && from < to && to < log.end)
    to = out_of_gap(store, log, seek(store, log.manifest, heads, to), to);
  if (to == log.end && snapshot.may_have_gaps) to = std::max(from, end_of_rows(store, heads, log));
  snapshot.range = {from, to};
  const Place last =
      seek(store, log.manifest, heads, to > from && to < log.manifest.next_row ? to - 1 : log.end);
  snapshot.blocks = {place.block, to > from ? last.after : 0, last.links};
}

std::shared_ptr<HeldRows> hold_rows(const DatasetSource& source, std::optional<RowNumber> from,
                                    Duration length, Time deadline) {
  if (!source.seated)
    fail(Errc::invalid_argument, "a reader with no seat cannot hold rows: open the dataset through a table");
  if (length < Duration{}) fail(Errc::invalid_argument, "a snapshot cannot be held for less than no time");
  return HeldRows::take(*source.seated, from, length, deadline);
}

}  // namespace

void Snapshot::release() const {
  if (data_->held) data_->held->release();
}

RowNumber detail::first_row_from(DatasetSource& source, RowNumber row, Time deadline) {
  return source.read(deadline, [&](const Store& store) {
    return at_one_moment(source, store, deadline,
                         [&](const Store& seen, const Heads& heads, const Bounds& bounds) {
                           const Log log = read_log(seen.log, bounds);
                           // A busy dropper erases the first block before a distant reader can look at it.
                           if (row < heads.first_row && !may_have_gaps(heads.first_row, log.end))
                             return heads.first_row;
                           const RowNumber kept = std::max(row, heads.first_row);
                           return first_row_from(seen, log, seek(seen, log.manifest, heads, kept), kept);
                         });
  });
}

Result<DatasetReader> DatasetReader::open(const std::string& region, std::string_view name,
                                          const OpenOptions& options) {
  return attempt_call([&] { return DatasetReader(DatasetSource::of(region, name, options)); });
}

const Schema& DatasetReader::schema() const noexcept { return source_->stored()->shape.schema; }

Result<RowRange> DatasetReader::bounds(Deadline deadline) const {
  return source_->maker.call([&] {
    const Time until = deadline.from(source_->platform.now());
    return source_->read(until, [&](const Store& store) { return read_bounds(*source_, store, until).rows; });
  });
}

Result<Snapshot> DatasetReader::snapshot(const Selection& selection, Deadline deadline) const {
  return source_->maker.call([&] {
    const Time until = deadline.from(source_->platform.now());
    const auto snapshot = std::make_shared<SnapshotData>();
    snapshot->source = source_;
    if (selection.hold) snapshot->held = hold_rows(*source_, selection.from, *selection.hold, until);
    source_->read(until, [&](const Store& store) {
      choose_columns(*snapshot, store.shape, selection);
      return at_one_moment(*source_, store, until,
                           [&](const Store& seen, const Heads& heads, const Bounds& bounds) {
                             return choose_rows(*snapshot, seen, heads, bounds, selection), true;
                           });
    });
    source_->last_snapshot.set(snapshot->log);
    if (snapshot->held) snapshot->held->hand_over();
    return Snapshot(snapshot);
  });
}

Result<RowNumber> DatasetReader::row_at(std::chrono::system_clock::time_point time, Deadline deadline) const {
  return source_->maker.call([&] {
    const Time until = deadline.from(source_->platform.now());
    const RowRange rows = bounds(until).value();
    const RowNumber marked = source_->read(
        until, [&](const Store& store) { return committed_by(source_->platform, store.log, time); });
    const RowNumber row = std::clamp(marked, rows.first, rows.end);
    return may_have_gaps(row, rows.end) ? first_row_from(*source_, row, until) : row;
  });
}

Result<RowRange> DatasetReader::wait(RowNumber row, Deadline deadline) const {
  return source_->maker.call([&] {
    Platform& platform = source_->platform;
    const Time start = platform.now();
    const Time until = deadline.from(start);
    for (;;) {
      const std::optional<RowRange> found =
          source_->read(until, [&](const Store& store) -> std::optional<RowRange> {
            row = meant_by(store, row);
            const LogCursor known = source_->last_bounds.get();
            if (known.end <= row && known.next == tail_of(store.log.read_cargo())) return {};
            const auto [rows, next] = read_bounds(*source_, store, until);
            // A row between the two ends was lost.
            return row <= rows.end ? rows : RowRange{rows.first, next};
          });
      if (found && found->end > row) return *found;
      if (platform.expired(until)) fail(Errc::timeout, "the dataset has no row ", row, " yet");
      const Time now = platform.now();
      platform.sleep_until(
          std::min(until, now + std::clamp((now - start) / kShareOfTheWait, kShortestPause, kLongestPause)));
    }
  });
}

}  // namespace fablock
