// An office's own lock, in the simulator.
#include "tests/office/scene.hpp"

namespace fablock::test {
namespace {

// A holder signs a line, and must find it unchanged a little later.
void hold_alone(sim::Process& process, Term& term, Duration length = 20us) {
  const Address line = term.map().verdicts(0);
  write_word(term.fabric(), line, term.id());
  process.sleep_for(length);
  const std::uint64_t found = read_word(term.fabric(), line);
  term.fabric().complete();
  EXPECT_EQ(found, term.id());
}

TermLine stored_term(sim::World& world, const OfficeMap& map) { return load_term(world.memory(), map); }

TEST(Term, HasOneHolderInACrowdOfPeersAndThreads) {
  constexpr std::uint64_t kTermsEach = 20;
  int collisions = 0;
  for (std::uint64_t seed = 1; seed <= (kSanitized ? 2 : 20); ++seed) {
    sim::World world({.seed = seed});
    world.format(table_with_offices());
    world.on_mark(
        [&](sim::Process&, std::string_view mark, auto) { collisions += mark == "term.collided" ? 1 : 0; });
    const OfficeMap map = first_office(world);
    const std::array peers{OfficePeer(world, 0), OfficePeer(world, 0), OfficePeer(world, 1)};
    std::vector<sim::Task<void>> threads;
    for (std::size_t thread = 0; thread < 2 * peers.size(); ++thread) {
      const OfficePeer& peer = peers.at(thread / 2);
      threads.push_back(peer.process.async([&] {
        for (std::uint64_t turn = 0; turn < kTermsEach; ++turn) {
          const std::unique_ptr<Term> term = peer.take(map);
          EXPECT_FALSE(term->previous().open);
          hold_alone(peer.process, *term);
          term->close();
        }
      }));
    }
    for (sim::Task<void>& thread : threads) thread.get();
    EXPECT_EQ(stored_term(world, map).number, threads.size() * kTermsEach);
  }
  EXPECT_GT(collisions, 0);
}

enum class Holder : std::uint8_t { peer, steward, steward_through_servers };

struct TermFaults : testing::TestWithParam<Holder> {
  // The fault strikes before each step of a whole term. The successor must be in within promise 4's time.
  template <class Contender>
  static bool strike(sim::World& world, Contender& first, Contender& second, std::uint64_t step, auto&& fault,
                     auto&& hold) {
    std::optional<Time> struck;
    bool over = false;
    first.process.at_step(
        step,
        [&] {
          if (over) return;
          struck = world.now();
          fault(first.process);
        },
        "task");
    auto held = first.process.async([&] {
      Result<> ended = attempt([&] { hold(first, [&](Term& term) { hold_alone(first.process, term); }); });
      over = true;
      return ended;
    });
    world.run_until([&] { return struck || held.done(); });
    if (!struck) return false;
    hold(second, [&](Term& term) {
      EXPECT_LT(world.now() - *struck, 250ms);
      first.process.resume();
      hold_alone(second.process, term, 20ms);
    });
    EXPECT_TRUE(world.run_until([&] { return held.done(); }));
    return true;
  }

  static void at_every_access(const std::function<void(sim::Process&)>& fault) {
    at_every_step([&](std::uint64_t step) {
      sim::WorldOptions options;
      if (GetParam() == Holder::steward_through_servers) options.servers = {.round_trip = 2ms};
      sim::World world(options);
      world.format(table_with_offices());
      step *= kSanitized ? 11 : 1;
      if (GetParam() == Holder::peer) {
        const OfficePeer first(world), second(world);
        return strike(world, first, second, step, fault, [&](const OfficePeer& peer, auto&& work) {
          const std::unique_ptr<Term> term = peer.take(first_office(world));
          work(*term);
          term->close();
        });
      }
      OfficeContender first(world, Rank::standalone), second(world, Rank::standalone);
      return strike(world, first, second, step, fault, [&](OfficeContender& steward, auto&& work) {
        const std::unique_ptr<Stewardship> held = steward.take();
        work(held->term());
        held->term().close();
      });
    });
  }
};

TEST_P(TermFaults, AKillAtAnyAccessDelaysTheNextHolderOnlyBriefly) {
  for (const sim::Fate fate : kFates) at_every_access([&](sim::Process& process) { process.kill(fate); });
}

TEST_P(TermFaults, APauseAtAnyAccessDelaysTheNextHolderOnlyBriefly) {
  at_every_access([](sim::Process& process) { process.pause(); });
}

INSTANTIATE_TEST_SUITE_P(Each, TermFaults,
                         testing::Values(Holder::peer, Holder::steward, Holder::steward_through_servers),
                         [](const auto& info) {
                           return Texts({"Peer", "Steward", "StewardThroughServers"}).at(info.index);
                         });

struct TwoPeers : testing::Test {
  static sim::World& formatted(sim::World& world) {
    world.format({.peers = 8, .domains = 8, .size = 1 << 30});
    return world;
  }

  OfficeState look() {
    return OfficeWatch(bob.process.platform(), *pool, bob.life->member->fabric, map).look();
  }

  sim::World world;
  const OfficeMap map = first_office(formatted(world));
  const OfficePeer ann{world}, bob{world};
  const std::shared_ptr<Pool> pool = bob.process.pool();
};
using TermOfAPeer = TwoPeers;

TEST_F(TermOfAPeer, StaysOpenIfItsHolderGivesUp) {
  EXPECT_TRUE(look().closed());
  std::unique_ptr<Term> term = ann.take(map);
  EXPECT_TRUE(look().held);
  term.reset();
  EXPECT_FALSE(look().held);
  EXPECT_FALSE(look().closed());
  term = bob.take(map);
  EXPECT_TRUE(term->previous().open);
  term->close();
  EXPECT_TRUE(look().closed());
}

TEST_F(TermOfAPeer, GetsNoRivalThroughAnyFlippedBit) {
  const std::unique_ptr<Term> term = ann.take(map);
  for (const Address address : {map.term(), map.flag(term->holder().seat)}) {
    const Line sound = read_line(world.memory(), address);
    for (std::size_t bit = 0; bit < 8 * kLineBytes; ++bit) {
      Line line = sound;
      line.at(bit / 64) ^= std::uint64_t{1} << bit % 64;
      write_line(world.memory(), address, line);
      ASSERT_EQ(bob.try_take(map), nullptr);
      ASSERT_FALSE(look().closed());
    }
    write_line(world.memory(), address, sound);
  }
}

TEST_F(TermOfAPeer, GetsNoRivalThroughZerosOrGarbageOverAllItsLines) {
  const std::unique_ptr<Term> term = ann.take(map);
  for (int trial = 0; trial < 100; ++trial) {
    for (Address address = map.term(); address <= map.steward_flag(); address += kLineBytes) {
      Line line{};
      if (trial != 0) std::ranges::generate(line, [&] { return world.random(~std::uint64_t{0}); });
      write_line(world.memory(), address, line);
    }
    ASSERT_TRUE(attempt([&] { bob.try_take(map); }).is(Errc::corrupt));
    ASSERT_FALSE(look().closed());
  }
  term->close();
  bob.take(map)->close();
  for (Seat seat = 0; seat <= map.seats(); ++seat) EXPECT_EQ(load_flag(world.memory(), map, seat), 0U);
}

TEST_F(TermOfAPeer, IsNotWonByOneWhoseFlagWasLoweredByAMending) {
  const Seat seat = ann.process.identity().seat;
  ann.process.before_write(map.flag(seat), [&] {
    ann.process.before_read(map.steward_flag(), [&] { post_flag(world.memory(), map, seat, 0); });
  });
  EXPECT_EQ(ann.try_take(map), nullptr);
}

TEST_F(TermOfAPeer, EndsAStewardWhoseFlagIsDamaged) {
  OfficeContender steward(world, Rank::standalone);
  const std::unique_ptr<Stewardship> held = steward.take();
  write_line(world.memory(), map.steward_flag(), {});
  const std::unique_ptr<Term> term = ann.take(map);
  EXPECT_TRUE(attempt([&] { held->term().fabric().complete(); }).is(Errc::revoked));
}

TEST_F(TermOfAPeer, WaitsForAndClosesOneOfTheOtherBackEnd) {
  ASSERT_EQ(map.shards(), 2U);
  const OfficeMap served = first_office(world, {.network = true}), second = map.sibling(1);
  for (const auto& [earlier, later] : {std::pair(served, second), std::pair(second, served)}) {
    std::unique_ptr<Term> term = ann.take(earlier);
    EXPECT_EQ(bob.try_take(later), nullptr);
    term.reset();
    term = bob.take(later);
    EXPECT_FALSE(stored_term(world, earlier).open);
    term->close();
  }
}

}  // namespace
}  // namespace fablock::test
