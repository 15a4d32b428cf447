// A steward that finds another office's term in its way.
#include "steward/steward.hpp"
#include "tests/office/scene.hpp"

namespace fablock::test {
namespace {

class OtherOffices : public testing::Test {
 protected:
  struct Contender {
    Contender(sim::World& world, const OfficeMap& map)
        : process(world.start_process()),
          candidacy(process.platform(), *pool, *observer, map, Rank::standalone) {}

    std::unique_ptr<Stewardship> try_for_a_second() {
      for (int tries = 0; tries < 1s / OfficeWatch::kInterval; ++tries) {
        if (std::unique_ptr<Stewardship> held = candidacy.try_take()) return held;
        process.sleep_for(OfficeWatch::kInterval);
      }
      return nullptr;
    }

    sim::Process& process;
    const std::shared_ptr<Pool> pool = process.pool();
    const std::unique_ptr<Fabric> observer = pool->observe();
    Candidacy candidacy;
  };

  static sim::World& formatted(sim::World& world) {
    world.format({.peers = 8, .domains = 8, .size = 1 << 30});
    return world;
  }
  void flip_first_term() {
    Line line = read_line(world.memory(), first.term());
    line[2] ^= 4;
    write_line(world.memory(), first.term(), line);
  }

  sim::World world;
  const OfficeMap first = first_office(formatted(world)), second = first.sibling(1);
  Contender ann{world, first}, bob{world, second};
};

TEST_F(OtherOffices, FlippedTermGivesTwoStewards) {
  const std::unique_ptr<Stewardship> held = ann.try_for_a_second();
  ASSERT_NE(held, nullptr);
  flip_first_term();
  bob.try_for_a_second();
  held->term().fabric().complete();
  const OfficePeer peer(world);
  EXPECT_EQ(peer.try_take(first), nullptr);
}

TEST_F(OtherOffices, CanBeTakenOnceTheFirstsStewardHasMendedItsTerm) {
  const std::unique_ptr<Stewardship> held = ann.try_for_a_second();
  std::stop_source stop;
  auto serving = ann.process.async([&] { Steward(held->term()).run(stop.get_token()); });
  flip_first_term();
  EXPECT_NE(bob.try_for_a_second(), nullptr);
  EXPECT_EQ(load_term(world.memory(), first).id, held->term().id());
  stop.request_stop();
  serving.get();
}

TEST_F(OtherOffices, ServedRegionNeverGetsSteward) {
  Contender served(world, first_office(world, {.network = true}));
  for (int life = 0; life < 3; ++life) ASSERT_NE(ann.try_for_a_second(), nullptr);
  ASSERT_NE(bob.try_for_a_second(), nullptr);
  ASSERT_TRUE(load_term(world.memory(), second).open);
  EXPECT_NE(served.try_for_a_second(), nullptr);
  EXPECT_FALSE(load_term(world.memory(), second).open);
}

}  // namespace
}  // namespace fablock::test
