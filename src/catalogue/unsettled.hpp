// How a creation or a growth gives the catalogue's lock back while its writes to a silent stripe are on their
// way.
//
// Those writes prepare lines and pages that no domain has yet. They must not land once another change has
// used the same ones. So the writer queues a receipt behind them, on the same link, and names itself and the
// stripes in the root. Those stripes are then `unsettled`, until each has its receipt or the writer is
// revoked. Changes to other stripes go on meanwhile. The first change to an unsettled one waits, and then
// recovers the catalogue as after a crash.
#pragma once

#include "catalogue/lines.hpp"
#include "membership/member.hpp"

namespace fablock::detail {

inline bool can_lose_one_stripe(const Member& member) {
  return member.pool.costs().network && member.layout.geometry().stripes > 1;
}

// The deadline of a lock's holder for another stripe. A server that is silent already gets no new time.
Time end_of_a_failover(const Member& member);

// For the catalogue's owner. `prepare` writes to those stripes, and commits nothing.
// If a server is silent for longer than a failover, this leaves them unsettled, and gives the timeout. The
// thread's later accesses then wait for none of them.
Result<> prepare_or_leave_unsettled(Member& member, Root& root, Stripes stripes,
                                    const std::function<void()>& prepare);

// Thrown by a change that has written nothing yet. with_catalogue() unlocks, waits, and runs it again.
struct StripeNotReady {};

// Throws that unless those stripes are settled.
void require_settled(Member& member, const Root& root);
// Throws that unless every stripe answers.
void require_every_stripe(const Member& member);

}  // namespace fablock::detail
