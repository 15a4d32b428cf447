// What a thread's own guards mean for its other calls, and what a guard does when its link is cut.
#include "fablock/mutex.hpp"
#include "fablock/submit.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

TEST(ADeposedLeader, ChangesNothingUntilItLetsGoThoughAnotherThreadWasTold) {
  Scene scene;
  Peer& ann = scene.join();
  const std::vector<Column> columns = ann.columns({"a", "b"});
  Guard leadership = ann.table.domain("leader")->lock().value();
  scene.revoke(ann);
  ann.process
      .async([&] {
        while (!columns[0].domain().lock()) continue;
      })
      .get();

  EXPECT_TRUE(columns[0].domain().lock().is(Errc::revoked));
  EXPECT_TRUE(columns[0].append(bytes("late")).is(Errc::revoked));
  EXPECT_TRUE(columns[0].submit(bytes("late"))->wait()->is(Errc::revoked));
  EXPECT_TRUE(append_all(columns, bytes("late")).is(Errc::revoked));
  EXPECT_TRUE(fablock::truncate_all(columns).is(Errc::revoked));
  EXPECT_TRUE(ann.table.remove("b").is(Errc::revoked));
  EXPECT_FALSE(leadership.check().error().transient());
  EXPECT_THAT(rows_unlocked(columns[0]), IsEmpty());

  leadership = ann.table.domain("leader")->lock().value();
  EXPECT_TRUE(append_all(columns, bytes("elected again")));
  EXPECT_TRUE(columns[0].append(bytes("elected again")));
}

TEST(AWaitForOneself, IsRefusedAtOnceInsideAMutex) {
  Scene scene;
  Peer& ann = scene.join();
  const Column column = ann.column("x");
  Mutex mutex(column.domain(), [](Guard&) {});
  mutex.lock();
  EXPECT_THROW(mutex.lock(), Error);
  EXPECT_FALSE(mutex.try_lock_for(1h));
  EXPECT_THAT(column.domain().lock().error().what(), HasSubstr("wait for itself"));
  EXPECT_TRUE(column.append(bytes("row")).is(Errc::invalid_argument));
  EXPECT_TRUE(ann.table.remove("x").is(Errc::invalid_argument));
  EXPECT_TRUE(column.domain().try_lock().error().transient());

  auto other_thread = ann.process.async([&] { return bool(column.append(bytes("row"))); });
  scene.world.run_for(1ms);
  mutex.unlock();
  EXPECT_TRUE(other_thread.get());
  EXPECT_TRUE(column.domain().lock());
}

class CutOff : public testing::Test {
 protected:
  CutOff() {
    world.format({.peers = 2, .domains = 4, .size = 1 << 20, .dead_after = 60s});
    table = process.open().value();
    guard = table->domain("x")->lock().value();
    process.cut_off_for(15s);
  }

  template <class Call>
  void expect_to_give_up(Call&& call) {
    const detail::Time start = world.now();
    EXPECT_TRUE(call().is(Errc::unavailable));
    EXPECT_LT(world.now() - start, 3s);
  }

  sim::World world{{.servers = sim::ServerOptions{}}};
  sim::Process& process = world.start_process();
  std::optional<Table> table;
  Guard guard;
};

TEST_F(CutOff, AGuardGivesUpOnEachCallAndKeepsItsLock) {
  std::array<std::byte, 4> found{};
  expect_to_give_up([&] { return guard.check(); });
  expect_to_give_up([&] { return guard.write(0, bytes("late")); });
  expect_to_give_up([&] { return guard.read(0, found); });
  EXPECT_TRUE(guard.dirty());
  world.run_for(15s);
  EXPECT_TRUE(guard.check());
  EXPECT_TRUE(guard.write(0, bytes("next")));
  EXPECT_TRUE(guard.read(0, found));
  EXPECT_EQ(as_text(found), "next");
}

TEST_F(CutOff, AnUnlockGivesUpAndTheDomainIsFreedOnceTheLinkIsBack) {
  expect_to_give_up([&] { return guard.unlock(); });
  EXPECT_FALSE(world.start_process().open()->find("x")->lock(30s)->dirty());
}

}  // namespace
}  // namespace fablock::test
