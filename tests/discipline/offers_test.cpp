// Peers that commit each other's rows keep the rules of monitor.hpp, and so do those that outlive one of
// them.
#include "catalogue/offer_space.hpp"
#include "offer/life_table.hpp"
#include "tests/discipline/watched_scene.hpp"

namespace fablock::test {
namespace {

class DisciplineOfOffers : public testing::TestWithParam<Paths> {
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
    std::uint64_t offered = 0;
    for (const Peer* peer : peers) offered += append_counts(peer->table).offered;
    EXPECT_GT(offered, 0U) << "the scene was not set";

    scene.world.run_for(3s);
    scene.monitor.note_rest();
    for (const Peer* peer : peers) {
      if (peer->process.alive()) expect_shut(scene, peer->process.identity().seat);
    }
  }

 private:
  static void append_rows(WatchedScene& scene, const Peer& peer) {
    const Column column = peer.column("x");
    // For long enough that a holder hears of a death while it has parcels.
    for (const detail::Time end = scene.world.now() + 6ms; scene.world.now() < end && peer.process.alive();) {
      const Receipt receipt = column.append(bytes("row"));
      EXPECT_TRUE(receipt || !peer.process.alive() || settle(peer.table, receipt.token));
      scene.monitor.note_return();
    }
    // With gaps of many lengths, so that some rows find the holder known and some must look for it again.
    for (int row = 0; row < 60 && peer.process.alive(); ++row) {
      std::ignore = column.submit(bytes("row"));
      scene.monitor.note_return();
      scene.world.run_for(row % 8 * (peer.process.identity().seat + 1) * 2us);
    }
    EXPECT_TRUE(flush(peer.table) || !peer.process.alive());
  }

  // Or the sweep of one peer would wait for another that has nothing of it.
  static void expect_shut(Scene& scene, detail::Seat seat) {
    detail::Fabric& memory = scene.world.memory();
    for (const detail::Extent space : detail::offer_spaces(memory, scene.world.layout())) {
      const detail::MailboxMap map(scene.world.layout(), space, {});
      const std::array<detail::TablePlace, 2> tables{
          {{&map, map.openings(seat)}, {&map, map.farewells(seat)}}};
      const std::vector<detail::Lives> lives = read_life_tables(memory, tables);
      EXPECT_THAT(lives[0], testing::Each(0)) << "seat " << seat << " has a mailbox open";
      EXPECT_EQ(lives[1][seat], 0) << "seat " << seat << " says that it serves";
    }
  }
};

TEST_P(DisciplineOfOffers, IsKeptWithNoFault) {
  contend([](sim::World& /*world*/) {});
}

TEST_P(DisciplineOfOffers, IsKeptAfterTheDeathOfASenderOrAHolder) {
  for (const std::string_view mark : {"offer.sent", "offer.serving"}) {
    for (const std::uint64_t steps : {0, 3, 9, 27}) {
      SCOPED_TRACE(detail::text(steps, " steps after ", mark));
      bool armed = false;
      contend([&](sim::World& world) {
        world.on_mark([&, mark, steps](sim::Process& process, std::string_view branch, std::uint64_t) {
          if (branch != mark || std::exchange(armed, true)) return;
          process.at_step(steps, [&process] { process.kill(sim::Fate::lost), process.revoke(); });
        });
      });
    }
  }
}

INSTANTIATE_TEST_SUITE_P(DisciplineOfEachPath, DisciplineOfOffers,
                         testing::Values(Paths::memory, Paths::network), name_of);

}  // namespace
}  // namespace fablock::test
