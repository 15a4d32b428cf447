// One life's locks: a queue of its own threads in front of each domain's lock.
#pragma once

#include <map>
#include <mutex>
#include <unordered_map>
#include <utility>

#include "lock/office/candidate.hpp"
#include "lock/protocol.hpp"
#include "lock/reach.hpp"
#include "platform/gate.hpp"

namespace fablock::detail {

class FootprintWriter;
class LockTable;

// A domain as one life sees it. Only the thread that has passed `gate` uses `lock`.
struct LocalLock {
  LocalLock(LockTable* table, DomainIndex index, std::unique_ptr<DomainLock> lock)
      : table(table), index(index), lock(std::move(lock)) {}

  LockTable* table;
  DomainIndex index;
  std::unique_ptr<DomainLock> lock;
  Gate gate;
  std::atomic<bool> being_swept{false};  // The sweeper has passed the gate.
  std::atomic<bool> held{false};
  std::atomic<std::uint32_t> shares{0};  // The shared holds that callers have.
  std::atomic<Stripes> needs{0};  // While one of these is silent, the lock is kept though no guard wants it.
  std::atomic<Epoch> kept_out_by{0};  // The holder's epoch, if the last visit ended with no grant.
  std::atomic<Epoch> released{0};     // The last grant whose release is known to have landed.

  // How the present hold came about.
  std::shared_ptr<std::atomic<std::uint32_t>> holds;  // Counts those of the thread that asked.
  Engagements::One engagement;
  Time granted_at{};
  Duration waited{};
  Epoch passed = 0;
  bool is_for_reading = false;
  bool stays_in_footprint = false;
  bool owed = false;   // Its release has been put off.
  Stripes behind = 0;  // See Hold::release_behind().
};

// What one shared hold has of its own. It does not keep the gate.
struct Reading {
  std::shared_ptr<std::atomic<std::uint32_t>> holds{};  // As LocalLock's.
  Engagements::One engagement{};
  Stripes behind = 0;
  bool is_inside = true;  // The lock still counts it.
  bool is_owed = false;   // Its end has been put off.
};

// Keeps a thread that holds no lock away from its work while that domain's queue empties.
void back_off(Member& member, DomainIndex index, const Convoy& convoy, Time deadline = kNever);

// A grant and the duty to give it back. If it is destroyed unreleased, it releases the domain as dirty, with
// the cargo last committed. A shared hold commits nothing, and the outcome of its release is ignored.
class Hold {
 public:
  Hold(LocalLock& local, const Grant& grant) : local_(&local), grant_(grant) {}
  Hold(LocalLock& local, const Grant& seen, Reading reading)
      : local_(&local), grant_(seen), reading_(std::move(reading)) {}
  Hold(Hold&& other) noexcept
      : local_(std::exchange(other.local_, nullptr)),
        grant_(other.grant_),
        reading_(std::move(other.reading_)) {}
  ~Hold();

  bool is_shared() const { return reading_.has_value(); }
  // Releases the lock, and stays inside as a reader. The hold is over even if this throws.
  Hold into_shared(const Grant& outcome, Time deadline);

  const Grant& grant() const { return grant_; }
  // After a timeout the write is still on its way, and any other failure ends the life.
  void commit(Cargo cargo);
  // The hold is over even if this throws. After a timeout the sweeper finishes it, and otherwise the life
  // ends.
  void release(const Grant& outcome);
  // See DomainLock. If the Fabric::complete() after a posted write fails, the life must end.
  void post_commit(Cargo cargo);
  void post_release(const Grant& outcome);
  void request_bell() { local_->lock->request_bell(); }
  bool wanted();
  // Whether a thread of this peer waits for the domain.
  bool wanted_locally() const { return local_->gate.has_waiters(); }
  // The queue that it waited in, if its thread should back off after the release.
  std::optional<Convoy> convoy() const;
  // Whether the thread that asked for it holds no other.
  bool is_only_one() const { return *(reading_ ? reading_->holds : local_->holds) == 1; }
  // Says that its call will keep it until those stripes have answered.
  void kept_for(Stripes stripes) {
    if (!reading_) local_->needs.store(stripes, std::memory_order_relaxed);
  }
  // Its release will follow this life's writes to those stripes, whichever thread has made them.
  void release_behind(Stripes stripes) { (reading_ ? reading_->behind : local_->behind) |= stripes; }
  // It stops counting as its thread's, and will be released when some stripe is back.
  void put_off();
  // For a call that is failing. If the memory does not answer by the deadline, the sweeper releases it later.
  void release_by(const Grant& outcome, Time deadline);

 private:
  void require_the_lock() const;

  LocalLock* local_;
  Grant grant_;
  std::optional<Reading> reading_;
};

struct UnrecordedHold {
  DomainIndex index;
  Epoch epoch;
  const DomainLock* lock;

  bool operator==(const UnrecordedHold&) const = default;
};

// What a life has under way on one stripe, from the least to the most.
enum class Stake {
  none,
  call,  // It may have left a claim there.
  debt,  // It cannot give up some lock, there or elsewhere, until that stripe answers.
  hold,
};

class LockTable {
 public:
  LockTable(Member& member, const Protocol& protocol);
  ~LockTable();

  Member& member() const { return member_; }
  const Protocol& protocol() const { return protocol_; }
  OfficeSpaces& office_spaces() { return member_.office_spaces; }
  Candidate& candidate() { return candidate_; }
  OfficeAsker& office_asker() { return *office_asker_; }
  OfficeDrain& office_drain() { return *office_drain_; }

  // The references last as long as the table.
  LocalLock& open(DomainIndex index);
  std::vector<LocalLock*> open(std::span<const DomainIndex> domains);
  std::size_t open_count();

  // From now on this life's grants of users' domains have at least that epoch.
  void set_floor(Epoch floor) {
    floor_.store(floor, std::memory_order_relaxed);
    has_floor_ = true;
  }
  Epoch floor() const { return floor_.load(std::memory_order_relaxed); }
  bool has_floor() const { return has_floor_; }

  // For a caller that is about to lock several columns. Their offices let go of them all at once, so it does
  // not hold the first while it borrows the others. It waits for nothing.
  void ask_for(std::span<const DomainIndex> columns);
  // Whether this life sends rows to that stripe's steward, which is then likely to have its columns.
  void note_sending(std::uint32_t stripe, bool sends) {
    sends ? sends_to_ |= only_stripe(stripe) : sends_to_ &= ~only_stripe(stripe);
  }
  // Empty if the deadline passes.
  std::optional<Hold> acquire(LocalLock& local, Time deadline);
  // See DomainLock. If the visit has a grant, the caller must make a Hold of it. Behind one of this peer's
  // own threads it waits in turn, and at the deadline has seen no record.
  Visit visit(LocalLock& local, Call call);
  // A shared hold, if one can be had without the lock. If not, the caller visits with Purpose::read, and then
  // calls Hold::into_shared().
  std::optional<Hold> share(LocalLock& local, Call call);

  // Whoever has passed these locks' gates calls them around its use of the locks. The first may fail with
  // Errc::timeout.
  void enter_footprint(std::span<const DomainIndex> domains);
  void leave_footprint(const LocalLock& local);

  // Open domains that this life handed to one that has since been revoked.
  std::vector<DomainIndex> handed_to_the_dead();

  // See DomainLock::unrecorded_hold(). In order of domain.
  std::vector<UnrecordedHold> unrecorded_holds();

  // For each domain where the last visit ended with no grant, the holder's epoch then.
  std::map<DomainIndex, Epoch> refusals();

  Stake stake_in(std::uint32_t stripe);
  Reach& reach() { return reach_; }

  // Whether that grant, or a later one, is known to have ended. It never waits.
  bool has_released(DomainIndex index, Epoch epoch);

  // Whether the calling thread has asked for a hold, of any table, that has yet to end.
  static bool thread_holds_any(Platform& platform);

  // Tries the releases that have been put off.
  void release_owed();
  bool owes_releases();

  // Once the life has ended: fails the threads that wait behind its guards.
  void shut();

 private:
  friend class Hold;
  using Owed = std::pair<LocalLock*, Grant>;

  // A call that has passed the gate.
  struct Admitted {
    Passage passage;
    Engagements::One engagement;
    Stripes followed;
    Reach::Declaration erased = 0;
  };

  std::optional<Admitted> admit(LocalLock& local, Call& call, bool needs_footprint);
  Engagements::One engage(const LocalLock& local);
  std::shared_ptr<std::atomic<std::uint32_t>> count_hold();
  // False if it was not counted, or its thread has others.
  bool end_count(std::shared_ptr<std::atomic<std::uint32_t>>& holds);
  bool end_count(LocalLock& local);
  Visit outwait_readers(LocalLock& local, const Call& call, Visit visit);
  Reading begin_reading(LocalLock& local, Engagements::One engagement);
  void end_count(LocalLock& local, Reading& reading);
  void end_reading(LocalLock& local, Reading reading);
  void try_to_end_reading(LocalLock& local, Reading reading, Time deadline);
  bool tidy_after_readers(LocalLock& local);
  void release_with(void (DomainLock::*release)(const Grant&), const Owed& owed);
  void try_release(const Owed& owed, Time deadline);
  // Before the lock's first write, which would otherwise be held back where all threads' accesses queue.
  void catch_up(const LocalLock& local) const;
  void note_needs_of_release(LocalLock& local) const;
  void owe(const Owed& owed);
  std::uint32_t stripe_of(const LocalLock& local) const { return member_.layout.stripe_of(local.index); }
  Address record_of(const LocalLock& local) const { return member_.layout.domain(local.index).record(); }

  Member& member_;
  const Protocol& protocol_;
  Reach reach_{member_};
  Candidate candidate_{member_};
  const std::unique_ptr<OfficeAsker> office_asker_;
  const std::unique_ptr<FootprintWriter> footprint_;
  const std::unique_ptr<OfficeDrain> office_drain_;
  std::atomic<Epoch> floor_{0};
  std::atomic<bool> has_floor_{false};
  std::atomic<Stripes> sends_to_{0};
  std::mutex mutex_;
  std::unordered_map<DomainIndex, LocalLock> locks_;
  std::vector<Owed> owed_;
  std::vector<std::pair<LocalLock*, Reading>> owed_readings_;
  std::vector<DomainIndex> handed_to_the_dead_;
  std::uint64_t news_when_listed_ = 0;
};

}  // namespace fablock::detail
