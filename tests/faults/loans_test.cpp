// The office queues for a column, and lends it. The checker counts its turns against promise 5.
#include "tests/faults/office_holder.hpp"

namespace fablock::test {
namespace {

// A steward that holds a column with one row, and queues for it whenever it is without.
struct QueueingHolder : OfficeHolder {
  explicit QueueingHolder(const Peer& peer) : OfficeHolder(peer) {
    open();
    EXPECT_TRUE(take(50ms)) << kSceneNotSet;
    commit();
    wanted = {.stamp = detail::Access::open(peer.domain)->entry().stamp()};
  }
};

struct LoansBackEnd {
  std::string name;
  sim::WorldOptions world;
};

class Loan : public testing::TestWithParam<LoansBackEnd>, public Trio {
 protected:
  Loan() : Trio({.world = GetParam().world}) {}

  Guard lend_to(const Peer& borrower) {
    Asking asking = queue(borrower);
    steward.lend();
    return asking.get().value();
  }
  // The peer has announced itself, and then does not run.
  Asking queue_and_pause(const Peer& peer, Duration timeout = 1s) {
    peer.process.at_mark("lock.announced", [&] { peer.process.pause(); });
    return queue(peer, timeout);
  }
  // Bob's seat, between theirs, is idle.
  bool comes_between_two_waiters(detail::Time patient_until) {
    Asking first = queue(ann), second = queue(eve);
    steward.lend(patient_until);
    Guard guard = first.get().value();
    steward.queue();
    guard.unlock().value();
    const bool came = record().delegated();
    if (came) steward.lend();
    EXPECT_TRUE(second.get());
    return came;
  }
  // The most grants that pass the office, while those peers lock with no gap and it lends after each commit.
  detail::Epoch longest_absence(const std::vector<Peer*>& lockers, detail::Time patient_until) {
    bool locking = true;
    detail::Epoch grants = 0, longest = 0;
    std::vector<sim::Task<void>> tasks;
    tasks.reserve(lockers.size());
    for (const Peer* peer : lockers) {
      tasks.push_back(peer->process.async([&, peer] {
        while (locking) {
          const Guard guard = peer->lock();
          ++grants;
          peer->process.sleep_for(1ms);
        }
      }));
    }
    world.run_for(2ms);
    for (int turn = 0; turn < 12; ++turn) {
      steward.lend(patient_until);
      const detail::Epoch before = grants;
      if (!steward.take(200ms)) ADD_FAILURE() << "the office never had its turn";
      if (testing::Test::HasFailure()) break;
      longest = std::max(longest, grants - before);
      steward.commit();
    }
    locking = false;
    steward.let_go();
    steward.close();
    for (sim::Task<void>& task : tasks) task.get();
    return longest;
  }

  QueueingHolder steward{ann};
};

INSTANTIATE_TEST_SUITE_P(, Loan,
                         testing::Values(LoansBackEnd{"memory", kSteady}, LoansBackEnd{"served", served()}),
                         kByName);

TEST_P(Loan, ComesBackWithTheBorrowersReleaseAndAnEpochOfItsOwn) {
  Guard guard = lend_to(bob);
  const detail::Epoch borrowed = guard.epoch();
  guard.unlock().value();
  EXPECT_TRUE(record().delegated());
  ASSERT_TRUE(steward.take());
  EXPECT_EQ(steward.columns().held(kDomainIndex)->epoch(), borrowed + 1);
  EXPECT_EQ(repairs(), 0U);
}

TEST_P(Loan, IsKeptForAPausedBorrower) {
  Asking asking = queue_and_pause(bob);
  steward.lend();
  EXPECT_TRUE(record().lent());
  EXPECT_FALSE(steward.take(10ms));
  EXPECT_THAT(eve.domain.try_lock(), FailsWith(Errc::busy));
  EXPECT_THAT(eve.domain.lock(5ms), FailsWith(Errc::timeout));
  bob.process.resume();
  EXPECT_TRUE(asking.get());
}

TEST_P(Loan, ToAWaiterThatHasDiedIsTakenBackClean) {
  const Asking asking = queue_and_pause(bob);
  steward.lend();
  crash(bob);
  ASSERT_TRUE(steward.take(100ms));
  EXPECT_FALSE(record().dirty);
}

TEST_P(Loan, TheOfficeQueuesBehindAHolderThatItNeverLentTo) {
  steward.let_go();
  Guard guard = bob.lock();
  steward.queue();
  world.run_for(1ms);
  guard.unlock().value();
  EXPECT_TRUE(record().delegated());
}

// An erasure asks so between its steps.
TEST_P(Loan, AHolderThatAsksWhoWaitsFindsTheOfficeAndLeavesItItsTurn) {
  steward.let_go();
  Guard guard = bob.lock();
  steward.queue();
  world.run_for(1ms);
  detail::Holding& holding = *detail::Access::holding(guard);
  holding.hold().request_bell();
  holding.fabric().fence();
  EXPECT_TRUE(holding.hold().wanted());
  guard.unlock().value();
  EXPECT_TRUE(record().delegated());
}

// A growth shows another stamp until its release.
TEST_P(Loan, ComesBackThoughItsBorrowerShowedAnotherStampMeanwhile) {
  Guard guard = lend_to(bob);
  detail::Hold& hold = detail::Access::holding(guard)->hold();
  const detail::Cargo cargo = hold.grant().cargo;
  hold.commit({cargo.value, cargo.stamp ^ 1});
  steward.queue();
  hold.commit(cargo);
  guard.unlock().value();
  EXPECT_TRUE(record().delegated());
}

TEST_P(Loan, AWaitingOfficeStopsNoRepair) {
  const Guard dead = lend_to(bob);
  crash(bob);
  EXPECT_TRUE(eve.lock().dirty());
  EXPECT_EQ(marks("repair.found_office"), 0U);
  EXPECT_FALSE(record().delegated()) << "only an owner can see to a column that was cut short";
}

TEST_P(Loan, ThatComesBackToAClosedOfficeGoesToTheNextCaller) {
  Guard guard = lend_to(bob);
  steward.close();
  guard.unlock().value();
  ASSERT_TRUE(record().delegated()) << kSceneNotSet;
  EXPECT_FALSE(eve.domain.try_lock().value().dirty());
  EXPECT_FALSE(record().delegated());
}

TEST_P(Loan, IsNotHandedBackOnceTheOfficeHasLetGoOfAll) {
  Guard guard = lend_to(bob);
  steward.columns().let_go_of_all();
  steward.finish();
  guard.unlock().value();
  EXPECT_FALSE(record().delegated());
}

TEST_P(Loan, ComesBackAtAFloorThatItsBorrowersDoNotHave) {
  lend_to(bob);
  Asking asking = queue(eve);
  const detail::Epoch floor = record().epoch + 1000;
  steward.columns().take(kDomainIndex, floor, steward.wanted);
  steward.finish();
  asking.get().value();
  ASSERT_TRUE(steward.take(50ms));
  EXPECT_EQ(steward.columns().held(kDomainIndex)->epoch(), floor);
}

TEST(LoanCutShort, SuccessorSkipsBorrower) {
  Trio trio;
  const Peer& next = trio.join();
  QueueingHolder steward(trio.ann);
  std::vector<Asking> waiters;
  waiters.reserve(2);
  for (const Peer* waiter : {&trio.bob, &trio.eve}) {
    waiter->process.at_mark("lock.announced", [waiter] { waiter->process.pause(); });
    waiters.push_back(trio.queue(*waiter));
  }
  trio.ann.process.before_write(trio.lines().record(), [&] {
    trio.ann.process.before_write(steward.map().slot(kDomainIndex),
                                  [&] { trio.ann.process.kill(Fate::lost); });
  });
  const auto lending = trio.ann.process.async([&] { steward.lend(); });
  trio.await([&] { return lending.done(); });
  trio.crash(trio.ann);
  const Record first = trio.record();
  ASSERT_TRUE(first.lent()) << kSceneNotSet;
  OfficeHolder successor(next);
  successor.open();
  successor.lend();
  ASSERT_GT(trio.record().epoch, first.epoch) << kSceneNotSet;
  EXPECT_TRUE(trio.record().lent());
  EXPECT_EQ(trio.record().seat, first.seat);
}

// The repairer saw no flag in the office's slot.
TEST(LoanDamage, TheOfficeAdoptsNoRecordThatIsMendedMeanwhile) {
  Trio trio;
  QueueingHolder steward(trio.ann);
  Asking asking = trio.queue(trio.bob);
  steward.lend();
  asking.get().value();
  ASSERT_TRUE(trio.record().delegated()) << kSceneNotSet;
  const detail::Line whole = detail::read_line(trio.world.memory(), trio.lines().record());
  trio.ann.process.before_write(steward.map().slot(kDomainIndex),
                                [&] { trio.turn_back(trio.lines().record()); });
  EXPECT_FALSE(steward.take(0ms));
  EXPECT_NE(detail::read_line(trio.world.memory(), trio.lines().record()), whole) << kSceneNotSet;
}

TEST_P(Loan, GoesToTheFirstWaiterFromTheCursor) {
  lend_to(ann);
  ASSERT_TRUE(steward.take());
  ASSERT_EQ(record().cursor, bob.seat() + 1) << kSceneNotSet;
  Asking behind = queue(bob), ahead = queue(eve);
  steward.lend();
  const Guard guard = ahead.get().value();
  EXPECT_FALSE(behind.done());
}

// Eve releases on the slots that came with her grant, which are those of empty seats.
TEST(LoanToTheLastPeer, GivesTheOfficeNoTurnBeforeAWaiterInTheFirstSeat) {
  Trio trio({.seats = 32, .world = served()});
  QueueingHolder steward(trio.ann);
  sim::Process& eve = trio.eve.process;
  ASSERT_LT(trio.eve.seat() + 1, trio.world.layout().seats()) << kSceneNotSet;
  eve.at_mark("lock.announced", [&] { eve.pause(); });
  auto borrowed = eve.async([&] { return trio.eve.lock().epoch(); });
  trio.await([&] { return eve.paused(); });
  trio.world.run_for(1ms);
  steward.lend();
  Asking next = trio.queue(trio.ann);
  eve.resume();
  const detail::Epoch eves = borrowed.get();
  EXPECT_EQ(next.get().value().epoch(), eves + 1);
}

TEST_P(Loan, TheOfficeHasTheTurnOfASeatThatDoesNotLock) {
  EXPECT_EQ(longest_absence({peers[0], peers[2]}, detail::Time::min()), 2U);
}

TEST_P(Loan, TheOfficeTakesTheFirstIdleSeatsTurnOnceItsPatienceIsOver) {
  EXPECT_TRUE(comes_between_two_waiters(detail::Time::min()));
}

// On memory a release reads only one slot.
TEST_P(Loan, APatientOfficeLetsTheNextWaiterGoFirstOverANetwork) {
  EXPECT_EQ(comes_between_two_waiters(detail::kNever), !GetParam().world.servers);
}

TEST_P(Loan, TheOfficeHasATurnInEachLapThoughEveryPeerLocks) {
  EXPECT_EQ(longest_absence(peers, detail::kNever), 3U);
}

// Its column is lent to Bob, comes back, and is lent to Eve.
TEST(LoanAtEveryStep, TheDeathOfTheStewardOrABorrowerStrandsNobody) {
  for (std::uint64_t seed = 1; seed <= (kSanitized ? 2 : 4); ++seed) {
    SCOPED_TRACE(detail::text("seed ", seed));
    at_every_step([&](std::uint64_t step) {
      Trio trio({.seats = 3, .world = {.seed = seed}});
      QueueingHolder steward(trio.ann);
      const bool steward_dies = seed % 2 == 1;
      const Peer& victim = steward_dies ? trio.ann : trio.bob;
      const auto lend_twice = [&] {
        steward.lend();
        if (steward.take(2ms)) steward.lend();
      };
      const auto borrow = [&] { std::ignore = trio.bob.domain.lock(1s); };
      Asking last = trio.queue(trio.eve);
      const auto other = (steward_dies ? trio.bob : trio.ann).process.async([&] {
        if (steward_dies) return borrow();
        trio.ann.process.sleep_for(30us);
        lend_twice();
        steward.keep_answering();
      });
      const auto taking_turn = trio.eve.process.async([&] { return last.get().value().dirty(); });
      const bool struck = trio.interrupt(
          victim.process, step, [&] { victim.process.kill(Fate::torn); },
          [&] { steward_dies ? lend_twice() : borrow(); });
      trio.crash(victim);
      trio.await([&] { return taking_turn.done(); });
      const bool dirty = trio.eve.lock().dirty();
      EXPECT_FALSE(steward_dies && dirty);
      return struck && step < 400;
    });
  }
}

}  // namespace
}  // namespace fablock::test
