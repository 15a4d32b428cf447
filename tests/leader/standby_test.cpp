// Waiters that are parked behind a long hold, in the simulator: on memory, and on each stripe of a network.
#include "table/open_domain.hpp"
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

struct Place {
  std::string name;
  bool served;
  std::uint32_t stripe;
  detail::Duration longest_takeover;
};

class Standby : public testing::TestWithParam<Place> {
 protected:
  Standby() {
    world.format({.peers = 4, .domains = 8, .size = 16 << 20, .stripes = 2});
    const Table theirs = leader.open({.lease = 10s}).value();
    const Table mine = standby.open({.lease = 10s}).value();
    std::optional<Domain> office;
    for (char name = 'a'; !office || stripe_of(*office) != GetParam().stripe; ++name)
      office = theirs.domain(std::string(1, name), kPage).value();
    held = office->lock().value();
    const Domain domain = mine.find(office->name()).value();
    handle = detail::Access::open(domain);
    waiting.emplace(standby.async([domain, stop = stop.get_token()] { return domain.lock(stop); }));
    world.run_for(20s);
  }

  std::uint32_t stripe_of(const Domain& domain) const {
    return world.layout().stripe_of(detail::Access::open(domain)->entry().index);
  }
  Result<Guard> outcome() { return waiting->get(GetParam().longest_takeover); }

  sim::World world{{.servers = GetParam().served ? std::optional(sim::ServerOptions()) : std::nullopt}};
  sim::Process& leader = world.start_process();
  sim::Process& standby = world.start_process();
  Guard held;
  std::weak_ptr<detail::OpenDomain> handle;
  std::stop_source stop;
  std::optional<sim::Task<Result<Guard>>> waiting;
};

INSTANTIATE_TEST_SUITE_P(On, Standby,
                         testing::Values(Place{"memory", false, 1, 110ms},
                                         Place{"first_stripe", true, 0, 160ms},
                                         Place{"second_stripe", true, 1, 510ms}),
                         [](const auto& each) { return each.param.name; });

TEST_P(Standby, TakesOverAfterAnUnlock) {
  held.unlock().value();
  EXPECT_FALSE(outcome()->dirty());
}

TEST_P(Standby, TakesOverWithinThePromisedTimeOfARevocation) {
  const Identity life = leader.identity();
  leader.kill();
  leader.revoke();
  ASSERT_TRUE(world.run_until([&] { return world.revoked_through(life.seat) >= life.life; }));
  detail::ring_roster_bell(standby.platform(), world.memory());
  EXPECT_TRUE(waiting->get(250ms)->dirty());
}

// Over a network it must first see the leader miss a beat.
TEST_P(Standby, TakesOverThoughTheRevokerDiedBeforeItRang) {
  leader.kill();
  leader.revoke();
  EXPECT_TRUE(waiting->get(GetParam().served ? 310ms : 110ms)->dirty());
}

TEST_P(Standby, HearsOfItsOwnRevocation) {
  standby.revoke();
  EXPECT_TRUE(outcome().is(Errc::revoked));
}

TEST_P(Standby, WakesAtOnceForAStop) {
  const auto keeps_the_table_open = handle.lock();  // So that only the waking is timed.
  stop.request_stop();
  EXPECT_TRUE(waiting->get(3ms).is(Errc::cancelled));
}

// Only accesses to memory are steps.
class StandbyOnMemory : public Standby {};
INSTANTIATE_TEST_SUITE_P(On, StandbyOnMemory, testing::Values(Place{"memory", false, 0, 110ms}));

TEST_P(StandbyOnMemory, SleepsThroughTheLeadersOwnCommits) {
  append(held, bytes("the first changes more than the cargo")).value();
  world.run_for(200ms);
  int steps = 0;
  world.on_step([&](sim::Process& process, const sim::Step&) {
    steps += &process == &standby && !world.scheduler().current().of_library ? 1 : 0;
  });
  for (int row = 0; row < 20; ++row) {
    append(held, bytes("row")).value();
    world.run_for(100ms);
  }
  EXPECT_LT(steps, 10);
  world.shut_down();
}

}  // namespace
}  // namespace fablock::test
