// Narrow races around a row that its decider has committed and its other column has not.
#include <gtest/gtest-spi.h>

#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The other column gets the higher epoch, so that the first is the decider.
std::vector<Guard> lock_pair(const Peer& peer, const std::string& decider, const std::string& other) {
  std::vector<Guard> guards(2);
  guards[0] = peer.column(decider).domain().lock().value();
  while (guards[1].epoch() <= guards[0].epoch()) {
    if (guards[1].held()) guards[1].unlock().value();
    guards[1] = peer.column(other).domain().lock().value();
  }
  return guards;
}

detail::Address record_of(Scene& scene, const std::string& name) {
  return scene.world.layout().domain(scene.entry(name).index).record();
}

void die_after_deciding(Scene& scene, const std::string& decider, const std::string& other,
                        const std::string& row) {
  Peer& victim = scene.join();
  std::vector<Guard> guards = lock_pair(victim, decider, other);
  Draft draft(guards, bytes(row));
  victim.process.before_write(record_of(scene, other), [&] { victim.process.kill(sim::Fate::lost); });
  std::ignore = draft.commit();
  ASSERT_FALSE(victim.process.alive());
}

// Leaves a row past the other column's tail, which makes readers look for a promise.
void abandon_row(const Peer& peer, const std::string& decider, const std::string& other) {
  std::vector<Guard> guards = lock_pair(peer, decider, other);
  EXPECT_FALSE(Draft(guards, bytes("abandoned")).error());
}

// Runs `look` in a peer of its own, held at that step while `meanwhile` runs.
bool hold_reader(Scene& scene, std::uint64_t step, const std::function<void()>& meanwhile,
                 const std::function<void(const Column&)>& look) {
  Peer& reader = scene.join();
  sim::Process& bystander = scene.world.start_process();
  const Column column = reader.column("other");
  return scene.interrupt(
      reader, step, [&] { bystander.async(meanwhile).get(); }, [&] { look(column); });
}

TEST(Promises, AReaderHeldAtAnyStepFindsThePromiseThatIsDeliveredMeanwhile) {
  in_every_scene([](Scene& scene, std::uint64_t step) {
    const Column decider = scene.join().column("decider");
    die_after_deciding(scene, "decider", "other", "row");
    const auto reuse_the_decider = [&] {
      truncate_all(decider);
      decider.append(bytes(pattern(kPage - 32))).value();
    };
    return hold_reader(scene, step, reuse_the_decider,
                       [](const Column& other) { EXPECT_EQ(as_text(other.read()->bytes), "row"); });
  });
}

TEST(Promises, ARepairerHeldAtAnyStepFindsThePromiseThatIsDeliveredMeanwhile) {
  in_every_scene([](Scene& scene, std::uint64_t step) {
    Peer& quick = scene.join();
    die_after_deciding(scene, "decider", "other", "row");
    Peer& slow = scene.join();
    Guard guard = slow.column("other").domain().lock().value();
    const auto reuse_the_decider = [&] {
      truncate_all(quick.column("decider"));
      quick.column("decider").append(bytes(pattern(kPage - 32))).value();
    };
    return scene.interrupt(
        slow, step, [&] { quick.process.async(reuse_the_decider).get(); },
        [&] { EXPECT_EQ(as_text(read_rows(guard)->bytes), "row"); });
  });
}

TEST(Promises, AReaderHeldAtAnyStepFindsTheRowThatItsWriterFinishesMeanwhile) {
  in_every_scene([](Scene& scene, std::uint64_t step) {
    Peer& writer = scene.join();
    std::vector<Guard> guards = lock_pair(writer, "decider", "other");
    Draft draft(guards, bytes("row"));
    bool decided = false;
    bool go_on = false;
    writer.process.before_write(record_of(scene, "other"), [&] {
      decided = true;
      scene.world.run_until([&] { return go_on; });
    });
    auto commit = writer.process.async([&] { return draft.commit_and_unlock(); });
    EXPECT_TRUE(scene.world.run_until([&] { return decided; }));
    const auto finish = [&] {
      go_on = true;
      scene.world.run_until([&] { return commit.done(); });
    };
    const bool struck = hold_reader(
        scene, step, finish, [](const Column& other) { EXPECT_EQ(as_text(other.read()->bytes), "row"); });
    finish();
    EXPECT_TRUE(commit.get());
    return struck;
  });
}

TEST(Promises, AReaderNeverTakesAnAbandonedListForTheNextDomainsPromises) {
  in_every_scene([](Scene& scene, std::uint64_t step) {
    const Peer& ann = scene.join();
    abandon_row(ann, "decider", "other");
    const auto decide_at_the_same_index_and_tail = [&] {
      ann.table.remove("decider").value();
      ann.column("successor", 2 * kPage);
      ann.column("third", 2 * kPage);
      die_after_deciding(scene, "successor", "third", "row");
    };
    return hold_reader(scene, step, decide_at_the_same_index_and_tail,
                       [](const Column& other) { EXPECT_EQ(other.bounds()->tail, 0U); });
  });
}

TEST(Promises, APromiseToADeletedColumnDoesNotReachItsSuccessor) {
  Scene scene;
  const Peer& ann = scene.join();
  die_after_deciding(scene, "decider", "other", "row");
  ann.table.remove("other").value();
  const Column successor = ann.column("other");
  EXPECT_THAT(rows_locked(ann.column("decider")), ElementsAre("row"));
  abandon_row(ann, "decider", "other");
  EXPECT_THAT(rows_unlocked(successor), IsEmpty());
}

TEST(Promises, ALateDeliveryDoesNotUndoANewerOne) {
  Scene scene;
  const Peer& ann = scene.join();
  die_after_deciding(scene, "first", "other", "one");
  die_after_deciding(scene, "second", "other", "two");
  for (const char* decider : {"second", "first"}) ann.table.remove(decider).value();
  EXPECT_THAT(rows_locked(ann.column("other")), ElementsAre("one", "two"));
}

TEST(Promises, ADecidersRepairerMayOverwriteTheListAndDie) {
  Scene scene;
  const Peer& ann = scene.join();
  die_after_deciding(scene, "decider", "other", "row");
  Peer& victim = scene.join();
  Guard guard = victim.column("decider").domain().lock().value();
  EXPECT_FALSE(Draft(guard, bytes("over the list")).error());
  victim.process.kill();
  for (const char* name : {"other", "decider"})
    EXPECT_THAT(rows_locked(ann.column(name)), ElementsAre("row"));
}

// One flipped bit, a word of garbage, and a blank line. A reader sees the last only once the promise has been
// delivered, or the column repaired.
TEST(Promises, DamagedPromisedRowVanishes) {
  const std::array<std::function<void(detail::Line&)>, 3> damages{
      [](detail::Line& line) { line[0] ^= 1; }, [](detail::Line& line) { line[1] = ~line[1]; },
      [](detail::Line& line) { line = {}; }};
  for (const bool delivered : {false, true}) {
    for (const auto& damage : std::span(damages).first(delivered ? 3 : 2)) {
      Scene scene;
      const Peer& ann = scene.join();
      die_after_deciding(scene, "decider", "other", "row");
      if (delivered) rows_locked(ann.column("decider"));
      const detail::Address header = scene.entry("other").extent.address;
      detail::Line line = detail::read_line(scene.world.memory(), header);
      damage(line);
      detail::write_line(scene.world.memory(), header, line);

      const Column other = ann.column("other");
      other.domain().lock().value();
      EXPECT_TRUE(other.read().is(Errc::corrupt));
      EXPECT_GT(other.append(bytes("next")).position, 0U);
      EXPECT_TRUE(other.read().is(Errc::corrupt));
    }
  }
}

// The second death must outdate what the survivor found out after the first.
TEST(Promises, APromisedRowWhoseHeaderIsZeroedBeforeItsDeliveryVanishes) {
  Scene scene;
  const Peer& ann = scene.join();
  for (const auto& [decider, other] : {std::pair("a", "b"), {"c", "d"}}) {
    die_after_deciding(scene, decider, other, "row");
    detail::write_line(scene.world.memory(), scene.entry(other).extent.address, {});
    EXPECT_GT(ann.column(other).append(bytes("next")).position, 0U);
    EXPECT_TRUE(ann.column(other).read().is(Errc::corrupt));
  }
}

TEST(Promises, ADeciderOnAnotherStripeIsAskedThoughAnOwnerHasComeBetween) {
  Scene scene{1, {.peers = 4, .domains = 4, .size = 1 << 20, .stripes = 2}};
  const Peer& ann = scene.join();
  for (const char* name : {"decider", "other"}) ann.column(name).append(bytes("old")).value();
  const Position tail = ann.column("other").bounds()->tail;
  die_after_deciding(scene, "decider", "other", "row");
  detail::write_line(scene.world.memory(), scene.entry("other").extent.address + tail * detail::kLineBytes,
                     {});
  ann.column("other").domain().lock().value();
  EXPECT_GT(ann.column("other").append(bytes("next")).position, tail);
}

TEST(Promises, DamagedPromisesAreNamedAndTheirColumnCanStillBeDeleted) {
  Scene scene;
  const Peer& ann = scene.join();
  die_after_deciding(scene, "decider", "other", "row");
  detail::write_word(scene.world.memory(), scene.entry("decider").extent.address + detail::kLineBytes, 1);
  for (const char* name : {"other", "decider"})
    EXPECT_TRUE(ann.column(name).append(bytes("next")).is(Errc::corrupt));
  EXPECT_TRUE(ann.table.remove("decider"));
}

}  // namespace
}  // namespace fablock::test
