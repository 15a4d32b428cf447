#include "steward/served_retention.hpp"

#include "column/offsets.hpp"
#include "steward/served_columns.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kQuestionsAtOnce = 256;
constexpr std::uint64_t kFirstProbeLines = 16, kMostProbeLines = 4096;
// For a column whose rows are waiting.
constexpr int kMostProbesAtOnce = 8;
constexpr std::size_t kMostTasks = 128;
constexpr std::chrono::seconds kLongestTask{1};

}  // namespace

// It stands for one hold of the column.
struct RetainedColumn {
  bool is_current() const {
    return served.retained.get() == this && served.state != ServedColumn::State::absent;
  }
  std::uint64_t step() const { return std::max<std::uint64_t>(lines_of_a_drop(limit), 1); }
  // The lowest head with which rows may end there.
  Position head_for(Position end) const { return end - std::min(end, limit); }
  bool lacks_starts() const {
    return limit != kNoLimit && searched_to < first_tail &&
           searched_to < std::max(wanted_head, head_for(served.held->tail() + 2 * step()));
  }

  ServedColumn& served;
  const DomainEntry entry;
  const Annex annex;
  const RetentionLines lines;
  HeadLine stored;            // As the batches so far leave it.
  Position head;              // With the drops that have been decided.
  const Position first_tail;  // The rows from here on are this hold's.

  bool has_policy = false;  // It has been read.
  bool being_asked = false;
  std::uint64_t limit = kNoLimit;
  Position expired = 0;
  Position offsets_kept_to = kNoLimit;
  bool has_task = false;

  std::set<Position> starts{head, first_tail};  // Of rows, about a step apart.
  Position searched_to = head;                  // There are none between here and `first_tail`.
  Position wanted_head = 0;
  Position probe_from = 0;  // If the last probe ended inside a row.
  std::uint64_t probe_lines = kFirstProbeLines;
};

ServedRetention::ServedRetention(Term& term)
    : platform_(term.platform()),
      pool_(term.pool()),
      fabric_(term.fabric()),
      map_(term.map()),
      stream_(open_stream(term.fabric(), map_.stripe())),
      batch_(term.pool().spec(), map_.stripe()) {}

void ServedRetention::move_in(ServedColumn& column, const DomainEntry& entry) {
  column.retained.reset();
  column.retention_due = kNoLimit;
  const HeldColumn& held = *column.held;
  if (entry.dataset || !may_have_annex(held.lines()[0])) return;
  const Result<HeadLine> line =
      attempt([&] { return decode_head_line(map_.layout(), entry, held.lines()[0]); });
  const Annex annex = annex_in(map_.layout(), map_.space(), entry.index);
  if (!line || !annex || held.tail() - line->head > column.capacity) return;
  const RetentionLines lines(map_.layout(), entry, annex);
  column.retained = std::make_shared<RetainedColumn>(
      RetainedColumn{column, entry, annex, lines, *line, line->head, held.tail()});
  column.retention_due = 0;
  ask(column.retained);
}

void ServedRetention::move_out(const ServedColumn& column) {
  if (column.retained && column.retained->has_task)
    tasks_.remove_if([&](const OffsetTask& task) { return task.column == column.retained; });
}

// The task goes by the record, since the steward's last passes may not have landed. Any write for which it
// gives up waiting still lands ahead of the column's release.
Position ServedRetention::await_offsets(const Shared& column, Position head, Position later) {
  const Position from = column->offsets_kept_to;
  if (from >= later || column->has_task || tasks_.size() >= kMostTasks) return std::min(head, from);
  const auto ahead = std::prev(column->starts.upper_bound(later + 2 * column->step()));
  OffsetTask& task = tasks_.emplace_back();
  task.column = column;
  const auto work = [this, &task, from, to = column->limit == kNoLimit ? head : std::max(head, *ahead)] {
    std::ignore = attempt([&] {
      const ScopedDeadline bounded(fabric_, platform_.now() + kLongestTask);
      const Ring ring{fabric_, map_.layout(), task.column->entry, &pool_};
      const Position tail =
          std::max(from, tail_of(read_record(fabric_, ring.layout, ring.entry.index).cargo));
      keep_offsets(ring, task.column->annex.sources, {from, tail}, std::min(to, tail));
      fabric_.complete();
      task.reached = std::min(to, tail);
    });
    task.done = true;
  };
  column->has_task =
      std::max(head, *ahead) > from && attempt([&] { task.activity = platform_.start_task(work); });
  if (!column->has_task) tasks_.pop_back();
  return std::min(head, from);
}

bool ServedRetention::advance(Time now, bool copying) {
  copying_ = copying;
  tasks_.remove_if([&](const OffsetTask& task) {
    if (!task.done) return false;
    task.column->has_task = false;
    task.column->offsets_kept_to = std::max(task.column->offsets_kept_to, task.reached);
    if (task.reached != 0) expired_.push_back(task.column);
    return true;
  });
  const bool answered = !asked_.empty() && answered_.poll();
  if (answered) {
    for (const Question& question : std::exchange(asked_, {})) see_answer(question);
  }
  for (; !polls_.empty() && polls_.front().first <= now; polls_.pop_front()) {
    const Shared column = polls_.front().second;
    if (!column->is_current()) continue;
    ask(column);
    polls_.emplace_back(now + retention_pace(map_.layout()), column);
  }
  const bool asks = asked_.empty() && !to_ask_.empty();
  if (asks) post_questions();
  return answered || asks;
}

void ServedRetention::ask(const Shared& column) {
  if (std::exchange(column->being_asked, true)) return;
  column->lacks_starts() ? to_ask_.push_front(column) : to_ask_.push_back(column);
}

void ServedRetention::post_questions() {
  batch_.clear();
  for (; !to_ask_.empty() && asked_.size() < kQuestionsAtOnce; to_ask_.pop_front()) {
    const RetainedColumn& column = *to_ask_.front();
    if (!column.is_current()) continue;
    Question& question = asked_.emplace_back(Question{to_ask_.front()});
    question.lines = batch_.read(column.lines.policy(), 2 * kLineBytes);
    if (!column.has_policy) question.sources = batch_.read(column.annex.sources.address, kLineBytes);
    if (column.lacks_starts()) add_probes(question);
  }
  if (!asked_.empty()) answered_ = stream_->post(batch_);
}

void ServedRetention::add_probes(Question& question) {
  RetainedColumn& column = *question.column;
  const ServedColumn& served = column.served;
  const int count = column.wanted_head > column.searched_to ? kMostProbesAtOnce : 1;
  Position at = std::max({column.searched_to + column.step(), column.wanted_head, column.probe_from});
  for (int probe = 0; probe < count; ++probe, at += column.step()) {
    const std::uint64_t before_the_end = served.capacity - (served.address_of(at) - served.ring) / kLineBytes;
    const std::uint64_t lines =
        std::min({column.probe_lines, before_the_end, column.first_tail - std::min(column.first_tail, at)});
    question.probes.emplace_back(at, batch_.read(served.address_of(at), lines * kLineBytes));
  }
}

// The policy cannot change while the office has the column.
void ServedRetention::see_answer(const Question& question) {
  RetainedColumn& column = *question.column;
  column.being_asked = false;
  if (!column.is_current()) return;
  const RetentionPolicy policy =
      column.lines.decode_policy(line_of(batch_, {question.lines.offset, kLineBytes}))
          .value_or(RetentionPolicy{});
  if (!std::exchange(column.has_policy, true)) {
    // [steward-keeps-offsets]
    if (line_of(batch_, question.sources) != Line{}) column.offsets_kept_to = column.head;
    if (policy.bytes != 0) column.limit = std::min(policy.kept_lines(), column.served.capacity);
    if (policy.bytes == 0) column.served.retention_due = kNoLimit;
    if (policy.age != Micros{})
      polls_.emplace_back(platform_.now() + retention_pace(map_.layout()), question.column);
  }
  see_probes(question);
  const Line expiry = line_of(batch_, {question.lines.offset + kLineBytes, kLineBytes});
  column.expired = column.lines.decode_expiry(expiry, policy.age);
  if (column.expired > column.head) expired_.push_back(question.column);
  if (column.lacks_starts()) ask(question.column);
}

void ServedRetention::see_probes(const Question& question) {
  RetainedColumn& column = *question.column;
  const FrameHome home{map_.salt(), column.entry.index, column.entry.generation};
  for (auto [at, read] : question.probes) {
    Bytes rest = batch_.result(read);
    for (; !rest.empty() && !decode_header(home, at, rest); ++at) rest = rest.subspan(kLineBytes);
    if (rest.empty() && at < column.first_tail) {
      column.probe_from = at;
      column.probe_lines = std::min(2 * column.probe_lines, kMostProbeLines);
      return;
    }
    column.searched_to = std::max(column.searched_to, std::min(at, column.first_tail));
    column.starts.insert(column.searched_to);
  }
}

bool ServedRetention::make_room(ServedColumn& served, Position at, Position end) {
  RetainedColumn& column = *served.retained;
  const std::uint64_t apart = column.has_policy ? column.step() : 1;
  if (at >= *column.starts.rbegin() + apart) column.starts.insert(at);
  if (!column.has_policy) return end <= served.limit;
  if (end - at > served.capacity) return true;  // Only the lock can word that refusal.

  const Position tail = served.held->tail();
  const Position least = std::min(column.head_for(end), tail);
  if (!copying_) {  // [no-drop-during-a-backup]
    column.wanted_head = least;
    const auto start = column.starts.lower_bound(least);
    const bool is_near = least <= column.searched_to || least + column.step() >= column.first_tail;
    Position head = column.head;
    if (least > head && is_near) head = start == column.starts.end() ? tail : std::min(*start, tail);
    head = await_offsets(served.retained, head, std::max(head, column.head_for(end + 2 * column.step())));
    if (head > column.head) drop(served.retained, head);
  }
  if (column.lacks_starts()) ask(served.retained);
  served.retention_due = std::min(*column.starts.rbegin() + apart, column.head + column.limit);
  return end <= served.limit || end > kMaxPosition;
}

void ServedRetention::drop(const Shared& column, Position head) {
  if (std::exchange(column->head, head) == column->stored.head) dropping_.push_back(column);
  column->searched_to = std::max(column->searched_to, std::min(head, column->first_tail));
  column->starts.erase(column->starts.begin(), column->starts.insert(head).first);
  column->served.limit = std::min(head + column->served.capacity, kMaxPosition);
}

// These are the steps of Owner::drop_and_erase().
void ServedRetention::write_drops(AccessBatch& batch, bool sparing) {
  for (const Shared& column : std::exchange(expired_, {})) {
    if (!column->is_current() || copying_ || column->expired <= column->head ||
        column->expired > column->served.held->tail())
      continue;
    const Position head = await_offsets(column, column->expired, column->expired);
    if (head > column->head) drop(column, head);
  }
  if (dropping_.empty()) return;
  const auto write_heads = [&](bool moved, bool erasing) {
    for (const Shared& column : dropping_) {
      HeadLine contents = column->stored;
      contents.erasing |= erasing;
      if (moved) contents.head = column->head;
      const Line line = encode_head_line(map_.layout(), column->entry, contents);
      batch.write(head_line(map_.layout(), column->entry.index), std::as_bytes(std::span(line)));
    }
    batch.fence();  // [head-before-reuse]
  };
  write_heads(/*moved=*/false, /*erasing=*/true);
  write_heads(/*moved=*/true, /*erasing=*/true);
  for (const Shared& column : dropping_) {
    const Ring ring{fabric_, map_.layout(), column->entry};
    // Back to the start of a page, or many small drops would never free one.
    const Position from = column->stored.head;
    const std::uint64_t in_page = std::min(ring.place(from) % (Layout::kPageBytes / kLineBytes),
                                           ring.capacity() - (column->served.held->tail() - from));
    for (const auto [begin, end] : ring.ranges(from - in_page, column->head)) {
      if (ring.keeps_space(pool_) && !sparing) {
        std::ranges::fill(batch.write(begin, end - begin), std::byte{0});
      } else {
        batch.discard(begin, end - begin);
      }
    }
  }
  batch.fence();
  write_heads(/*moved=*/true, /*erasing=*/false);
}

void ServedRetention::note_drops_written() {
  for (const Shared& column : dropping_) {
    platform_.mark("steward.dropped", column->entry.index);
    column->stored.head = column->head;
    const Line line = encode_head_line(map_.layout(), column->entry, column->stored);
    column->served.held->note_head_line(line);  // [held-head-moves]
  }
  dropping_.clear();
}

}  // namespace fablock::detail
