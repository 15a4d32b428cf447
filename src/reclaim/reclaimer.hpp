// One try at freeing some domains from revoked lives, in batches.
#pragma once

#include "lock/lock_table.hpp"
#include "reclaim/part.hpp"

namespace fablock::detail {

using Domains = std::vector<DomainIndex>;
using Suspects = std::vector<Suspect>;
// Which of them to repair.
using Chosen = std::function<bool(const Suspect&)>;

// The domains of the part that have been made, and that those seats may have had a part in. In the same round
// trip it brings the roster's revocations up to date. A sweeper may have heard of one death and not of an
// earlier, and would take a grant to that life for a live one's.
Domains begin_pass(Member& member, Part part, std::span<const Seat> dead);

class Reclaimer {
 public:
  Reclaimer(LockTable& locks, const std::atomic<std::uint32_t>& stopping)
      : locks_(locks), member_(locks.member()), stopping_(stopping) {}

  // Gives the domains that a life of the `dead` seats, revoked before the call, may still hold, in order.
  // Throws Errc::timeout if it is stopped before it has seen them all.
  Suspects reclaim(std::span<const DomainIndex> domains, std::span<const Seat> dead, Look look,
                   const Chosen& chosen);

 private:
  Suspects reclaim_batch(std::span<const DomainIndex> domains, std::span<const Seat> dead, Look look,
                         const Chosen& chosen, std::size_t sharers);
  Suspects find(std::span<const DomainIndex> domains, std::span<const Seat> dead, Look look);
  // False if any may still be abandoned.
  bool repair(std::span<const Suspect> suspects);

  LockTable& locks_;
  Member& member_;
  const std::atomic<std::uint32_t>& stopping_;
};

}  // namespace fablock::detail
