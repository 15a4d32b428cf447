#include "server/core/log.hpp"

#include <algorithm>
#include <utility>

#include "server/core/commands.hpp"

namespace fablock::detail::server {
namespace {

constexpr std::size_t kMaxFlushBlocks = 512;
constexpr std::size_t kBlocksErasedAtOnce = 64;

std::size_t blocks_of(const Entry& entry) { return Flush::blocks_for(Flush::bytes_of(entry)); }

}  // namespace

struct Log::Job {
  std::optional<Bytes> hard_state;
  std::vector<Step> saved;
  Flush flush;
  bool through = false;
  BlockNumber erase_first = 0, erase_end = 0;
  Result<> outcome;
};

Log::Log(EventLoop& loop, Disk& disk, const Area& area, TwinRecord& hard_state, Options options,
         Listener& listener, BlockNumber first, Index base, const std::vector<Flush>& flushes)
    : loop_(loop),
      hard_state_(hard_state),
      options_(options),
      listener_(listener),
      shape_(options_.shape),
      ring_(disk, area, shape_),
      first_(first),
      head_(flushes.empty() ? first : flushes.back().end()),
      durable_(base) {
  for (const Flush& flush : flushes) {
    for (const Entry& entry : flush.entries) note_overwrite(entry.position.index);
    written_.push_back({flush.first, flush.entries.back().position.index});
    durable_ = std::max(base, written_.back().last_live);
  }
  // If the last write failed, the kernel may show bytes that the disk never got.
  if (!flushes.empty()) ring_.write(flushes.back(), true);
  if (!options_.memory) ring_.allocate();
  disk.sync();
}

void Log::append(Entry entry) {
  note_overwrite(entry.position.index);
  for (; !queue_.empty() && queue_.back().position.index >= entry.position.index; queue_.pop_back()) {
    queued_blocks_ -= blocks_of(queue_.back());
  }
  queued_blocks_ += blocks_of(entry);
  queue_.push_back(std::move(entry));
  pump();
}

void Log::note_overwrite(Index index) {
  durable_ = std::min(durable_, index - 1);
  for (auto flush = written_.rbegin(); flush != written_.rend() && flush->last_live >= index; ++flush) {
    flush->last_live = index - 1;
  }
}

void Log::save_hard_state(Bytes state, Step saved) {
  next_hard_state_ = std::move(state);
  hard_state_waiters_.push_back(std::move(saved));
  pump();
}

BlockNumber Log::first_block_after(Index index) const {
  const auto needed = std::ranges::upper_bound(written_, index, {}, &Written::last_live);
  return needed == written_.end() ? head_ : needed->first;
}

void Log::trim(BlockNumber first, const LogShape& shape) {
  shape_ = shape;
  first_ = first;
  while (!written_.empty() && written_.front().first < first) written_.pop_front();
  pump();
}

void Log::erase_below(BlockNumber block) {
  erase_below_ = std::max(erase_below_, block);
  pump();
}

void Log::drop_queue() {
  queue_.clear();
  queued_blocks_ = 0;
}

void Log::restart(BlockNumber first, Index base) {
  first_ = head_ = first;
  written_.clear();
  durable_ = base;
}

BlockNumber Log::erased() const {
  BlockNumber block = std::max(erased_, head_);
  while (shape_.next_fresh(block).begin == block) block = shape_.next_fresh(block).end;
  return block;
}

void Log::pump() {
  if (busy_) return;
  erased_ = erased();
  const bool flushable = !queue_.empty() && head_ + blocks_of(queue_.front()) <= first_ + blocks();
  if (!flushable && !next_hard_state_ && erased_ >= erasable()) return;

  ring_.reshape(shape_);
  const auto job = std::make_shared<Job>();
  job->hard_state = std::exchange(next_hard_state_, std::nullopt);
  job->saved = std::exchange(hard_state_waiters_, {});
  if (flushable) take_entries(*job);
  // A busy log is never idle, so each flush takes a slice along.
  if (flushable || !job->hard_state) {
    job->erase_first = erased();
    job->erase_end = std::min(
        {erasable(), job->erase_first + kBlocksErasedAtOnce, shape_.next_fresh(job->erase_first).begin});
  }
  busy_ = true;
  launch(job);
}

void Log::take_entries(Job& job) {
  job.flush = {head_, options_.start};
  job.through = !options_.memory;
  const std::uint64_t room = std::min(kMaxFlushBlocks, first_ + blocks() - head_);
  std::size_t bytes = 0;
  for (; !queue_.empty() && Flush::blocks_for(bytes + Flush::bytes_of(queue_.front())) <= room;
       queue_.pop_front()) {
    bytes += Flush::bytes_of(queue_.front());
    queued_blocks_ -= blocks_of(queue_.front());
    job.through |= must_sync(queue_.front());
    job.flush.entries.push_back(std::move(queue_.front()));
  }
  written_.push_back({head_, job.flush.entries.back().position.index});
  head_ += Flush::blocks_for(bytes);
}

void Log::launch(const std::shared_ptr<Job>& job) {
  Step run = [this, job] { job->outcome = attempt([&] { work(*job); }); };
  Step done = [this, job] { finish(job); };
  if (job->through || job->hard_state || job->flush.entries.empty()) {
    return loop_.offload(Worker::log, std::move(run), std::move(done));
  }
  // A write that is not synced takes less time than waking the worker.
  run();
  loop_.post(std::move(done));
}

void Log::work(const Job& job) {
  if (job.hard_state) hard_state_.save(*job.hard_state);
  if (job.erase_first < job.erase_end)
    ring_.erase(job.erase_first, job.erase_end, /*through=*/job.flush.entries.empty());
  if (job.flush.entries.empty()) return;
  ring_.write(job.flush, job.through);
  if (options_.marks != nullptr)
    options_.marks->note_flush(job.flush.end(), std::ranges::any_of(job.flush.entries, &Entry::has_commands));
}

void Log::finish(const std::shared_ptr<Job>& job) {
  if (!job->outcome) {
    trouble_ = job->outcome.error();
    if (trouble_->code() == Errc::no_space)
      loop_.post_at(loop_.now() + kRetryAfter, [this, job] { launch(job); });
    return listener_.on_flush_failed(*trouble_);
  }
  trouble_.reset();
  busy_ = false;
  erased_ = std::max(erased_, job->erase_end);
  std::optional<Position> last;
  if (!job->flush.entries.empty()) {
    last = job->flush.entries.back().position;
    if (!written_.empty()) durable_ = written_.back().last_live;
  }
  for (const Step& saved : job->saved) saved();
  listener_.on_flushed(last);
  pump();
}

}  // namespace fablock::detail::server
