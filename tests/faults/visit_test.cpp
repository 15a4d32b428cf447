// Asking without a place in the queue.
#include "table/open_domain.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {
namespace {

using detail::Access;
using detail::Hold;
using detail::kNever;
using detail::Manner;
using detail::Time;
using detail::Visit;

// It gives a grant straight back.
Visit visit(const Peer& peer, Time deadline, Manner manner = Manner::look,
            const std::atomic<bool>* cancel = nullptr) {
  detail::OpenDomain& domain = *Access::open(peer.domain);
  const auto holding = domain.bind(domain.peer().tenure(kNever), kNever);
  const Visit visit = holding->visit({manner, deadline, cancel});
  if (visit.grant) holding->release(*visit.grant);
  return visit;
}

Hold& hold_of(const Guard& guard) { return Access::holding(guard)->hold(); }

// So that the record names it.
Guard lock_and_commit(const Peer& peer) {
  Guard guard = peer.lock();
  hold_of(guard).commit(hold_of(guard).grant().cargo);
  return guard;
}

// Whether the holder finds a waiter within two rounds of the cursor.
bool wanted(const Guard& guard) {
  for (int call = 0; call < 8; ++call) {
    hold_of(guard).request_bell();
    Access::holding(guard)->fabric().fence();
    if (hold_of(guard).wanted()) return true;
  }
  return false;
}

class Visiting : public testing::TestWithParam<sim::WorldOptions> {
 protected:
  Trio trio{{.world = GetParam()}};
};

INSTANTIATE_TEST_SUITE_P(Everywhere, Visiting, testing::Values(kSteady, kSteadyNetwork),
                         [](const auto& info) { return info.index == 0 ? "OnMemory" : "OverANetwork"; });

TEST_P(Visiting, AnIdleDomainTakesOneTry) {
  const Visit idle = visit(trio.bob, Time{});
  EXPECT_TRUE(idle.grant);
  EXPECT_FALSE(idle.contended);
}

TEST_P(Visiting, AHeldDomainLeavesNoTrace) {
  Guard held = trio.ann.lock();
  const Visit turned_away = visit(trio.bob, trio.world.now() + 1ms);
  EXPECT_TRUE(!turned_away.grant && turned_away.contended);
  EXPECT_EQ(turned_away.record.value().holder_epoch(), held.epoch());
  EXPECT_FALSE(wanted(held));
  held.unlock().value();
  trio.eve.lock();
  EXPECT_EQ(trio.marks("lock.announced") + trio.repairs(), 0U);
}

TEST_P(Visiting, ADeadHoldersDomainIsRepairedEvenInShortVisits) {
  trio.stall_sweepers();
  const Guard dead = lock_and_commit(trio.ann);
  trio.crash(trio.ann);
  trio.world.run_for(30ms);
  Visit last;
  for (int call = 0; call < 1000 && !last.grant; ++call) last = visit(trio.bob, trio.world.now() + 10us);
  EXPECT_TRUE(last.grant.value().dirty);
}

TEST_P(Visiting, ABusyDomainEndsALookAfterFourGrants) {
  Guard held = trio.ann.lock();
  auto looking = trio.bob.process.async([&] { return visit(trio.bob, kNever); });
  trio.world.run_for(1ms);
  trio.bob.process.pause();
  held.unlock().value();
  for (int turn = 0; turn < 2; ++turn) trio.hand_to(trio.eve, trio.ann);
  held = trio.ann.lock();
  trio.bob.process.resume();
  EXPECT_EQ(looking.get().passed, 5U);
}

TEST_P(Visiting, AHolderIsWantedWhileAVisitQueues) {
  const Guard held = trio.ann.lock();
  std::atomic<bool> cancel = false;
  auto queued = trio.bob.process.async([&] { return visit(trio.bob, kNever, Manner::queue, &cancel); });
  trio.await_mark("lock.announced");
  EXPECT_TRUE(wanted(held));
  cancel = true;
  EXPECT_FALSE(queued.get().grant);
  EXPECT_FALSE(wanted(held));
}

TEST_P(Visiting, EndsWhenCancelledBehindAPeerOrAThread) {
  const Guard held = trio.ann.lock();
  for (const Peer* peer : {&trio.ann, &trio.bob}) {
    std::atomic<bool> cancel = false;
    auto waiting = peer->process.async([&] { return visit(*peer, kNever, Manner::wait, &cancel); });
    trio.world.run_for(20ms);
    EXPECT_FALSE(waiting.done());
    cancel = true;
    EXPECT_FALSE(waiting.get().grant);
  }
}

TEST_P(Visiting, AHolderFindsAPausedWaiterWhoseRingWasOverwritten) {
  Guard held = lock_and_commit(trio.bob);
  Asking first = trio.queue(trio.ann);
  trio.ann.process.pause();
  EXPECT_THAT(trio.eve.domain.lock(1ms), FailsWith(Errc::timeout));
  EXPECT_TRUE(wanted(held));
  EXPECT_TRUE(wanted(held));
  held.unlock().value();
  EXPECT_TRUE(trio.granted_to(trio.ann));
  trio.ann.process.resume();
  first.get().value();
}

TEST_P(Visiting, AHolderIsNotWantedByAWaiterThatHasGone) {
  const Guard held = lock_and_commit(trio.ann);
  EXPECT_THAT(trio.eve.domain.lock(1ms), FailsWith(Errc::timeout));
  EXPECT_FALSE(wanted(held));
  EXPECT_FALSE(hold_of(held).wanted_locally());
  const Asking own = trio.ann.ask(1ms);
  trio.world.run_for(100us);
  EXPECT_TRUE(hold_of(held).wanted_locally());
  trio.world.run_for(2ms);
  EXPECT_FALSE(hold_of(held).wanted_locally());
}

}  // namespace
}  // namespace fablock::test
