// When a store begins a checkpoint, and how it takes one to its end. checkpoint.hpp has what one writes.
#include "server/core/store_parts.hpp"

namespace fablock::detail::server {
namespace {

using namespace std::chrono_literals;
using Kind = Fault::Kind;

// Discarded bytes leave the file with a checkpoint. It comes the later, the more pages it has to write.
constexpr Duration kEraseSoonest = 1s, kEraseLatest = 30s, kEraseLaterForEachPage = 1ms;
constexpr Duration kLongestPause = 16ms;  // Between a checkpoint's pieces.
constexpr std::uint64_t kLeastRoomToCarry = (1 << 30) / kPageBytes;

}  // namespace

void Store::Parts::consider_erasing(Time discarded_at) {
  if (discarded != discarded_at) return;
  const Duration wait =
      kEraseLaterForEachPage * static_cast<Duration::rep>(cramped ? 0 : pages->dirty_pages());
  const Time due = discarded_at + hastened(std::clamp(wait, kEraseSoonest, kEraseLatest));
  if (const Time now = loop.now(); now < due) {
    return loop.post_at(std::min(due, now + kEraseSoonest),
                        [this, discarded_at] { consider_erasing(discarded_at); });
  }
  checkpoint_wanted = true;
  consider_checkpoint();
}

void Store::Parts::when_quiet(Step step) {
  awaiting_quiet.push_back(std::move(step));
  loop.post([this] { go_on(); });
}

void Store::Parts::go_on() {
  if (under_way && under_way->awaits_log && log->durable() >= under_way->checkpoint.after.position.index) {
    Ledger& after = under_way->checkpoint.after;
    after.log_first = log->first_block_after(after.position.index);
    launch_checkpoint();
  }
  while (!awaiting_quiet.empty() && !under_way && log->idle()) {
    const Step step = std::move(awaiting_quiet.front());
    awaiting_quiet.pop_front();
    step();
  }
  consider_checkpoint();
}

void Store::Parts::consider_checkpoint() {
  if (under_way && under_way->paused && (in_a_hurry() || under_way->pace.piece_is_due(paced_load())))
    write_piece();
  if (!log || under_way || stopping || (fault && !filling)) return;
  const double first_load = hastened(CheckpointPace::kFirstLoad);
  const bool log_is_long = log_load() > first_load && applied != ledger.position && !filling;
  const std::size_t carried = std::min(carried_pages, max_dirty_pages() / 3);
  const double many_pages = carried + first_load * (max_dirty_pages() - carried);
  const bool is_loaded = log_is_long || pages->dirty_pages() >= many_pages;
  if (!checkpoint_wanted && !is_loaded) return;
  if (is_loaded && !filling) growth.note_checkpoint(pages->dirty_pages());
  begin_checkpoint({});
  if (!filling) {
    consider_carrying();
    record_growth();
  }
  // What is copied in has no log, and is worth nothing until it is whole.
  filling ? launch_checkpoint() : go_on();
}

void Store::Parts::begin_checkpoint(Step done) {
  Ledger midway = ledger;
  midway.position = applied;
  midway.unsummed = unsummed ? 1 : 0;
  midway.used = written ? 1 : 0;
  midway.mapped = mapped ? 1 : 0;
  midway.state_place ^= 1;
  if (std::exchange(discarded, std::nullopt)) midway.erase_below = log->head();
  Ledger after = midway;
  after.written = applied.index;
  if (!log->erasing() && after.erase_below == ledger.erase_below) after.erase_below = 0;
  checkpoint_wanted = false;
  copied_bytes = 0;
  under_way = std::make_unique<UnderWay>(UnderWay{
      {pages->freeze(), machine.state().save(), midway, after}, std::move(done), CheckpointPace(load())});
}

// A carry takes space beside that of its pages, which a disk that is filling up needs for those.
void Store::Parts::consider_carrying() {
  const std::uint64_t room = pages_left();
  if (room < kLeastRoomToCarry) return;
  Checkpoint& checkpoint = under_way->checkpoint;
  checkpoint.may_carry = {.pages = std::min(max_dirty_pages() / 3, room / 4),
                          .few_pages = options.cache_bytes >> 20};
  under_way->carry_pages = std::min(checkpoint.may_carry.pages, checkpoint.changes.items.size());
}

void Store::Parts::record_growth() {
  const std::optional<std::uint64_t> blocks = growth.to_record();
  if (!blocks) return;
  LogShape shape = log->shape();
  shape.grow(ledger.log_first, *blocks);  // rule: growing a log at the end of its free blocks
  under_way->checkpoint.midway.set_log_shape(shape);
  under_way->checkpoint.after.set_log_shape(shape);
}

void Store::Parts::launch_checkpoint() {
  under_way->awaits_log = false;
  write_piece();
}

void Store::Parts::write_piece() {
  UnderWay& job = *under_way;
  job.paused = false;
  const std::size_t bytes =
      in_a_hurry() ? Checkpoint::kLargestPieceBytes : job.pace.piece_bytes(paced_load());
  loop.offload(
      Worker::checkpoint,
      [this, &job, bytes] {
        job.outcome = attempt([&] { job.checkpoint.write_piece(disk, area, ledger_record, bytes); });
        // If this fails, the next checkpoint or stop makes up for it.
        if (job.outcome && job.checkpoint.done() && options.marks != nullptr)
          std::ignore = attempt([this] { options.marks->note_floors(); });
      },
      [this, &job] { end_piece(job.outcome); });
}

void Store::Parts::end_piece(const Result<>& outcome) {
  if (!outcome) {
    checkpoint_trouble = outcome.error();
    if (outcome.is(Errc::no_space)) loop.post_at(loop.now() + kRetryAfter, [this] { retry_piece(); });
    return on_flush_failed(outcome.error());
  }
  if (under_way->checkpoint.done()) return end_checkpoint();
  const std::size_t freed = under_way->checkpoint.changes.items.size() - under_way->checkpoint.carried();
  under_way->pace.note_progress(under_way->checkpoint.progress(), 1.0 * freed / max_dirty_pages());
  under_way->paused = true;
  if (!filling && under_way->pace.piece_bytes(paced_load()) > Checkpoint::kSmallestPieceBytes)
    growth.note_haste();
  // Scattered pages must not keep discarded bytes in the file for longer.
  const bool erases = under_way->checkpoint.midway.erase_below != ledger.erase_below;
  const auto pause = kLongestPause * (erases || discarded ? under_way->checkpoint.density() : 1.0);
  loop.post_at(loop.now() + std::chrono::duration_cast<Duration>(pause), [this, piece = ++pieces] {
    if (piece == pieces && under_way && under_way->paused) write_piece();
  });
  consider_checkpoint();
  listener.on_checkpoint();
}

// It may never fit, and a wipe has no use for it, or for what was to follow it.
void Store::Parts::retry_piece() {
  if (!wipe_waits || !log->idle()) return write_piece();
  under_way.reset();
  awaiting_quiet.erase(awaiting_quiet.begin(), awaiting_quiet.end() - 1);
  go_on();
}

void Store::Parts::end_checkpoint() {
  checkpoint_trouble.reset();
  const std::unique_ptr<UnderWay> job = std::move(under_way);
  pages->finish(job->checkpoint.changes);
  carried_pages = job->checkpoint.carried();
  gauge.expire();
  ledger = job->checkpoint.after;
  if (job->done) job->done();
  log->trim(ledger.log_first, ledger.log_shape());
  if (!fault) log->erase_below(ledger.erase_below);
  growth.look(log->shape());
  follow_share();
  go_on();
  listener.on_checkpoint();
}

void Store::Parts::rebase(Kind fault_midway, std::optional<Kind> fault_after, Step done) {
  log->drop_queue();
  // A whole lap on, so that no block in the ring can be taken for a new one.
  const BlockNumber first = std::max(log->head(), found.unused_block) + log->blocks();
  begin_checkpoint([this, first, done = std::move(done)] {
    log->restart(first, applied.index);
    const Result<> marked = attempt([this] { make_mark(); });
    marked ? done() : raise({Kind::disk_failed, marked.error().what()});
  });
  // From now on it outranks whatever has been in this place.
  if (options.marks != nullptr)
    under_way->checkpoint.after.restore = options.marks->next_restore(ledger.restore);
  under_way->checkpoint.frees_first = fault_after == Kind::empty;
  under_way->checkpoint.midway.fault = fault_number(fault_midway);
  under_way->checkpoint.after.fault = fault_number(fault_after);
  under_way->checkpoint.after.log_first = first;
  // What the old log has may have been discarded in entries that this store never saw.
  if (ever_logged) under_way->checkpoint.after.erase_below = first;
  launch_checkpoint();
}

void Store::Parts::on_flushed(std::optional<Position> last) {
  if (last && !look_at_disk()) return;
  if (last && !(fault && fault->kind == Kind::empty)) listener.on_durable(*last);
  go_on();
}

void Store::Parts::on_flush_failed(const Error& error) {
  if (closed) std::exchange(closed, {})(error);
  if (error.code() != Errc::no_space) raise({Kind::disk_failed, error.what()});
}

}  // namespace fablock::detail::server
