#include "tests/ways/route.hpp"

#include "tests/ways/restored.hpp"

namespace fablock::test {
namespace {

sim::WorldOptions options_for(const Route& route, std::uint64_t seed) {
  sim::WorldOptions options{.seed = seed, .office_seats = route.carrier >= Carrier::own_steward};
  if (route.network) options.servers.emplace();
  return options;
}

}  // namespace

Stage::Stage(const Route& its_route, std::uint64_t seed, const std::string& backup)
    : route(its_route),
      world(options_for(route, seed)),
      owner(join_restored(backup)),
      sender(join()),
      helper(join()) {
  if (has_steward()) detail::Submitter::of(detail::Access::peer(sender.table)).offices.use_for_every_row();
  if (route.carrier == Carrier::other_steward) {
    sim::Process& process = world.start_process();
    detail::OfficeSpaces spaces(world.layout());
    steward_.emplace(process, offices_on(spaces, world.memory(), process.pool()->costs(), 0).at(0));
    EXPECT_TRUE(world.run_until([&] { return steward_->serves(); }));
  }
}

Peer Stage::join() {
  sim::Process& process = world.start_process();
  return {process, process.open().value()};
}

Peer Stage::join_restored(const std::string& backup) {
  world.format({.peers = 4, .domains = 4, .size = 8 << 20, .dead_after = 5s});
  if (!backup.empty()) load_restored(world, backup);
  return join();
}

std::pair<Submission, Receipt> Stage::carry(const std::function<Submission()>& prime,
                                            const std::function<Receipt()>& send, bool stalled) {
  const Submission primer = helper.process.async(prime).get();
  EXPECT_TRUE(helper.process.async([&] { return primer.wait(); }).get());
  if (route.carrier == Carrier::visit) world.run_for(200ms);  // Peers that keep meeting turn to an office.
  if (stalled && steward_) steward_->process.pause();
  auto sending = sender.process.async(send);
  stalled ? void(world.run_until([&] { return sending.done(); })) : world.run_for(2ms);
  if (stalled && steward_) steward_->process.resume();
  const Receipt receipt = sending.get();
  world.run_for(10ms);
  return {primer, receipt};
}

std::uint64_t Stage::carried() const {
  const AppendCounts sent = append_counts(sender.table);
  switch (route.carrier) {
    case Carrier::guard:
      return under_guards;
    case Carrier::visit:
      return sent.rows - sent.offered;
    default:
      return sent.offered;
  }
}

}  // namespace fablock::test
