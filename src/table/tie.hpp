// The work that is tied to one guard. None of it may land once another owner has the guard's domain.
//
// T1  Tied work writes only in the guard's life, so a revocation fences it before the domain is reclaimed.
// T2  The guard is released only when no tied write can land any more, or its life can write no more.
#pragma once

#include <map>
#include <mutex>
#include <stop_token>

#include "lock/record.hpp"
#include "membership/member.hpp"
#include "platform/interruption.hpp"
#include "table/fence.hpp"

namespace fablock::detail {

class Peer;

// At once, so that no write of it leaves any more.
void end_life(Member& member);

class Tie {
 public:
  // Work that outlasts its call.
  class Pending {
   public:
    virtual ~Pending() = default;

    // Gives it up, unless it is being committed.
    virtual void cancel() = 0;
    // Whether it is over. If its commit is in doubt, it first calls outlast().
    virtual bool has_ended(Tie& tie) = 0;
    // Whether the unlock may succeed before it has ended, and leave only the release for later.
    virtual bool may_outlast_unlock() const { return false; }
  };

  // One through which every call fails with that error.
  explicit Tie(Error refusal) : refusal_(std::move(refusal)) { request_stop(unlocking_); }
  Tie(const Peer& peer, const GuardId& guard)
      : peer(&peer), index(guard.index), fence_(Fence::of_guard(guard, unlocking())) {}

  const Peer* const peer = nullptr;
  const DomainIndex index = 0;

  // Stopped when the unlock begins.
  std::stop_token unlocking() const { return unlocking_.get_token(); }
  const Fence& fence() const { return fence_; }
  // Counts a call until leave(). Fails with Errc::not_held once the unlock has begun.
  void enter();
  void leave() { --calls_; }
  // These two are for a call that has entered, or that has the guard itself.
  void add(std::unique_ptr<Pending> work);
  // Makes the unlock wait until that grant has ended, since a write of it may still be on its way.
  void outlast(DomainIndex column, Epoch epoch);
  // The guard's release must follow this life's writes to those stripes.
  void release_behind(Stripes stripes) { behind_ |= stripes; }
  Stripes behind() const { return behind_; }
  // Nothing of that grant is in doubt any more, and so neither is anything of the column's earlier ones.
  void decided(DomainIndex column, Epoch epoch);

  // One round of close(), which waits for nothing.
  void cancel(Member& member);
  // Before the guard's release (T2). False if a server stays silent meanwhile, or is_only_slow(): then the
  // release must wait for is_decided().
  bool close(Member& member);
  // The servers answer, and all that is left may outlast the unlock. It may even be waiting for the unlock,
  // as when a signal's handler has interrupted it.
  bool is_only_slow() const { return is_only_slow_; }
  bool is_decided(Member& member);

 private:
  bool all_decided(Member& member);
  void forget_ended();

  const std::optional<Error> refusal_;
  std::stop_source unlocking_;
  const Fence fence_;
  std::atomic<std::uint32_t> calls_{0};
  std::atomic<Stripes> behind_{0};
  std::recursive_mutex mutex_;  // Guards the rest, until the last call has left a closed tie.
  std::vector<std::unique_ptr<Pending>> pending_;
  std::size_t forget_at_ = 0;
  bool is_only_slow_ = false;
  std::map<DomainIndex, Epoch> grants_;
};

}  // namespace fablock::detail
