#include "steward/served_datasets.hpp"

#include "packed/drops.hpp"
#include "platform/memory.hpp"
#include "steward/served_columns.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kMostSurveys = 64;
constexpr std::chrono::seconds kLongestSurvey{2};
// A copy of a log is kept for so long after it was last needed. A log has 1 MiB at most.
constexpr std::chrono::seconds kTimeToKeepAnImage{1};
constexpr std::size_t kMostIdleImages = 128;
// Passes go on between so many.
constexpr std::size_t kMostTidiedAtOnce = 8;

// Where a log that may end at `limit` is due to be packed.
Position place_to_pack(const ServedColumn& column) {
  const Position end = column.limit + kManifestLines;
  return end - std::min(end, column.capacity - lines_before_packing(column.capacity));
}

}  // namespace

// It stands for one hold of the dataset.
struct ServedDataset {
  bool is_current() const { return served.dataset.get() == this; }
  Position tail() const { return served.held->tail(); }

  ServedColumn& served;
  const DomainEntry entry;
  HeadLine head_line;  // As the batches so far leave it.
  std::shared_ptr<const StoredShape> stored{};

  // It has the whole log while `found` is set, and only the newest frames during a first survey.
  std::optional<LogImage> image{};
  std::optional<Surveyed> found{};
  Time needed_at{};

  bool is_due = false, has_survey = false, is_listed = false;
  bool needs_survey = false;
  bool needs_room_in_log = false, needs_room_in_ring = false;
  RowNumber expired = 0;
  std::uint64_t parcel = 0, lines_in_parcel = 0;
};

ServedDatasets::ServedDatasets(Term& term) : TermStream(term), surveys_(platform_, kMostSurveys) {}

void ServedDatasets::move_in(ServedColumn& column, const DomainEntry& entry,
                             const std::optional<HeadLine>& line) {
  column.limit -= std::min<Position>(column.limit, kManifestLines);
  const HeldColumn& held = *column.held;
  const bool is_plain = line && held.tail() > line->head && held.tail() <= column.limit &&
                        held.tail() - line->head <= column.capacity &&
                        held.tail() + 2 * column.capacity < kMaxPosition;
  if (is_plain && pool_.costs().network) {
    column.dataset = std::make_shared<ServedDataset>(ServedDataset{column, entry, *line});
  } else {
    column.pack_at = place_to_pack(column);
  }
}

void ServedDatasets::move_out(ServedColumn& column) {
  const Shared dataset = std::exchange(column.dataset, nullptr);
  if (dataset && dataset->has_survey) surveys_.await_those_of(dataset);
}

void ServedDatasets::give_up(ServedDataset& dataset) {
  dataset.served.pack_at = place_to_pack(dataset.served);
  dataset.served.dataset.reset();
}

bool ServedDatasets::awaits_room(const ServedColumn& column, Position end, std::uint64_t lines) {
  ServedDataset& dataset = *column.dataset;
  if (std::exchange(dataset.parcel, parcel_) != parcel_) dataset.lines_in_parcel = 0;
  dataset.lines_in_parcel += lines;
  if (end + dataset.lines_in_parcel <= column.limit || copying_) return false;
  if (end == dataset.head_line.head + kManifestLines) return false;  // The log is as empty as it can be.
  dataset.needs_room_in_log = true;
  make_due(column.dataset);
  return true;
}

void ServedDatasets::note_frames(const ServedColumn& column, Position at, Bytes frames) {
  if (column.dataset->image) column.dataset->image->put(at, frames);
  if (at + frames.size() / kLineBytes > place_to_pack(column)) make_due(column.dataset);
}

void ServedDatasets::note_expiry(const ServedColumn& column, RowNumber expired) {
  ServedDataset& dataset = *column.dataset;
  if (expired <= dataset.expired || column.state != ServedColumn::State::ready) return;
  dataset.expired = expired;
  dataset.needs_survey = true;
  make_due(column.dataset);
}

void ServedDatasets::make_due(const Shared& dataset) {
  if (!dataset->has_survey && !std::exchange(dataset->is_due, true)) due_.push_back(dataset);
}

bool ServedDatasets::advance(Time now, bool copying) {
  copying_ = copying;
  bool moved = surveys_.collect([&](Survey& survey) { see_survey(survey, now); });
  for (std::size_t tidied = 0, left = due_.size(); !copying && left != 0 && tidied < kMostTidiedAtOnce;
       --left) {
    const Shared dataset = due_.front();
    due_.pop_front();
    dataset->is_due = false;
    if (!dataset->is_current()) continue;
    if (dataset->found && !dataset->needs_survey) {
      tidy(dataset, now);
      ++tidied;
    } else if (!surveys_.is_full()) {
      start_survey(dataset);
    } else {
      make_due(dataset);
      continue;
    }
    moved = true;
  }
  forget_idle_images(now);
  return moved;
}

// The survey begins with a batch, so that it sees all that the passes have written.
void ServedDatasets::start_survey(const Shared& dataset) {
  const Layout& layout = map_.layout();
  const DomainEntry& entry = dataset->entry;
  const Bounds bounds{dataset->head_line.head, dataset->tail()};
  const bool has_frames = dataset->found.has_value();
  Survey survey{
      dataset,
      SurveyOrders{bounds,
                   dataset->head_line.has_annex ? annex_in(layout, map_.space(), entry.index) : Annex{},
                   dataset->stored, dataset->expired, dataset->needs_room_in_ring},
      LogImage(layout, entry, bounds.head), AccessBatch(pool_.spec(), map_.stripe())};
  if (has_frames) {
    survey.image.put(bounds.head, dataset->image->frames());
  } else {
    dataset->image.emplace(layout, entry, bounds.tail);
  }
  const Ring ring{fabric_, layout, entry, &pool_};
  const ReadSlot read =
      ring.add_read(survey.batch, bounds.head, (has_frames ? 1 : bounds.tail - bounds.head) * kLineBytes);
  const auto work = [this, ring, read, has_frames, ticket = stream_->post(survey.batch)](Survey& survey) {
    std::ignore = attempt_in_memory([&] {
      const Time deadline = platform_.now() + kLongestSurvey;
      if (ticket.wait({.deadline = deadline}) != WaitEnd::done) return;
      if (!has_frames) survey.image.put(survey.orders.bounds.head, survey.batch.result(read));
      const ScopedDeadline bounded(fabric_, deadline);
      survey.found = survey_dataset(ring, survey.image.ring(), survey.orders);
    });
  };
  dataset->needs_survey = dataset->needs_room_in_ring = false;
  dataset->has_survey = surveys_.start(std::move(survey), work);
  if (!dataset->has_survey) give_up(*dataset);
}

void ServedDatasets::see_survey(Survey& survey, Time now) {
  ServedDataset& dataset = *survey.column;
  dataset.has_survey = false;
  if (!survey.found || (survey.orders.needs_room && !survey.found->made_room)) return give_up(dataset);
  if (survey.found->made_room) platform_.mark("steward.dropped", dataset.entry.index);
  if (!dataset.found) dataset.image->put_in_front(survey.image);
  dataset.found = std::move(survey.found);
  dataset.stored = dataset.found->stored;
  dataset.needed_at = now;
  if (!std::exchange(dataset.is_listed, true))
    with_images_.emplace_back(now + kTimeToKeepAnImage, survey.column);
  // A later word of the timekeeper must not put off the packing.
  const bool needs_another = std::exchange(dataset.needs_survey, false);
  if (!copying_) tidy(survey.column, now);
  dataset.needs_survey |= needs_another;
  if (copying_ || needs_another) make_due(survey.column);
}

void ServedDatasets::tidy(const Shared& dataset, Time now) {
  Surveyed& found = dataset->found.value();
  dataset->needed_at = now;
  batch_.clear();
  const bool is_filling = dataset->tail() > place_to_pack(dataset->served);
  const bool wants_room = std::exchange(dataset->needs_room_in_log, false);
  if ((is_filling || wants_room || found.has_dropped_loose_rows) &&
      dataset->tail() > found.manifest_at + kManifestLines) {
    const Result<> packed = attempt([&] { pack(*dataset); });
    if (packed.is(Errc::revoked)) packed.value();
    if (!packed) batch_.clear();
    dataset->needs_room_in_ring = packed.is(Errc::column_full) && found.kept_lines != kNoLimit;
    if (!packed && !dataset->needs_room_in_ring) return give_up(*dataset);
    dataset->needs_survey |= !packed;
    dataset->needs_room_in_log = wants_room && !packed;
  }
  move_log_head(*dataset);
  clear_dropped_rows(*dataset);
  if (!batch_.empty()) std::ignore = stream_->post(batch_);
  if (dataset->needs_survey) make_due(dataset);
}

// These are the steps of Packer::pack(). If it fails, it has changed nothing but the batch.
void ServedDatasets::pack(ServedDataset& dataset) {
  Surveyed& found = dataset.found.value();
  LogImage& image = dataset.image.value();
  const Store store(image.ring_that_writes(batch_), *found.stored);
  HeldColumn& held = *dataset.served.held;
  const Position at = held.tail();
  const Log log = read_log(store.log, {dataset.head_line.head, at});
  const bool has_new_stamps = !log.every_stamp.empty() && log.every_stamp.back().at >= found.offsets_kept_to;
  if (has_new_stamps && !has_rows_to_pack(log, found.heads)) {
    dataset.needs_survey = true;
    return;
  }
  Heads heads = found.heads;
  BlockWriter writer(store, heads, log.manifest, at, [&](Position end) {
    heads.written = end;
    store.write_heads(heads);
  });
  writer.add(log);
  std::vector<std::byte> frame(kManifestLines * kLineBytes);
  encode_frame(home_of(map_.layout(), dataset.entry), at, {.epoch = held.epoch()},
               encode_manifest(writer.manifest()), frame);
  batch_.fence();
  store.log.store(at, frame);
  if (stream_->reserve(batch_, {.deadline = platform_.now() + kLongestSurvey}) != WaitEnd::done)
    fail(Errc::timeout, "the server did not say whether it has room for the blocks");

  platform_.mark("steward.packed", dataset.entry.index);
  batch_.fence();
  held.write_record(batch_, map_, at + kManifestLines, held.dirty());
  batch_.fence();
  image.put(at, frame);
  found.heads = heads;
  found.manifest_at = at;
  found.log_has_lapped &= !std::exchange(found.has_dropped_loose_rows, false);
  if (!has_new_stamps) found.offsets_kept_to = at;
  dataset.needs_survey = has_new_stamps || heads.written - heads.first_block > found.kept_lines;
}

void ServedDatasets::move_log_head(ServedDataset& dataset) {
  const Surveyed& found = dataset.found.value();
  HeadLine& line = dataset.head_line;
  if (found.manifest_at <= line.head) return;
  if (found.offsets_kept_to < found.manifest_at) return;  // [steward-log-head-waits]
  if (!std::exchange(line.erasing, true)) write_head_line(dataset);
  line.head = found.manifest_at;
  write_head_line(dataset);
  dataset.image.value().forget_before(line.head);
  dataset.served.limit = line.head + dataset.served.capacity - kManifestLines;
}

// Packed rows stay in the log until its next lap overwrites them.
void ServedDatasets::clear_dropped_rows(ServedDataset& dataset) {
  Surveyed& found = dataset.found.value();
  const Store store(dataset.image.value().ring_that_writes(batch_), *found.stored);
  HeadLine& line = dataset.head_line;
  if (!is_uncleared(store.log, found.heads) || found.has_dropped_loose_rows || line.head != found.manifest_at)
    return;
  if (!found.log_has_lapped && std::exchange(line.erasing, false)) {
    const Position lap_ago =
        dataset.tail() - std::min(dataset.tail() - dataset.entry.origin, store.log.capacity());
    for (const auto [begin, end] : store.log.ranges(lap_ago, line.head))
      batch_.discard(begin, end - begin);  // [steward-clears-log]
    batch_.fence();
    write_head_line(dataset);
  }
  found.heads = note_cleared(store, found.heads);
}

void ServedDatasets::write_head_line(ServedDataset& dataset) {
  const Line line = encode_head_line(map_.layout(), dataset.entry, dataset.head_line);
  batch_.write(head_line(map_.layout(), dataset.entry.index), std::as_bytes(std::span(line)));
  batch_.fence();
  dataset.served.held->note_head_line(line);
}

void ServedDatasets::forget_idle_images(Time now) {
  for (std::size_t left = with_images_.size(); left != 0; --left) {
    const bool has_too_many = with_images_.size() > kMostIdleImages;
    if (!has_too_many && with_images_.front().first > now) return;
    const Shared dataset = with_images_.front().second;
    with_images_.pop_front();
    const bool is_busy = dataset->has_survey || dataset->is_due;
    if (dataset->is_current() &&
        (is_busy || (!has_too_many && now < dataset->needed_at + kTimeToKeepAnImage))) {
      with_images_.emplace_back(now + kTimeToKeepAnImage, dataset);
      continue;
    }
    dataset->is_listed = false;
    dataset->found.reset();
    dataset->image.reset();
  }
}

}  // namespace fablock::detail
