// What must stay true while calls give their locks back in an outage, in the simulator.
#include "catalogue/lines.hpp"
#include "sim/net/servers.hpp"
#include "tests/raw/plain.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using testing::ElementsAre;
using testing::IsEmpty;

struct Trial {
  explicit Trial(std::chrono::milliseconds lease = 60s) : process(formatted(world, lease)) {}

  static sim::Process& formatted(sim::World& world, std::chrono::milliseconds lease) {
    world.format({.peers = 4, .domains = 8, .size = 4 << 20, .dead_after = lease, .stripes = 2});
    return world.start_process();
  }
  void stall(std::uint32_t stripe, Duration length) {
    world.servers().wires().cut(process.number(), world.servers().server(stripe).machine(), length);
  }
  bool is_unsettled() { return read_root(world.memory(), world.layout()).unsettled.stripes != 0; }
  Texts faults() { return check_catalogue(world.memory(), world.layout()); }

  sim::World world{{.servers = {{}}}};
  sim::Process& process;
  Table table = process.open().value();
  Table rival = world.start_process().open().value();
  // The domains are dealt in turn, from stripe 1.
  Domain far = table.domain("far", kPage).value();
  Domain near = rival.domain("near", kPage).value();
};

// The creator alone is cut off. With the long lease its writes land late, and with the short one it is
// revoked.
TEST(Outages, AnAbandonedCreationNeverOverwritesTheNext) {
  for (const auto& [lease, reuses_index] : {std::pair(60s, false), {60s, true}, {4s, false}, {4s, true}}) {
    int unsettled = 0;
    for (Duration moment{}; !HasFailure(); moment += 100us) {
      SCOPED_TRACE(detail::text(lease.count(), " s, ", reuses_index, ", ", moment.count(), " ns"));
      Trial trial(lease);
      if (reuses_index) {
        trial.rival.domains(Texts{"one", "two"}, kPage).value();
        trial.rival.remove_all(Texts{"one", "two"}).value();
      }
      auto creator = trial.process.async([&] { return trial.table.domain("new", kPage, 100ms); });
      trial.world.run_for(moment);
      if (creator.done()) break;
      trial.stall(1, 15s);
      const bool made = bool(creator.get());
      unsettled += trial.is_unsettled() ? 1 : 0;
      EXPECT_TRUE(trial.near.grow(2 * kPage, 1s));
      EXPECT_THAT(trial.faults(), IsEmpty());

      Guard next = trial.rival.domains(Texts{"a", "b"}, 2 * kPage, 20s)->back().lock(20s).value();
      for (const char* name : {"a", "far"})
        Column(trial.rival.find(name).value()).append(bytes("row"), 20s).value();
      append(next, bytes("row")).value();
      trial.world.run_for(15s);
      EXPECT_TRUE(trial.world.start_process().open()->find("b")->try_lock().is(Errc::busy));
      for (const char* name : {"a", "b"})
        EXPECT_THAT(rows_unlocked(Column(trial.rival.find(name).value())), ElementsAre("row"));
      EXPECT_EQ(bool(trial.rival.find("new")), made);
      EXPECT_FALSE(trial.is_unsettled());
      EXPECT_THAT(trial.faults(), IsEmpty());
    }
    EXPECT_GT(unsettled, 0);
  }
}

// Its creation begins by recovering from the first.
TEST(Outages, ASecondOutageLeavesTheCatalogueFreeToo) {
  for (Duration moment{}; !HasFailure(); moment += 150us) {
    SCOPED_TRACE(moment.count());
    Trial trial;
    trial.process.before_write(trial.world.layout().domain(3).record(), [&] { trial.stall(1, 3s); });
    ASSERT_TRUE(trial.table.domain("new", kPage, 100ms).is(Errc::timeout));
    trial.world.run_for(3s);
    ASSERT_TRUE(trial.is_unsettled());
    auto creator = trial.process.async([&] { return trial.table.domain("new", kPage); });
    trial.world.run_for(moment);
    if (creator.done()) break;
    trial.stall(1, 6s);
    EXPECT_TRUE(trial.near.grow(2 * kPage, 4s));
    EXPECT_TRUE(creator.get());
    EXPECT_FALSE(trial.is_unsettled());
    EXPECT_THAT(trial.faults(), IsEmpty());
  }
}

// The next domain gets the pages to which the growth was copying.
TEST(Outages, AnAbandonedGrowthNeverOverwritesTheNextDomain) {
  int unsettled = 0;
  for (Duration moment{}; !HasFailure(); moment += 150us) {
    SCOPED_TRACE(moment.count());
    Trial trial;
    Column(trial.far).append(bytes("old")).value();
    trial.rival.domains(Texts{"in-the-way", "beside-it"}, kPage).value();
    auto grower = trial.process.async([&] { return trial.far.grow(2 * kPage); });
    trial.world.run_for(moment);
    if (grower.done()) break;
    trial.stall(1, 8s);
    trial.world.run_for(3s);
    unsettled += trial.is_unsettled() ? 1 : 0;
    const Column next(trial.rival.domain("next", 2 * kPage, 20s).value());
    next.append(bytes("new")).value();
    EXPECT_TRUE(grower.get());
    EXPECT_THAT(rows_unlocked(next), ElementsAre("new"));
    EXPECT_THAT(rows_unlocked(Column(trial.rival.find("far").value())), ElementsAre("old"));
    EXPECT_EQ(trial.rival.find("far")->size(), 2 * kPage);
    EXPECT_THAT(trial.faults(), IsEmpty());
  }
  EXPECT_GT(unsettled, 0);
}

// Only the creator is cut off, and its writes to stripe 1 stay on their way.
void unsettle(Trial& trial, detail::DomainIndex next) {
  trial.process.before_write(trial.world.layout().domain(next).record(), [&] { trial.stall(1, 10s); });
  ASSERT_TRUE(trial.table.domain("new", kPage, 100ms).is(Errc::timeout));
  ASSERT_TRUE(trial.is_unsettled());
}

TEST(Outages, UnsettledStripeKeepsChangesDomainLocked) {
  for (const bool removes : {false, true}) {
    Trial trial;
    sim::Process& changer = trial.world.start_process();
    const Table table = changer.open().value();
    const Domain theirs = trial.rival.find("far").value();
    unsettle(trial, 3);
    auto change =
        changer.async([&] { return removes ? table.remove("far") : table.find("far")->grow(2 * kPage); });
    for (int turn = 0; turn < 3; ++turn) {
      trial.world.run_for(300ms);
      EXPECT_TRUE(theirs.lock(250ms));
    }
    EXPECT_FALSE(change.done());
    EXPECT_TRUE(change.get());
    EXPECT_THAT(trial.faults(), IsEmpty());
  }
}

TEST(Outages, UnsettledStripeHidesDamageFromCheck) {
  Trial trial;
  const detail::Layout& layout = trial.world.layout();
  const detail::Address bucket = bucket_line(layout, bucket_of(layout, "later"));
  const detail::Line older = read_line(trial.world.memory(), bucket);
  trial.rival.domains(Texts{"later", "even"}, kPage).value();
  unsettle(trial, 5);
  EXPECT_THAT(trial.faults(), IsEmpty());
  write_line(trial.world.memory(), bucket, older);
  trial.world.memory().complete();
  EXPECT_THAT(trial.faults(), testing::Contains(testing::HasSubstr("'later' cannot be found")));
}

TEST(Outages, ALockerFindsAGrowthWithoutStripeZero) {
  Trial trial;
  write_text(trial.far, 0, "old");
  trial.rival.domain("in-the-way", kPage).value();
  const Domain theirs = trial.rival.find("far").value();
  theirs.grow(8 * kPage).value();
  write_text(theirs, 0, "new");
  trial.stall(0, 10s);
  Guard guard = trial.far.lock(1s).value();
  EXPECT_EQ(read_text(guard, 0, 3), "new");
  EXPECT_EQ(trial.far.size(), 8 * kPage);
}

// Only the catalogue can say whether the dead holder was deleting the domain.
TEST(Outages, ALockerAfterADeathWaitsForStripeZeroWithNoLock) {
  Trial trial;
  sim::Process& victim = trial.world.start_process();
  const Guard held = victim.open()->find("far")->lock().value();
  victim.kill();
  trial.world.revoke(victim.identity().seat, victim.identity().life);
  trial.world.run_for(1s);
  trial.stall(0, 5s);
  auto locker = trial.process.async([&] { return bool(trial.far.lock()); });
  trial.world.run_for(1s);
  EXPECT_TRUE(trial.rival.find("far")->lock(1s));
  EXPECT_TRUE(locker.get());
}

// The outage begins while they stand in the domain's queue.
TEST(Outages, ChangesOfTheCatalogueWaitForStripeZeroWithNoLock) {
  for (const bool removes : {false, true}) {
    Trial trial;
    const Domain theirs = trial.rival.find("far").value();
    Guard in_the_way = theirs.lock().value();
    auto change =
        trial.process.async([&] { return removes ? trial.table.remove("far") : trial.far.grow(2 * kPage); });
    trial.world.run_for(100ms);
    trial.stall(0, 5s);
    in_the_way.unlock().value();
    trial.world.run_for(1s);
    EXPECT_TRUE(theirs.lock(1s));
    EXPECT_TRUE(change.get());
  }
}

}  // namespace
}  // namespace fablock::test
