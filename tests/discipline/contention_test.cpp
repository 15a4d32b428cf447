// Peers that contend for a column keep the rules of monitor.hpp, and so do those that outlive one of them.
#include "tests/discipline/watched_scene.hpp"

namespace fablock::test {
namespace {

class DisciplineOfContention : public testing::TestWithParam<Paths> {
 protected:
  // Three peers append to one column, and then idle.
  static void contend(const std::function<void(sim::World&)>& prepare) {
    WatchedScene scene(GetParam());
    const std::array peers{&scene.join_watched(), &scene.join_watched(), &scene.join_watched()};
    peers[0]->column("x", 256 * kPage);
    prepare(scene.world);
    std::vector<sim::Task<void>> tasks;
    tasks.reserve(peers.size());
    for (Peer* peer : peers) tasks.push_back(peer->process.async([&, peer] { append_rows(scene, *peer); }));
    ASSERT_TRUE(scene.world.run_until([&] { return std::ranges::all_of(tasks, &sim::Task<void>::done); }));

    scene.world.run_for(3s);
    scene.monitor.note_rest();
  }

 private:
  static void append_rows(WatchedScene& scene, const Peer& peer) {
    const Column column = peer.column("x");
    for (const detail::Time end = scene.world.now() + 6ms; scene.world.now() < end && peer.process.alive();) {
      const Receipt receipt = column.append(bytes("row"));
      EXPECT_TRUE(receipt || !peer.process.alive() || settle(peer.table, receipt.token));
      scene.monitor.note_return();
    }
    // With gaps of many lengths, so that some rows find the lock free and some do not.
    for (int row = 0; row < 60 && peer.process.alive(); ++row) {
      std::ignore = column.submit(bytes("row"));
      scene.monitor.note_return();
      scene.world.run_for(row % 8 * (peer.process.identity().seat + 1) * 2us);
    }
    EXPECT_TRUE(flush(peer.table) || !peer.process.alive());
  }
};

TEST_P(DisciplineOfContention, IsKeptWithNoFault) {
  contend([](sim::World& /*world*/) {});
}

TEST_P(DisciplineOfContention, IsKeptAfterTheDeathOfAWaiterOrAHolder) {
  for (const std::string_view mark : {"lock.announced", "submit.granted"}) {
    for (const std::uint64_t steps : {0, 3, 9, 27}) {
      SCOPED_TRACE(detail::text(steps, " steps after ", mark));
      bool armed = false;
      contend([&](sim::World& world) {
        world.on_mark([&, mark, steps](sim::Process& process, std::string_view branch, std::uint64_t) {
          if (branch != mark || std::exchange(armed, true)) return;
          process.at_step(steps, [&process] { process.kill(sim::Fate::lost), process.revoke(); });
        });
      });
      EXPECT_TRUE(armed) << "the scene was not set";
    }
  }
}

INSTANTIATE_TEST_SUITE_P(DisciplineOfEachPath, DisciplineOfContention,
                         testing::Values(Paths::memory, Paths::network), name_of);

}  // namespace
}  // namespace fablock::test
