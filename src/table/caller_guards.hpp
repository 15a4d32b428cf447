// Which guards fence a caller's rows. A guard counts for the caller that locked it, and for every other that
// has moved it or made a call through it. Nothing shows that one of them has stopped relying on it.
#pragma once

#include <set>

#include "platform/caller.hpp"
#include "table/leftovers.hpp"

namespace fablock::detail {

class Peer;

// One caller's guards of one life. Any thread may let one go.
struct GuardCount {
  GuardCount(const Caller& caller, const Peer& peer, const Tenure& tenure);

  const std::uint64_t caller;
  const Peer* const peer;
  const std::weak_ptr<const Peer> peer_lives;  // A count may outlast it, and another may get its address.
  const std::uint64_t tenure;
  const Seat seat;
  const Life life;
  std::atomic<std::size_t> held{0};
  std::atomic<bool> told{false};  // A call of that caller or those guards has said that the life is over.
  Leftovers leftovers;

  // Its Sections, which are numbered as they begin.
  std::mutex sections_mutex;
  std::uint64_t sections = 0;
  std::set<std::uint64_t> sections_not_unlocked;

  bool is_of(const Member& member) const { return seat == member.seat && life == member.life; }
};

// Counts one more guard for the present caller. It allocates only for a life's first.
std::shared_ptr<GuardCount> count_guard(const Peer& peer, const Tenure& tenure);

// Visits the counts that are not 0 of the present caller, and of those outside it, for that peer.
void for_each_count(const Peer& peer, const std::function<void(const std::shared_ptr<GuardCount>&)>& visit);

// The earliest life of that peer of which the present caller, or one outside it, has a guard. Null if none.
std::shared_ptr<GuardCount> earliest_guards(const Peer& peer);

// Fails with Errc::revoked if that is not the present life. The caller may still think that it owns those
// domains, so none of its rows may land. That is no news of the present life: keep it from Peer::report().
void require_no_revoked_guard(const Peer& peer, const Member& present);

// A binding may keep guards with a caller that fences others only in case they work for the holder. It
// begins one of these for each such guard, as that caller.
class Section {
 public:
  Section(const Peer& peer, const Tenure& tenure);

  // Only once the guard's unlock has succeeded, so that its domain will not be reclaimed.
  void note_unlocked() const;

 private:
  const std::shared_ptr<GuardCount> count_;
  std::uint64_t number_;
};

// Frees a row that only Sections have fenced, once all that began before it have unlocked.
class Reprieve {
 public:
  Reprieve() = default;  // It is never granted.
  // For a row of the present caller, whose earliest_guards() those are.
  explicit Reprieve(const std::shared_ptr<GuardCount>& guards);

  // Once true, it stays so.
  bool is_granted() const;

 private:
  std::shared_ptr<GuardCount> count_;
  std::uint64_t sections_ = 0;
};

// The callers that have used a guard which another locked.
class Borrowers {
 public:
  void add_present_caller(const Peer& peer, const Tenure& tenure);
  std::vector<std::shared_ptr<GuardCount>> all();
  void clear();

 private:
  std::mutex mutex_;
  std::vector<std::shared_ptr<GuardCount>> counts_;
};

}  // namespace fablock::detail
