// Shared holds, in exact scenes. The checker judges every grant and every reader beside these checks.
#include <shared_mutex>

#include "fablock/mutex.hpp"
#include "fablock/raw.hpp"
#include "lock/repair.hpp"
#include "tests/faults/office_holder.hpp"
#include "tests/support/bytes.hpp"

namespace fablock::test {
namespace {

using testing::HasSubstr;

struct SharedBackEnd {
  std::string name;
  sim::WorldOptions world;
};

// A guard that is taken on another thread, so that the test's own thread may still ask for the lock.
Asking ask_to_read(const Peer& peer, Duration timeout = 1s) {
  return peer.process.async([&peer, timeout] { return peer.domain.lock_shared(timeout); });
}

Guard read(const Peer& peer) { return ask_to_read(peer).get().value(); }

std::string text_in(Guard& guard, std::size_t size) {
  std::string text(size, '?');
  guard.read(0, std::as_writable_bytes(std::span(text))).value();
  return text;
}

class Shared : public testing::TestWithParam<SharedBackEnd>, public Trio {
 protected:
  Shared() : Trio({.world = GetParam().world}) {}

  Asking wait_for_readers(const Peer& writer, Duration timeout = 1s) {
    const std::uint64_t before = marks("readers.awaited");
    Asking asking = writer.ask(timeout);
    await_mark("readers.awaited", before + 1);
    return asking;
  }
};

INSTANTIATE_TEST_SUITE_P(, Shared,
                         testing::Values(SharedBackEnd{"memory", kSteady}, SharedBackEnd{"served", served()}),
                         kByName);

TEST_P(Shared, ReadersAreInsideTogetherAndSeeTheLastWrite) {
  Guard writer = eve.lock();
  writer.write(0, bytes("first")).value();
  const detail::Epoch written = writer.epoch();
  writer.unlock().value();
  Guard one = read(ann), other = read(bob), third = read(bob);
  for (Guard* reader : {&one, &other, &third}) {
    EXPECT_TRUE(reader->shared());
    EXPECT_FALSE(reader->dirty());
    EXPECT_GE(reader->epoch(), written);
    EXPECT_EQ(text_in(*reader, 5), "first");
  }
  EXPECT_THAT(eve.domain.try_lock(), FailsWith(Errc::busy));
}

TEST_P(Shared, AWriterWaitsForEveryReaderAndKeepsLaterOnesOut) {
  Guard one = read(ann), other = read(ann), own = read(bob);
  Asking writing = wait_for_readers(bob);
  EXPECT_THAT(eve.domain.try_lock_shared(), FailsWith(Errc::busy));
  Asking reading = ask_to_read(eve);
  for (Guard* reader : {&one, &own, &other}) {
    world.run_for(30ms);
    EXPECT_FALSE(writing.done());
    reader->unlock().value();
  }
  Guard writer = writing.get().value();
  EXPECT_GT(writer.epoch(), own.epoch());
  writer.write(0, bytes("later")).value();
  EXPECT_FALSE(reading.done());
  writer.unlock().value();
  Guard late = reading.get().value();
  EXPECT_EQ(text_in(late, 5), "later");
}

TEST_P(Shared, AReaderLeavesWhileAnotherThreadOfItsPeerQueues) {
  Guard reader = read(ann);
  Asking first = wait_for_readers(bob, 10s), second = queue(ann, 10s);
  world.run_for(3s);  // Any other waiter has parked by now.
  const detail::Time began = world.now();
  reader.unlock().value();
  first.get()->unlock().value();
  EXPECT_LT(world.now() - began, 100ms);
  EXPECT_TRUE(second.get(10s));
}

TEST_P(Shared, AWriterThatTimesOutNamesAReaderAndLetsOthersIn) {
  const Guard reader = read(ann);
  const Result<Guard> refused = bob.domain.lock(20ms);
  ASSERT_THAT(refused, FailsWith(Errc::timeout));
  EXPECT_THAT(refused.error().what(), HasSubstr("shared by pid"));
  EXPECT_TRUE(record().shared);
  EXPECT_TRUE(eve.domain.try_lock_shared());
  EXPECT_THAT(bob.domain.try_lock(), FailsWith(Errc::busy));
}

TEST_P(Shared, ADeadReaderIsPassedOverAndLeavesTheDomainClean) {
  const Guard reader = read(ann);
  Asking writing = wait_for_readers(bob, 10s);
  world.run_for(5s);
  crash(ann);
  const detail::Time revoked = world.now();
  EXPECT_FALSE(writing.get()->dirty());
  EXPECT_LT(world.now() - revoked, 250ms);
}

TEST_P(Shared, AWriterThatDiesWaitingLeavesTheDomainCleanAndTheReaderInside) {
  const Guard reader = read(ann);
  const Asking writing = wait_for_readers(bob);
  world.run_for(1ms);
  crash(bob);
  checker.await_reclaim();
  EXPECT_FALSE(read(eve).dirty());
  EXPECT_THAT(eve.domain.try_lock(), FailsWith(Errc::busy));
}

TEST_P(Shared, ARevokedReaderIsToldSo) {
  Guard reader = read(ann), other = read(ann);
  revoke(ann);
  bob.lock().write(0, bytes("new")).value();
  std::array<std::byte, 3> into{};
  EXPECT_THAT(reader.read(0, into), FailsWith(Errc::revoked));
  EXPECT_THAT(reader.unlock(), FailsWith(Errc::revoked));
  EXPECT_THAT(other.unlock(), FailsWith(Errc::revoked));
}

TEST_P(Shared, AReaderIsToldOfADirtyDomainAndCannotClearIt) {
  read(ann);
  const Guard writer = bob.lock();
  crash(bob);
  for (int turn = 0; turn < 2; ++turn) {
    Guard reader = read(ann);
    reader.mark_clean();
    EXPECT_TRUE(reader.dirty());
  }
  EXPECT_TRUE(eve.lock().dirty());
}

TEST_P(Shared, AReaderCannotMakeTheDomainDirty) {
  Guard reader = read(ann);
  reader.mark_dirty();
  reader.dirty_unless_unlocked();
  reader = {};
  EXPECT_FALSE(bob.lock().dirty());
}

TEST_P(Shared, EveryChangeThroughASharedGuardIsRefused) {
  Guard reader = read(ann);
  const Write write{0, bytes("x")};
  const auto expect_refusal = [&](const auto& result, const Error& error) {
    EXPECT_FALSE(result);
    EXPECT_EQ(error.code(), Errc::invalid_argument);
    EXPECT_THAT(error.what(), HasSubstr("is shared"));
    EXPECT_TRUE(reader.held() && !reader.dirty());
  };
  for (const Result<>& result : {reader.write(0, write.bytes), reader.write_all({&write, 1}),
                                 reader.grow(2 * ann.domain.size()), truncate(reader)})
    expect_refusal(result, result.error());
  for (const Receipt& receipt :
       {append(reader, write.bytes), Transaction().append(reader, write.bytes).commit()})
    expect_refusal(receipt, receipt.error.value());
  EXPECT_EQ(text_in(reader, 1), std::string(1, '\0'));
}

TEST_P(Shared, AnUpgradeIsRefusedAtOnce) {
  Guard reader = ann.domain.lock_shared().value();
  const Result<Guard> upgraded = ann.domain.lock();
  ASSERT_THAT(upgraded, FailsWith(Errc::invalid_argument));
  EXPECT_THAT(upgraded.error().what(), HasSubstr("cannot be upgraded"));
  EXPECT_TRUE(Column(ann.domain).append(bytes("row")).is(Errc::invalid_argument));
  EXPECT_THAT(ann.domain.grow(1), FailsWith(Errc::invalid_argument));
  EXPECT_THAT(ann.table.remove(kDomainName), FailsWith(Errc::invalid_argument));
  reader.unlock().value();
  EXPECT_TRUE(ann.domain.lock());
}

TEST_P(Shared, AThreadReadsTwiceUnlessThatWouldWaitForItself) {
  Guard reader = ann.domain.lock_shared().value();
  EXPECT_TRUE(ann.domain.lock_shared());
  Asking writing = wait_for_readers(bob);
  EXPECT_THAT(ann.domain.lock_shared(), FailsWith(Errc::invalid_argument));
  reader.unlock().value();
  EXPECT_TRUE(writing.get());
}

TEST_P(Shared, TriesThatMeetOnlyEachOtherAllSucceed) {
  for (int round = 0; round < 20; ++round) {
    std::vector<Asking> tries;
    for (const Peer* peer : {&ann, &bob, &eve, &eve})
      tries.push_back(peer->process.async([peer] { return peer->domain.try_lock_shared(); }));
    std::vector<Guard> guards;
    guards.reserve(tries.size());
    for (Asking& one : tries) guards.push_back(one.get().value());
    guards.clear();
    ann.lock();
  }
}

TEST_P(Shared, ARemovalAndAGrowthWaitForReaders) {
  Guard reader = read(ann);
  const std::uint64_t size = ann.domain.size();
  EXPECT_THAT(bob.table.remove(kDomainName, 10ms), FailsWith(Errc::timeout));
  EXPECT_THAT(bob.domain.grow(size + 4096, 10ms), FailsWith(Errc::timeout));
  reader.unlock().value();
  bob.domain.grow(size + 4096).value();
  std::array<std::byte, 8> into{};
  EXPECT_TRUE(read(ann).read(size, into));
  bob.table.remove(kDomainName).value();
  read(Peer{eve.process, eve.table, eve.table.domain("successor").value()});
  EXPECT_THAT(ann.domain.lock_shared(), FailsWith(Errc::deleted));
}

TEST_P(Shared, ReadsOfSeveralColumnsDoNotWaitForReaders) {
  const std::array columns{Column(bob.domain)};
  columns.front().append(bytes("row")).value();
  Guard reader = read(ann);
  EXPECT_EQ(read_all(columns, 100ms)->front().rows.size(), 1U);
  EXPECT_EQ(read_rows(reader)->rows.size(), 1U);
  std::array<std::byte, 3> last{};
  EXPECT_EQ(read_last(reader, last).value(), 3U);
  EXPECT_TRUE(columns.front().append(bytes("late"), 10ms).is(Errc::timeout));
}

TEST_P(Shared, AReaderLeavesWhileItsPeerHasTheLockAndWaitsForThatReader) {
  const Domain later = ann.table.domain("later").value();
  Guard reader = read(ann), owner = later.lock().value();
  auto looking = ann.process.async([&] { return bounds_all(std::array{Column(ann.domain), Column(later)}); });
  world.run_for(10ms);
  reader.unlock().value();
  owner.unlock().value();
  EXPECT_TRUE(looking.get());
  EXPECT_TRUE(bob.domain.lock(250ms));
}

TEST_P(Shared, TheOfficeTakesNoColumnThatHasReaders) {
  OfficeHolder steward(eve);
  Guard reader = read(ann);
  steward.open();
  EXPECT_FALSE(steward.take(20ms));
  reader.unlock().value();
  bob.lock();
  EXPECT_TRUE(steward.take(200ms));
}

TEST_P(Shared, AMutexRecoversAloneBeforeItsReadersEnter) {
  ann.lock().mark_dirty();
  int recoveries = 0;
  Mutex mutex(bob.domain, [&](Guard& guard) {
    ++recoveries;
    guard.write(0, bytes("whole")).value();
    guard.mark_clean();
  });
  const std::shared_lock lock(mutex);
  EXPECT_EQ(text_in(mutex.shared_guard(), 5), "whole");
  EXPECT_TRUE(bob.process.async([&] { return std::shared_lock(mutex, 1s).owns_lock(); }).get());
  EXPECT_EQ(recoveries, 1);
  EXPECT_FALSE(mutex.try_lock_for(1s));
  EXPECT_THROW(mutex.lock(), Error);
}

// Format 5 gave the office a request of all ones, and its records are not rewritten.
TEST(SharedFormat, TheOfficesRecordsAreNeverShared) {
  for (const detail::Request request : {detail::kOfficesRequest, detail::kLoansRequest}) {
    const Record record{.request = request};
    EXPECT_EQ(detail::unpack<Record>(pack(record)), record);
  }
  const Record last{.owned = true, .request = detail::kLastRequest, .shared = true};
  EXPECT_EQ(detail::unpack<Record>(pack(last)), last);
}

TEST(SharedCosts, AHoldWritesOnlyItsOwnSlot) {
  Trio trio;
  for (const Peer* peer : trio.peers) read(*peer);
  Guard guard;
  const Meter meter(trio, trio.ann);
  EXPECT_EQ(trio.accesses([&] { guard = trio.ann.domain.lock_shared().value(); }), 4U);
  EXPECT_EQ(trio.accesses([&] { guard.unlock().value(); }), 1U);
  EXPECT_EQ(meter.writes(trio.slot(trio.ann)), 2);
}

TEST(SharedCosts, OneWriterThatMeetsNoReaderEndsTheSharing) {
  Trio trio;
  read(trio.ann);
  trio.bob.lock();
  EXPECT_FALSE(trio.record().shared);
}

// They start together on a domain that is not shared, so all of them queue at first.
TEST(SharedCosts, ThirtyTwoReadersGetTwentyTimesTheRateOfOne) {
  const auto holds_of = [](std::uint32_t readers, const sim::WorldOptions& world, Duration span) {
    Cluster cluster({.seats = 32, .world = world});
    std::uint64_t holds = 0;
    bool running = true;
    std::vector<sim::Task<void>> tasks;
    for (const Peer* peer : cluster.join_many(readers)) {
      tasks.push_back(peer->process.async([&, peer] {
        while (running) {
          ++holds;
          Guard guard = peer->domain.lock_shared().value();
          text_in(guard, 64);
        }
      }));
    }
    cluster.world.run_for(span);
    holds = 0;
    cluster.world.run_for(span);
    const std::uint64_t counted = holds;
    running = false;
    for (sim::Task<void>& task : tasks) task.get();
    return counted;
  };
  EXPECT_GE(holds_of(32, {}, 2ms), 20 * holds_of(1, {}, 2ms));
  EXPECT_GE(holds_of(32, served(), 40ms), 20 * holds_of(1, served(), 40ms));
}

TEST(SharedFairness, ReadersThatAlwaysOverlapDoNotStarveAWriter) {
  Cluster cluster;
  const std::vector<Peer*> peers = cluster.join_many(4);
  bool running = true;
  std::vector<sim::Task<void>> tasks;
  for (int thread = 0; thread < 8; ++thread) {
    const Peer* peer = peers[thread % peers.size()];
    tasks.push_back(peer->process.async([&, peer, thread] {
      while (running) {
        const Guard guard = peer->domain.lock_shared().value();
        peer->process.sleep_for(100us + thread * 13us);
      }
    }));
  }
  for (int turn = 0; turn < 20; ++turn) {
    cluster.world.run_for(300us);
    EXPECT_TRUE(peers[turn % peers.size()]->domain.lock(2ms));
  }
  running = false;
  for (sim::Task<void>& task : tasks) task.get();
}

// A write that is cut in half may still give a false alarm, so these deaths leave each line whole.
TEST(SharedDeath, AReaderLeavesTheDomainCleanAtEveryStep) {
  for (const bool seat_is_reused : {false, true}) {
    at_every_step_of_a_cluster(
        [&](Cluster& cluster, std::uint64_t step) {
          const std::vector<Peer*> peers = cluster.join_many(2);
          const Peer &reader = *peers[0], &writer = *peers[1];
          if (seat_is_reused) cluster.stall_sweeper(writer);
          const bool struck = cluster.interrupt(
              reader.process, step, [&] { reader.process.kill(Fate::landed); },
              [&] {
                for (int turn = 0; turn < 2; ++turn) reader.domain.lock_shared().value();
              });
          cluster.crash(reader, Fate::landed);
          if (seat_is_reused) cluster.join();
          EXPECT_FALSE(writer.lock().dirty());
          return struck;
        },
        {.seats = 2});
  }
}

// The repairer has read the slot of a writer that waits for a reader, and stalls before it asks whether that
// writer is revoked.
TEST(SharedDeath, AWriterThatHadStoppedWaitingLeavesTheDomainDirty) {
  Trio trio;
  trio.stall_sweepers();
  Guard reader = read(trio.ann);
  Asking writing = trio.bob.ask();
  trio.await_mark("readers.awaited");
  detail::Member& member = *detail::Access::peer(trio.eve.table).present_tenure()->member;
  member.fabric.invalidate(trio.lines().record(), detail::kLineBytes);
  member.fabric.invalidate(trio.slot(trio.eve), detail::kLineBytes);
  member.fabric.fence();
  detail::DomainView view(member, kDomainIndex);
  detail::Repair repair(view, view.inherit_slot(), trio.bob.seat(), detail::kNever);
  ASSERT_TRUE(view.load_slot(trio.bob.seat()).awaits_readers) << kSceneNotSet;
  reader.unlock().value();
  const Guard writer = writing.get().value();
  trio.crash(trio.bob, Fate::landed);
  ASSERT_TRUE(repair.scan(nullptr) && repair.finish()) << kSceneNotSet;
  EXPECT_EQ(detail::Repair::confirm(std::array{&repair}), 1U);
  EXPECT_TRUE(trio.record().dirty);
}

TEST(SharedDeath, AReaderFindsATransactionWholeAtEveryStep) {
  at_every_step([](std::uint64_t step) {
    Trio trio;
    trio.ann.lock().write(0, bytes("aa")).value();
    read(trio.eve);
    const std::array writes{Write{0, bytes("b")}, Write{1, bytes("b")}};
    const bool struck = trio.interrupt(
        trio.ann.process, step, [&] { trio.ann.process.kill(); },
        [&] { trio.ann.lock().write_all(writes).value(); });
    trio.crash(trio.ann);
    trio.checker.await_reclaim();
    Guard first = read(trio.eve), second = read(trio.bob);
    EXPECT_THAT(text_in(first, 2), testing::AnyOf("aa", "bb"));
    EXPECT_EQ(text_in(second, 2), text_in(first, 2));
    return struck;
  });
}

TEST(SharedDamage, AWriterWaitsForAReaderWhoseSlotLooksTorn) {
  Trio trio;
  read(trio.ann);
  Guard reader = read(trio.bob);
  trio.turn_back(trio.slot(trio.bob));
  EXPECT_FALSE(trio.eve.domain.lock(5ms));
  reader.unlock().value();
  EXPECT_TRUE(trio.eve.domain.lock(1s));
}

// The record before the hidden write is not shared, and its holder has died since.
TEST(SharedDamage, AMendedRecordStillHasItsReaders) {
  Trio trio;
  trio.stall_sweepers();
  const Guard opener = read(trio.ann), reader = read(trio.bob);
  trio.crash(trio.ann);
  trio.turn_back(trio.lines().record());
  EXPECT_THAT(trio.eve.domain.lock(20ms), FailsWith(Errc::timeout));
  EXPECT_EQ(trio.marks("repair.torn_record"), 1U);
}

TEST(SharedJoiner, AWriterWaitsForAReaderThatItHasNotHeardOf) {
  Trio trio;
  read(trio.ann);
  trio.stall_heartbeat(trio.bob);
  trio.stall_sweeper(trio.bob);
  const Guard reader = read(trio.join());
  EXPECT_THAT(trio.bob.domain.try_lock(), FailsWith(Errc::busy));
}

}  // namespace
}  // namespace fablock::test
