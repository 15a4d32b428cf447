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
  world.on_mark([this](sim::Process& process, std::string_view branch, std::uint64_t) {
    if (branch == "offer.serving" && &process == &helper.process && std::exchange(pauses_helper_, false))
      route.network ? world.at(world.now() + 1ms, [&] { process.pause(); }) : process.pause();
  });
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

// A peer serves a column that it has had to wait for. It is then paused, or it would soon leave.
Submission Stage::prime_and_serve(const std::function<Submission()>& prime) {
  Guard blocker = owner.table.find("events")->lock().value();
  Submission primer = helper.process.async(prime).get();
  world.run_for(150ms);
  pauses_helper_ = true;
  blocker.unlock().value();
  world.run_for(20ms);
  pauses_helper_ = false;
  return primer;
}

std::pair<Submission, Receipt> Stage::carry(const std::function<Submission()>& prime,
                                            const std::function<Receipt()>& send, bool stalled) {
  const bool by_mailbox = route.carrier == Carrier::mailbox;
  const Submission primer = by_mailbox ? prime_and_serve(prime) : helper.process.async(prime).get();
  if (!helper.process.paused()) {
    EXPECT_TRUE(helper.process.async([&] { return primer.wait(); }).get());
  }
  if (route.carrier == Carrier::visit) world.run_for(200ms);  // Peers that keep meeting turn to an office.
  if (stalled && steward_) steward_->process.pause();
  auto sending = sender.process.async(send);
  stalled ? void(world.run_until([&] { return sending.done(); })) : world.run_for(2ms);
  if (helper.process.paused()) helper.process.resume();
  if (stalled && steward_) steward_->process.resume();
  const Receipt receipt = sending.get();
  world.run_for(by_mailbox ? 100ms : 10ms);
  return {primer, receipt};
}

std::uint64_t Stage::carried() const {
  const AppendCounts sent = append_counts(sender.table);
  const std::uint64_t by_helper = append_counts(helper.table).served;
  switch (route.carrier) {
    case Carrier::guard:
      return under_guards;
    case Carrier::visit:
      return sent.rows - sent.offered;
    case Carrier::mailbox:
      return by_helper;
    default:
      return sent.offered;
  }
}

}  // namespace fablock::test
