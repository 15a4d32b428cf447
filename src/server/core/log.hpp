// Puts entries and the hard state on disk, one flush at a time, and keeps track of the ring's free blocks.
#pragma once

#include <deque>

#include "server/core/log_format.hpp"
#include "server/core/stripe_marks.hpp"

namespace fablock::detail::server {

// How long a job that found the disk full waits before it tries again.
inline constexpr std::chrono::milliseconds kRetryAfter{200};

class Log {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // A job has ended. `last` is its last entry, if it had any.
    virtual void on_flushed(std::optional<Position> last) = 0;
    // After any error but Errc::no_space the log stands still.
    virtual void on_flush_failed(const Error& error) = 0;
  };

  struct Options {
    LogShape shape{};
    std::uint32_t start = 0;
    bool memory = false;
    StripeMarks* marks = nullptr;  // They hear of each flush before the listener does.
  };

  // Goes on after `flushes`, which begin at block `first` and follow entry `base`. It blocks.
  Log(EventLoop& loop, Disk& disk, const Area& area, TwinRecord& hard_state, Options options,
      Listener& listener, BlockNumber first, Index base, const std::vector<Flush>& flushes);

  void append(Entry entry);
  void save_hard_state(Bytes state, Step saved);

  Index durable() const { return durable_; }
  bool idle() const { return !busy_ && erased() >= erasable(); }
  const std::optional<Error>& trouble() const { return trouble_; }

  BlockNumber head() const { return head_; }
  const LogShape& shape() const { return shape_; }
  std::uint64_t blocks() const { return shape_.blocks(); }
  // Once all that is queued has been written. It may be more than there are.
  std::uint64_t used_blocks() const { return head_ - first_ + queued_blocks_; }

  // Where the log may start once the entries up to `index` are no longer needed.
  BlockNumber first_block_after(Index index) const;
  // A checkpoint that says both is on disk.
  void trim(BlockNumber first, const LogShape& shape);
  // Zeroes the blocks below that one as they become free. Zeros that go with a flush are not synced: the
  // checkpoint that forgets them does that.
  void erase_below(BlockNumber block);
  bool erasing() const { return erase_below_ != 0 && erased() < erase_below_ + blocks(); }

  // Forgets what is queued.
  void drop_queue();
  // While it is idle, and once a checkpoint says so: the log is empty.
  void restart(BlockNumber first, Index base);

 private:
  struct Job;
  struct Written {
    BlockNumber first;
    Index last_live;
  };

  void note_overwrite(Index index);
  // Erasure goes by the numbers with which the free places will next be written, which a growth leaves alone.
  // Those below the first of these two hold nothing old, and those below the second should not.
  BlockNumber erased() const;
  BlockNumber erasable() const { return erase_below_ == 0 ? 0 : std::min(erase_below_, first_) + blocks(); }
  void pump();
  void take_entries(Job& job);
  void launch(const std::shared_ptr<Job>& job);
  void work(const Job& job);
  void finish(const std::shared_ptr<Job>& job);

  EventLoop& loop_;
  TwinRecord& hard_state_;
  const Options options_;
  Listener& listener_;
  LogShape shape_;
  Ring ring_;  // A job may be using it, so it takes a new shape only between two.

  BlockNumber first_, head_;
  std::deque<Written> written_;  // The flush that is under way too.
  Index durable_;
  std::deque<Entry> queue_;
  std::uint64_t queued_blocks_ = 0;  // If each entry had a flush to itself.
  std::optional<Bytes> next_hard_state_;
  std::vector<Step> hard_state_waiters_;
  BlockNumber erased_ = 0, erase_below_ = 0;
  bool busy_ = false;
  std::optional<Error> trouble_;
};

}  // namespace fablock::detail::server
