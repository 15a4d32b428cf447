// The guards that a process has open on a region, by life. fence.hpp binds changes to them.
//
// A guard is open from when a public lock call returns it until its unlock returns. The locks that the
// library takes inside its own calls are not counted.
#pragma once

#include <array>
#include <list>
#include <map>
#include <mutex>
#include <set>

#include "fablock/table.hpp"
#include "platform/fork.hpp"
#include "table/leftovers.hpp"
#include "table/strays.hpp"

namespace fablock::detail {

class LifeGuards;
class Notice;
class ProcessGuards;

// Tells one life of a peer from its others. 0 is none.
using LifeId = std::uint64_t;
inline LifeId life_id(Seat seat, Life life) { return std::uint64_t{seat} << 32 | life; }
inline LifeId life_id(const Member& member) { return life_id(member.seat, member.life); }

// A life numbers its guards as they open.
using GuardNumber = std::uint64_t;

// Names one guard, also after its end.
struct GuardId {
  std::shared_ptr<LifeGuards> life;
  GuardNumber number = 0;
  DomainIndex index = 0;
  std::string domain;
};

struct OpenGuard {
  GuardId id;
  std::uint64_t locker = 0;             // The serial of a Caller.
  std::weak_ptr<Caller> caller;         // That one.
  std::weak_ptr<Worker> worker;         // That caller's.
  std::shared_ptr<Notice> notice;       // Of its loss, once a call has released it under its caller.
  bool watched = false;                 // It had a notice of loss, and another caller unlocks it.
  bool stub = false;                    // See LifeGuards::make_stub().
  std::uint64_t leftovers_at_lock = 0;  // Leftovers::noted.
  bool unlocked = false;                // Its owner sets this once the unlock has succeeded.
  bool unlocking = false;               // See LifeGuards::begin_unlock().
  std::list<OpenGuard>::iterator place;
};

// It outlasts its life for as long as a guard or a row needs it.
class LifeGuards : public std::enable_shared_from_this<LifeGuards> {
 public:
  static std::shared_ptr<LifeGuards> make(const Peer& peer, const std::shared_ptr<Tenure>& tenure);
  ~LifeGuards();

  // It allocates nothing once that domain has had a guard, and locks only a mutex that few domains share.
  OpenGuardPointer open(const DomainEntry& entry, const Caller::Pointer& caller);
  // What stays in a Guard that another caller than its locker unlocks. It binds nothing, and whoever closes
  // it has heard of the end (unheard.hpp). Null if memory is short.
  OpenGuardPointer make_stub(GuardNumber number) noexcept;
  // A guard that has not been unlocked is lost. A forked child does nothing.
  void close(OpenGuard& guard);
  // For one that stays open though its domain is about to be released. It is lost from now on.
  void lose(const OpenGuard& guard);
  // From now until it is closed, its domain may have another owner.
  void begin_unlock(OpenGuard& guard);
  // Whether that is so of a guard that was open when next_number() gave `mark`.
  bool is_unlocking(GuardNumber mark);
  // Leftovers::begin_sending() for this life's own commit of rows that are queued already, if an unlock needs
  // it.
  Leftovers::Sending begin_commit() {
    return over_network && any_open() ? leftovers.begin_sending() : nullptr;
  }

  bool any_open() const { return open_ != 0; }
  bool any_lost() const { return any_lost_; }
  // An open guard is held until its release begins. Its owner says when that is.
  bool any_held() const { return held_ != 0; }
  void note_release() { --held_; }
  GuardNumber next_number() const { return next_number_; }
  bool holds(DomainIndex index, const std::string& domain);
  // The domain of an open guard that this caller has locked.
  std::optional<std::string> locked_by(std::uint64_t caller);
  bool is_open(const GuardId& guard);
  bool has_lost(GuardNumber number);
  // The domain of a guard that was open when next_number() gave `mark`, and has not been unlocked since.
  // Once there is none, that stays so.
  std::optional<std::string> not_unlocked(GuardNumber mark);
  // The same, of a guard that has been lost. Once there is one, that stays so.
  std::optional<std::string> lost_since(GuardNumber mark);

  // As far as this process knows.
  bool has_ended() const { return ended_; }
  void note_end() { ended_ = true; }
  // Asks the fabric, on that domain's stripe. Fails with Errc::unavailable if the server stays silent.
  bool has_access(DomainIndex domain);
  // Over a network, those of its open guards.
  Stripes stripes_of_guards() const;
  // The stripes on which its holds may be narrow, and those of them that have open guards: see
  // lock/reach.hpp.
  Stripes narrow_stripes() const { return *narrow_; }
  Stripes stripes_of_narrow_guards() const {
    return narrow_stripes() != 0 ? narrow_stripes() & stripes_of_guards() : 0;
  }
  std::uint32_t stripe_of(DomainIndex domain) const { return domain % open_on_.size(); }
  // Makes its holds there wide. False if the life has ended, and it fails as has_access() does.
  bool widen(Stripes stripes);

  // False for a peer of a copy of the region, which has the same id.
  bool shares_memory_with(const Peer& other);
  // The life, for another peer of this process to take locks in. Null if it has ended.
  std::shared_ptr<Tenure> lend();
  // Ask after note_end().
  bool is_lent() const { return loans_ != 0; }

  const std::shared_ptr<ProcessGuards> process;
  const std::uint64_t peer;    // Peer::serial.
  const std::uint64_t serial;  // Tenure::serial.
  const LifeId id;
  const bool over_network;
  Leftovers leftovers;
  std::atomic<bool> has_declared_rows{false};  // Another peer has done so for it: see lock/office/drain.hpp.

 private:
  struct alignas(kLineBytes) Shard {
    std::mutex mutex;
    std::list<OpenGuard> open;  // In order of number.
    std::list<OpenGuard> spare;
  };
  struct Lost {
    GuardNumber last_mark;  // The last that next_number() can have given while it was open.
    std::string domain;
  };

  LifeGuards(const Peer& owner, const std::shared_ptr<Tenure>& tenure);
  bool ask(const std::function<void(Tenure&)>& question);
  void unlist(OpenGuard& guard);
  bool list_as_lost(const OpenGuard& guard, GuardNumber last_mark) noexcept;
  Shard& shard_of(DomainIndex index) { return shards_[index % shards_.size()]; }

  Platform& platform_;
  const Maker maker_;
  const std::weak_ptr<Tenure> tenure_;
  const std::shared_ptr<const std::atomic<Stripes>> narrow_;
  std::vector<std::atomic<std::uint32_t>> open_on_;  // For each stripe. It counts only over a network.
  std::atomic<std::size_t> open_{0};
  std::atomic<std::size_t> held_{0};
  std::atomic<std::size_t> unlocking_{0};
  std::atomic<std::size_t> loans_{0};
  std::atomic<std::uint64_t> sharer_{0};  // The serial of the last peer that was found to share its memory.
  std::atomic<GuardNumber> next_number_{0};
  std::array<Shard, 32> shards_;
  std::atomic<bool> ended_{false};
  std::atomic<bool> any_lost_{false};
  std::mutex lost_mutex_;
  std::map<GuardNumber, Lost> lost_;
};

// Every Table that a process has of one region shares it.
class ProcessGuards {
 public:
  static std::shared_ptr<ProcessGuards> of(Platform& platform, std::uint64_t table_id);
  // Of the regions on which the process has guards open.
  static std::vector<std::shared_ptr<ProcessGuards>> with_any_open(const Platform& platform);

  bool any_open() const { return open_ != 0; }
  std::size_t count_open() const { return open_; }
  // False if no other life than the caller's can have a guard open.
  bool has_several_lives() const { return life_count_ > 1; }
  // Those that have guards open, from the oldest.
  std::vector<std::shared_ptr<LifeGuards>> lives_with_guards();

  // A process that makes many changes, or has bound one to a guard, will soon bind another. So its new holds
  // are wide from the start, which spares that change a wait.
  void expect_bound_changes(Time now) { bound_changes_until_ = now + std::chrono::seconds(1); }
  bool expects_bound_changes(Time now) const { return now < bound_changes_until_.load(); }

  Strays strays;

 private:
  friend LifeGuards;

  std::atomic<std::size_t> open_{0};
  std::atomic<std::size_t> life_count_{0};
  std::atomic<Time> bound_changes_until_{Time::min()};
  std::mutex dropping_;  // Of lost guards.
  std::mutex mutex_;
  std::vector<LifeGuards*> lives_;
};

// Notes that the present caller is being told of that life's end. False if it has been told before.
bool tell_caller(Platform& platform, const LifeGuards& ended);
// The same question, by LifeGuards::serial, which notes nothing.
bool was_told(Platform& platform, std::uint64_t life);

}  // namespace fablock::detail
