// Whose rows a guard fences, in the simulator.
#include "platform/caller.hpp"

#include "fablock/raw.hpp"
#include "tests/submit/serving.hpp"

namespace fablock::test {
namespace {

using detail::Caller;
using detail::ScopedCaller;
using testing::ElementsAre;

class Callers : public testing::Test {
 protected:
  Guard lead() { return ann.table.domain("leader", kPage)->lock().value(); }

  // Returns once the peer has a new life, and another thread has been told.
  void depose() {
    scene.revoke(ann);
    scene.world.run_for(100ms);
    ann.process
        .async([&] {
          while (!plans.domain().lock()) continue;
        })
        .get();
  }

  bool fenced() {
    const Receipt submitted = plans.submit(bytes("row"))->wait().value();
    const Receipt appended = plans.append(bytes("row"));
    EXPECT_EQ(submitted.outcome, appended.outcome);
    EXPECT_TRUE(appended || appended.is(Errc::revoked));
    return !appended;
  }

  bool fenced_as(const Caller::Pointer& caller) {
    const ScopedCaller acting(ann.process.platform(), caller);
    return fenced();
  }

  template <class Body>
  void as(const Caller::Pointer& caller, Body&& body) {
    const ScopedCaller acting(ann.process.platform(), caller);
    body();
  }

  Scene scene{1, table_with_offers()};
  Peer& ann = scene.join();
  Peer& bob = scene.join();
  const Column plans = ann.column("plans");
  const Caller::Pointer helper = std::make_shared<Caller>();
};

TEST_F(Callers, MovedGuardRowsLandLate) {
  Guard leading = ann.process.async([&] { return lead(); }).get();
  depose();
  EXPECT_TRUE(fenced());
  leading = {};
  EXPECT_FALSE(fenced());
}

TEST_F(Callers, NeighboursMoveUnfencesLeader) {
  std::vector<Guard> shared;
  shared.push_back(lead());
  as(helper, [&] { shared.reserve(2 * shared.capacity()); });
  depose();
  EXPECT_TRUE(fenced());
  shared.clear();
  EXPECT_FALSE(fenced() || fenced_as(helper));
}

TEST_F(Callers, ALentGuardFencesBothUntilItIsLetGo) {
  Guard leading = lead();
  as(helper, [&] { leading.write(0, bytes("lent")).value(); });
  Guard moved = std::move(leading);
  depose();
  EXPECT_TRUE(fenced_as(helper));
  EXPECT_TRUE(fenced());
  EXPECT_FALSE(fenced_as(std::make_shared<Caller>()));
  moved = {};
  EXPECT_FALSE(fenced_as(helper));
}

TEST_F(Callers, AnOldGuardFencesOneThatAlsoHasANewerOne) {
  Guard parcel;
  as(helper, [&] { parcel = lead(); });
  depose();
  const Guard newer = ann.table.domain("other", kPage)->lock().value();
  const Guard older = std::move(parcel);
  EXPECT_TRUE(fenced());
}

TEST_F(Callers, AGuardFencesThoseInsideItsCallerAndNotThoseOutside) {
  const auto inner = std::make_shared<Caller>(std::vector{helper});
  for (const Caller::Pointer& leader : {inner, helper}) {
    Guard leading;
    as(leader, [&] { leading = lead(); });
    depose();
    EXPECT_TRUE(fenced_as(inner));
    EXPECT_EQ(fenced_as(helper), leader == helper);
  }
}

TEST_F(Callers, DeposedThreadAppendsThroughNewGuard) {
  const Guard leading = lead();
  depose();
  bob.column("plans").append(bytes("new leader")).value();
  EXPECT_TRUE(plans.domain().lock().is(Errc::revoked));
  Guard column = plans.domain().lock().value();
  EXPECT_TRUE(truncate(column).is(Errc::revoked));
  EXPECT_TRUE(append(column, bytes("old leader")).is(Errc::revoked));
  EXPECT_TRUE(Transaction().append(column, bytes("old leader")).commit().is(Errc::revoked));
  EXPECT_TRUE(Transaction().truncate(column, bounds(column)->tail).commit().is(Errc::revoked));
  EXPECT_TRUE(column.unlock()) << "the present life is sound";
  EXPECT_THAT(rows_locked(bob.column("plans")), ElementsAre("new leader"));
}

}  // namespace
}  // namespace fablock::test
