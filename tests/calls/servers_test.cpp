// Every public call meets a silent server, a stop and a full disk, in the simulator.
#include "sim/net/servers.hpp"
#include "tests/calls/table.hpp"
#include "tests/raw/plain.hpp"

namespace fablock::test {
namespace {

using detail::Duration;
using detail::text;
using enum Breaches::Promise;
using enum PublicCall::Trait;

constexpr Duration kTimeout = 100ms;
constexpr Duration kLatest = kTimeout + 2500ms;  // By docs/columns.md.
constexpr Duration kOutage = 7s;
constexpr Duration kBetweenMoments = 170us;  // It is less than a round trip.

// What ends the call's waits.
enum class Bound { deadline, stop, none };

struct Trial {
  static sim::Process& formatted(sim::World& world) {
    world.format({.peers = 4, .domains = 12, .size = 8 << 20, .dead_after = 60s, .stripes = 2});
    return world.start_process();
  }
  static std::vector<Domain> furnished(const Table& table) {
    furnish(table);
    return table.domains(Texts{"near-1", "events", "audit", "plain", "set"}).value();
  }

  Trial(const PublicCall& row, Breaches& breaches, std::string when)
      : row(row), breaches(breaches), when(std::move(when)) {
    row.prepare(my);
    before = contents(rival);
  }

  // The caller unlocks its own guards as soon as the call has ended.
  void begin(Bound bound) {
    if (bound == Bound::stop) world.at(world.now() + kTimeout, [this] { stop.request_stop(); });
    caller.emplace(process.async([this, bound] {
      std::optional<StopScope> scope;
      if (bound == Bound::stop) scope.emplace(stop.get_token());
      said = row.call(my, bound == Bound::deadline ? Deadline(world.now() + kTimeout) : Deadline::never());
      my.guards.clear();
    }));
  }

  void expect_free(const Domain& domain, const std::string& by_when) {
    breaches.expect(
        kKeepsNoLock, !domain.lock(300ms).is(Errc::timeout),
        text(when, ", '", domain.name(), "' is locked ", by_when, "; ", said ? said->text() : "waiting"));
  }

  void expect_catalogue_free(const std::string& by_when) {
    const Domain& near = domains.front();
    const Result<> grown = near.grow(near.size() + kPage, 1s);
    breaches.expect(
        kKeepsNoLock, bool(grown),
        text(when, ", stripe 0 cannot be changed ", by_when, "; ", said ? said->text() : "waiting"));
  }

  void expect_all_well_afterwards() {
    caller->get();
    for (const Domain& domain : domains) expect_free(domain, "afterwards");
    expect_catalogue_free("afterwards");
    breaches.expect_truth(row, *said, contents(rival) != before, when);
    EXPECT_THAT(check_catalogue(world.memory(), world.layout()), testing::IsEmpty()) << when;
  }

  const PublicCall& row;
  Breaches& breaches;
  const std::string when;
  std::stop_source stop;
  sim::World world{{.servers = {{}}}};
  Table rival = formatted(world).open().value();
  std::vector<Domain> domains = furnished(rival);  // Only the first is on stripe 0.
  sim::Process& process = world.start_process();
  Handles my{process.open().value(), seatless(process, "plain")};
  std::string before;
  std::optional<Said> said;
  std::optional<sim::Task<void>> caller;
};

class EveryCall : public testing::TestWithParam<PublicCall> {
 protected:
  void TearDown() override { breaches.judge(row); }

  struct Ending {
    bool cut_short;
    bool in_doubt;
  };

  // A change that is in doubt keeps its locks, since only the silent stripe can say what became of it. A call
  // that is still waiting is taken to be in doubt if it `was_in_doubt` when it had a deadline.
  Ending meet_outage(std::uint32_t stripe, Duration moment, Bound bound, bool was_in_doubt = false) {
    Trial trial(row, breaches,
                text(bound == Bound::none ? "with no deadline and " : "with ", "stripe ", stripe,
                     " silent from ", moment / 1us, " us"));
    sim::World& world = trial.world;
    const Identity life = trial.my.table.identity();
    trial.begin(bound);
    world.run_for(moment);
    if (trial.said && moment != Duration{}) return {};
    const detail::Time silent_since = world.now();
    world.servers().wires().cut(trial.process.number(), world.servers().server(stripe).machine(), kOutage);
    world.run_for(kLatest);
    const bool must_end = bound != Bound::none && !row.has(kNoDeadline);
    breaches.expect(kEndsInTime, trial.said || !must_end, trial.when + ", it is late");

    world.run_for(2s);
    const bool in_doubt =
        trial.said ? trial.said->outcome != Outcome::not_committed && trial.said->error : was_in_doubt;
    if (!in_doubt || !row.has(kChanges)) {
      if (stripe == 1) trial.expect_catalogue_free("in the outage");
      const bool caller_holds = !trial.my.guards.empty();
      for (const Domain& domain : std::span(trial.domains).subspan(1)) {
        if (stripe == 0 && !caller_holds) trial.expect_free(domain, "in the outage");
      }
    }
    world.run_until(silent_since + kOutage + 1s);
    trial.expect_all_well_afterwards();
    const Said& said = *trial.said;
    const bool may_fail = bound != Bound::none || row.has(kGivesUp);
    breaches.expect(kWaitsItOut, !said.error || may_fail, trial.when + ", it gave " + said.text());
    breaches.expect(kTellsTheTruth, bound != Bound::stop || row.has(kGivesUp) || !said.is(Errc::timeout),
                    trial.when + ", a stop gave " + said.text());
    breaches.expect(kStaysAlive, world.revoked_through(life.seat) < life.life,
                    trial.when + ", its life ended");
    return {true, in_doubt};
  }

  void meet_outage_at_every_moment(std::uint32_t stripe) {
    for (Duration moment{};; moment += kBetweenMoments) {
      const Ending ending = meet_outage(stripe, moment, Bound::deadline);
      if (!ending.cut_short) return;
      meet_outage(stripe, moment, Bound::none, ending.in_doubt);
    }
  }

  const PublicCall& row = GetParam();
  Breaches breaches;
};

TEST_P(EveryCall, SilentServer) { meet_outage_at_every_moment(1); }

TEST_P(EveryCall, SilentOtherStripe) { meet_outage_at_every_moment(0); }

// A stop takes the way of a deadline, so a few moments will do.
TEST_P(EveryCall, StopInAnOutage) {
  for (const std::uint32_t stripe : {0, 1}) {
    for (Duration moment{}; meet_outage(stripe, moment, Bound::stop).cut_short;)
      moment = 2 * moment + 2 * kBetweenMoments;
  }
}

TEST_P(EveryCall, StopOrDeadlineBehindHolders) {
  for (const Bound bound : {Bound::stop, Bound::deadline}) {
    if (bound == Bound::deadline && row.has(kNoDeadline)) continue;
    Trial trial(row, breaches, bound == Bound::stop ? "stopped behind holders" : "behind holders");
    std::vector<Result<Guard>> in_the_way;
    for (const Domain& domain : trial.domains) in_the_way.push_back(domain.try_lock());
    trial.begin(bound);
    trial.world.run_for(kTimeout + 250ms);
    breaches.expect(kEndsInTime, trial.said.has_value(), trial.when + ", it is late");
    in_the_way.clear();
    trial.world.run_for(1s);
    trial.expect_all_well_afterwards();
  }
}

TEST_P(EveryCall, FullDisk) {
  for (const std::uint32_t stripe : {0, 1}) {
    Trial trial(row, breaches, text("with the disk of stripe ", stripe, " full"));
    detail::server::MemoryDisk& disk = trial.world.servers().server(stripe).disk();
    trial.world.run_for(5s);
    disk.set_capacity(disk.stored_bytes() + (2 << 20));  // The server keeps more than that for itself.
    trial.world.run_for(5s);
    trial.begin(Bound::deadline);
    trial.world.run_for(kLatest);
    breaches.expect(kEndsInTime, trial.said.has_value(), trial.when + ", it is late");
    for (const Domain& domain : trial.domains) trial.expect_free(domain, "while the disk is full");
    disk.set_capacity(std::uint64_t{1} << 40);
    trial.world.run_for(5s);
    trial.expect_all_well_afterwards();
  }
}

std::vector<PublicCall> simulated_calls() {
  std::vector<PublicCall> calls = public_calls();
  std::erase_if(calls, [](const PublicCall& row) { return row.has(kByPath); });
  return calls;
}

INSTANTIATE_TEST_SUITE_P(Calls, EveryCall, testing::ValuesIn(simulated_calls()), test_name);

}  // namespace
}  // namespace fablock::test
