// Jobs that have ended, kept for the next calls, so that a steady stream of rows allocates nothing. Each
// keeps its list node and its pointer to the submitter. journal/row-queue.md has the reasons.
//
// J1  A job is used again only once nothing else owns it. So whoever reads one that has ended must own it.
// J2  Besides a batch that is ready, there are at most kWhenIdle more spares than submissions on their way.
#pragma once

#include "submit/queue_lock.hpp"

namespace fablock::detail {

// One that is not queued yet.
struct NewJob {
  Jobs node;  // It will carry the job in its column.
  std::shared_ptr<Job> job = node.front();
};

class SpareJobs {
 public:
  static constexpr std::size_t kWhenIdle = 256;
  static constexpr std::size_t kBatch = 32;

  // A blank job. It needs no lock, and never waits: it makes one if none is ready, or another thread is
  // taking one.
  NewJob take();
  // Makes a batch ready for take(), if the last is used up.
  void restock(Lock& lock);
  // Takes jobs that have ended.
  void keep(Lock& lock, Jobs& ended, std::size_t on_their_way);
  // Lets go of all, or they would keep the submitter for ever. No job is taken or ends after it.
  void close(Lock& lock);

 private:
  // Who may touch `ready_`: the mutex's holder, the next taker, or the present one.
  enum class Stock : std::uint8_t { empty, ready, in_use };

  std::atomic<Stock> stock_{Stock::empty};
  Jobs ready_;
  Jobs ended_;  // The mutex guards it. The latest, which is likeliest to be in the cache, is first.
};

}  // namespace fablock::detail
