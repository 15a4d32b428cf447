// A leader closes its table while a row of its own may still reach a steward.
#include "submit/submitter.hpp"
#include "tests/leader/two_stripes.hpp"

namespace fablock::test {
namespace {

TEST_F(TwoStripes, CloseReleasesLockAheadOfTiedRow) {
  const auto tail = [&] {
    const auto index = detail::Access::open(far)->entry().index;
    return tail_of(detail::read_record(world.memory(), world.layout(), index).cargo);
  };
  // Another peer is the steward, so that it outlives the leader.
  std::atomic<bool> sending = true;
  sim::Process& other = world.start_process();
  auto steward = other.async([&] {
    const Table own = other.open().value();
    detail::Submitter::of(detail::Access::peer(own)).offices.use_for_every_row();
    for (const Column busy(own.find("farther").value()); sending; other.sleep_for(20ms))
      busy.submit(bytes("row")).value();
  });
  world.run_for(1s);

  std::optional<Table> leader = world.start_process().open().value();
  detail::Submitter::of(detail::Access::peer(*leader)).offices.use_for_every_row();
  std::optional<Guard> guard = leader->find("near")->lock().value();
  auto first_read = world.start_process().async([&] {
    EXPECT_TRUE(rival.find("near")->lock()->dirty());
    return tail();
  });
  {
    const Column plans = Column(leader->find("far").value()).under(*guard);
    while (append_counts(*leader).offered == 0) plans.append(bytes("work")).value();
    server(1).pause_for(12s);
    EXPECT_EQ(plans.append(bytes("old"), 1s).outcome, Outcome::unknown);
    EXPECT_TRUE(guard->unlock().is(Errc::unavailable));
  }
  guard.reset();
  leader.reset();
  const Position seen = first_read.get(60s);
  world.run_for(15s);
  EXPECT_EQ(tail(), seen);
  sending = false;
  steward.get();
}

}  // namespace
}  // namespace fablock::test
