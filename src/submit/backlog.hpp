// A peer's jobs from when they are queued until they have their receipts: the limits, the flushes and the
// counts. One mutex guards all this and every ColumnQueue. A method that takes a Lock needs it held.
#pragma once

#include "platform/beacon.hpp"
#include "submit/job.hpp"
#include "submit/losses.hpp"

namespace fablock::detail {

// What stands behind Receipts. The backlog's lock guards it.
class ReceiptQueue {
 public:
  void add(std::uint64_t tag, const Receipt& receipt) {
    if (ready.empty() && beacon) beacon->light();
    ready.push_back({tag, receipt});
  }

  std::shared_ptr<Submitter> submitter;
  std::vector<TaggedReceipt> ready;
  std::vector<std::shared_ptr<Job>> lost;  // Those of them that were submitted with it, and are losses.
  std::unique_ptr<Beacon> beacon;          // Lit while some are ready.
};

class Backlog {
 public:
  // The platform must not be called under the mutex, so this keeps such calls until it has let go.
  class Lock {
   public:
    explicit Lock(Backlog& backlog) : backlog_(backlog), lock_(backlog.mutex_) {}
    Lock(const Lock&) = delete;
    ~Lock();

    void wake(const std::atomic<std::uint32_t>& word) { words_.push_back(&word); }
    // For a thread that waits in Receipts::take().
    void note_progress() { progressed_ = true; }
    void later(std::function<void()> action) { actions_.push_back(std::move(action)); }

   private:
    friend class Backlog;

    Backlog& backlog_;
    std::unique_lock<std::mutex> lock_;
    std::vector<const std::atomic<std::uint32_t>*> words_;
    std::vector<std::function<void()>> actions_;
    Jobs finished_;
    bool progressed_ = false;
  };

  // The submissions that were queued when it began.
  struct Flush {
    const ColumnQueue* column = nullptr;  // If only one's count.
    // If that caller is not to wait for another's joint job there, or for what stands behind one.
    std::uint64_t overtaker = 0;
    std::uint64_t last_serial = 0;
    std::uint64_t remaining = 0;
  };

  Backlog(Platform& platform, Tally& tally) : platform_(platform), tally_(tally) {}

  std::uint64_t pending(const Lock& /*lock*/) const { return pending_; }
  // Of the job that was queued last. It needs no lock.
  std::uint64_t last_serial() const { return serial_; }
  bool has_room(const Lock& /*lock*/, const Job& job) const { return fits(job, charged_); }
  // The same, if the whole peer had only so much queued.
  static bool fits(const Job& job, std::size_t in_all);
  // The job takes its place whether or not there is room.
  void add(Lock& lock, const std::shared_ptr<Job>& job);
  // Counts the job in the queue's limits, if there is room. False while its caller must wait.
  bool admit(const Lock& lock, Job& job);
  // The same, even if there is none.
  void charge(const Lock& lock, Job& job);
  // The first jobs of the column that `accept` takes, up to `max_bytes`. A first that is larger is written
  // alone, and never offered. It ends those whose guard's unlock has begun, which is about to cancel them:
  // otherwise one could land after an earlier one had been cancelled.
  template <class Accept>
  Jobs take(Lock& lock, ColumnQueue& column, Job::Place place, std::size_t max_bytes, Accept&& accept);
  // Puts jobs that were not committed back at the front of their column.
  void give_back(Lock& lock, ColumnQueue& column, Jobs jobs);

  // These end the jobs. The first keeps the error of a job that has one.
  void commit(Lock& lock, Jobs& jobs);
  void refuse(Lock& lock, Jobs& jobs, const Error& error);
  void doubt(Lock& lock, Jobs& jobs, const Error& error);  // Their receipts have their tokens.
  // Ends those of the column's waiting jobs that `chosen` picks. A joint job is left to its own task.
  template <class Chosen>
  void refuse_if(Lock& lock, ColumnQueue& column, const Error& error, Chosen&& chosen);

  void begin(const Lock& lock, Flush& flush);
  void end(const Lock& /*lock*/, Flush& flush) { std::erase(flushes_, &flush); }
  LossLog& losses(const Lock& /*lock*/) { return losses_; }

  // Changes whenever a job ends, while `sleepers` is not 0.
  std::atomic<std::uint32_t> progress{0};
  std::uint32_t sleepers = 0;
  AppendCounts counts;

 private:
  void finish(Lock& lock, Jobs& jobs);
  void account_for(const std::shared_ptr<Job>& job);
  static void report(Job& job);

  Platform& platform_;
  Tally& tally_;
  std::mutex mutex_;
  std::atomic<std::uint64_t> serial_{0};
  std::uint64_t pending_ = 0;  // Submissions. A blocking job's caller answers for it.
  std::size_t charged_ = 0;
  std::vector<Flush*> flushes_;
  LossLog losses_;
};

using Lock = Backlog::Lock;

template <class Accept>
Jobs Backlog::take(Lock& lock, ColumnQueue& column, Job::Place place, std::size_t max_bytes,
                   Accept&& accept) {
  Jobs taken;
  std::size_t bytes = 0;
  while (!column.waiting.empty() && !column.waiting.front()->joint() && accept(*column.waiting.front())) {
    Job& job = *column.waiting.front();
    if (job.fence.is_cancelled()) {
      refuse_if(lock, column, unlocked_error(), [](const Job& each) { return each.fence.is_cancelled(); });
      continue;
    }
    if (column.waiting.size() > 1) prefetch(**std::next(column.waiting.begin()));
    bytes += job.bytes();
    if (bytes > max_bytes && (!taken.empty() || place == Job::Place::offered)) break;
    job.place = place;
    taken.splice(taken.end(), column.waiting, column.waiting.begin());
  }
  return taken;
}

template <class Chosen>
void Backlog::refuse_if(Lock& lock, ColumnQueue& column, const Error& error, Chosen&& chosen) {
  Jobs refused;
  for (auto next = column.waiting.begin(); next != column.waiting.end();) {
    const auto job = next++;
    if (!(*job)->joint() && chosen(**job)) refused.splice(refused.end(), column.waiting, job);
  }
  refuse(lock, refused, error);
}

}  // namespace fablock::detail
