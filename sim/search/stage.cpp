#include "sim/search/stage.hpp"

#include <fmt/format.h>

#include "catalogue/catalogue.hpp"
#include "column/ring.hpp"
#include "membership/seats.hpp"

#include "sim/net/servers.hpp"
#include "sim/search/lone_steward.hpp"

namespace fablock::sim {
namespace {

using std::chrono::microseconds;

constexpr Duration kLongestElection = std::chrono::milliseconds(500);
constexpr Duration kLongestReconnection = std::chrono::milliseconds(10);
// Far more than any wait once faults have stopped: detection, the 250 ms for reclaiming, and a rejoin.
constexpr Duration kProgressLimit = std::chrono::seconds(1);

// The table has room for all passing names but one, so that it is sometimes full.
FormatOptions sized(const Setting& setting) {
  FormatOptions format = setting.format;
  format.peers = std::max(format.peers, setting.peers);
  format.domains = setting.plain_domains + setting.columns + setting.registers +
                   (setting.dataset || setting.retention ? 1 : 0) + std::max(setting.passing_names, 2U) - 1;
  format.size = (format.domains + 16) * (format.peers + 512) * std::uint64_t{4} * kLineBytes * format.stripes;
  // Even their smallest parts need more.
  if (setting.offices || setting.sources != 0 || setting.retention) format.size *= 4;
  if (setting.world.for_servers) format.size *= 16;  // No growth meets the quota.
  return format;
}

WorldOptions world_of(const Setting& setting) {
  WorldOptions options = setting.world;
  options.mixed_paths = setting.remote == Remote::odd || setting.remote == Remote::even;
  return options;
}

}  // namespace

Stage::Stage(const Setting& setting, Tally& tally)
    : setting(setting),
      world(world_of(setting)),
      checker(world, sized(setting)),
      tally_(tally),
      peers_(setting.peers),
      stewards_(setting.stewards) {
  world.on_mark([&tally](Process&, std::string_view branch, std::uint64_t) { tally.count_mark(branch); });
  world.on_revoked([this](Seat seat, const detail::Revocation& ended) { check_revocation(seat, ended); });
  world.on_landing([this](const Landing& landing) {
    if (landing.seat != detail::kNoSeat && landing.line == detail::Layout::seat(landing.seat).door())
      first_written_.try_emplace({landing.seat, landing.life}, world.now());
    const Address offset = landing.line - detail::Layout::seat(0).swept();
    const Address stride = detail::Layout::seat(1).swept() - detail::Layout::seat(0).swept();
    if (offset % stride == 0 && offset / stride < world.layout().seats()) note_sweeps();
  });
  if (setting.world.servers && setting.world.servers->judged) {
    world.servers().history()->on_violation = [this](std::string_view what) { checker.fail(what); };
  }
  if (setting.retention) world.on_landing([this](const Landing& landing) { drops.see(landing); });
  if (setting.patient) checker.expect_patient_visitors();
  for (std::uint32_t peer = 0; peer < setting.peers; ++peer) restart(peer);
  restart_dead_stewards();
}

void Stage::note_opened(const Domain& domain) {
  if (!indexes_.try_emplace(domain.name(), id_of(domain).first).second || !setting.retention) return;
  for (std::uint32_t column = 0; column < setting.columns; ++column) {
    if (domain.name() == column_name(column)) drops.watch(column, domain);
  }
}

void Stage::note_sweeps() {
  if (setting.columns == 0) return;
  const detail::Layout& layout = world.layout();
  const auto swept = detail::read_swept(world.memory(), layout, detail::every_seat(layout));
  const auto is_swept = [&](const Checker::Party& party) { return swept[party.seat] >= party.life; };
  for (const Client& client : clients_) {
    const Process& process = client.process();
    if (process.alive() || !std::ranges::all_of(checker.lives_of(process), is_swept)) continue;
    for (std::uint32_t column = 0; column < setting.columns; ++column) {
      const auto index = indexes_.find(column_name(column));
      if (index == indexes_.end()) continue;
      const detail::Record record = detail::read_record(world.memory(), layout, index->second);
      rows.swept(process.number(), column, detail::tail_of(record.cargo));
    }
  }
}

void Stage::check_revocation(Seat seat, const detail::Revocation& revocation) {
  const Process* victim = checker.process_of(seat, revocation.life);
  const bool asked_for =
      revocation.cause == detail::Cause::left || revocation.cause == detail::Cause::by_operator;
  if (victim == nullptr || !victim->alive()) return;
  const Time began = first_written_.at({seat, revocation.life});
  const Excuses& excuses = clients_.at(victim->number()).excuses();
  const bool by_itself = revocation.by == seat && revocation.cause == detail::Cause::link_lost;
  const bool excused = (revocation.cause != detail::Cause::exited && excuses.cover_life_begun_at(began)) ||
                       (by_itself && excuses.cover_ending_its_own_life());
  if (!asked_for && !excused)
    checker.fail(
        fmt::format("p{} was revoked, though no fault had silenced it for its lease", victim->number()));
}

Stage::~Stage() {
  world.shut_down();
  clients_.clear();
}

Client& Stage::restart(std::uint32_t peer) {
  // The dead one's threads may still be using its client, but the last of them frees its table.
  if (peers_[peer] != nullptr) peers_[peer]->leave();
  Process& process = world.start_process(peer / setting.peers_per_host);
  if (setting.remote == Remote::all || setting.remote == (peer % 2 == 1 ? Remote::odd : Remote::even)) {
    process.state_latency(kRemote);
  }
  peers_[peer] = &clients_.emplace_back(*this, process);
  return *peers_[peer];
}

// The first outranks the others, which are equals.
void Stage::restart_dead_stewards() {
  for (Process*& steward : stewards_) {
    if (steward != nullptr && steward->alive()) continue;
    const detail::Rank rank =
        &steward == stewards_.data() ? detail::Rank::beside_leader : detail::Rank::standalone;
    steward = &world.start_process(world.random(setting.peers));
    if (setting.remote == Remote::all) steward->state_latency(kRemote);
    clients_.emplace_back(*this, *steward);  // It never joins, but faults are noted there.
    for (std::uint32_t stripe = 0; stripe < setting.format.stripes; ++stripe) {
      steward->spawn("steward", [this, steward, stripe, rank] {
        work_as_steward(world, checker, *steward, stripe, rank);
      });
    }
  }
}

Thread& Stage::start(Client& client, std::function<void()> body) {
  Thread& thread = client.process().spawn("client", std::move(body));
  threads_.push_back(&thread);
  return thread;
}

Thread& Stage::start(Client& client, const Script& script) {
  return start(client, [&client, script] {
    for (const Act act : script) (client.*act)();
  });
}

bool Stage::await_threads() {
  Scheduler& scheduler = world.scheduler();
  const Time start = world.now();
  const Duration limit = at_least_round_trips(kProgressLimit, 2500);
  while (!threads_.empty() && !checker.failed()) {
    Thread& thread = *threads_.back();
    if (thread.finished) {
      threads_.pop_back();
    } else if (world.now() > std::max(start, faults_until_) + limit) {
      checker.fail("no progress: a call has not returned, a second after the last fault");
    } else {
      scheduler.wait(thread.joiners, world.now() + std::chrono::milliseconds(1));
      scheduler.rethrow_failure();
    }
  }
  return !checker.failed();
}

void Stage::inject(Process& process, Fault fault) {
  if (!process.alive()) return;
  ++tally_.faults;
  hold_up(process, {});
  const Duration dead_after = setting.format.dead_after;
  // Short ones as often as long ones: they land inside others' operations.
  const auto up_to = [&](Duration longest) {
    return microseconds(1) + Duration(world.random(longest.count() >> world.random(10)));
  };
  const auto pause_for = [&](Duration length) {
    hold_up(process, length);
    process.pause_for(length);
  };
  Excuses& excuses = clients_.at(process.number()).excuses();
  switch (fault) {
    case Fault::kill_losing:
      return process.kill(Fate::lost);
    case Fault::kill_landing:
      return process.kill(Fate::landed);
    case Fault::kill_tearing:
      return process.kill(Fate::torn);
    case Fault::kill:
      return process.kill();
    case Fault::kill_host:
      return world.kill_host(process.host());
    case Fault::revoke:
      // The peer may hear of it from one stripe, and finish it under a cause of its own.
      if (setting.world.servers) excuses.cut_off(world.now());
      return process.revoke();
    case Fault::cut_link:
      // A connection to a server is made again, and a link to memory is not.
      if (setting.world.servers) excuses.held_up(world.now(), world.now() + kLongestReconnection);
      if (!setting.world.servers) excuses.cut_off(world.now());
      return process.cut_link();
    case Fault::stall:
      return pause_for(up_to(dead_after / 2));
    case Fault::pause:
      return pause_for(dead_after * 8 / 5);
    case Fault::delay: {
      const Duration length = up_to(2 * dead_after);
      hold_up(process, length);
      if (world.keeps_timeline()) world.note(fmt::format("p{} is DELAYED on this thread", process.number()));
      // In pieces, so that a kill cuts it short. A task holds up the others of its thread.
      for (const Time end = world.now() + length; process.alive() && world.now() < end;)
        process.spend(std::min<Duration>(end - world.now(), microseconds(100)));
    }
  }
}

void Stage::strike_a_server() {
  if (world.now() < servers_whole_at_) return;
  ++tally_.faults;
  const Duration length = microseconds(1) + Duration(world.random(400'000'000 >> world.random(12)));
  tally_.count_mark(world.servers().strike_at_random(length));
  world.at(world.now() + length, [this] { world.servers().start_all(); });
  servers_whole_at_ = world.now() + length + kLongestElection;
  faults_until_ = std::max(faults_until_, servers_whole_at_);
  checker.disturbed_until(faults_until_);
}

void Stage::note_guard(Process& holder) {
  if (!std::exchange(outage_is_due_, false) || calm_) return;
  hold_up(holder, microseconds(400));
  world.at(world.now() + Duration(world.random(400'000) >> world.random(6)),
           [this, &holder] { put_a_stripe_out(holder); });
}

void Stage::put_a_stripe_out(Process& victim) {
  using namespace std::chrono_literals;
  if (world.now() < servers_whole_at_) return;
  ++tally_.faults;
  constexpr Duration kLongest = 2400ms;
  const Machine server = world.servers().server(1 + world.random(setting.format.stripes - 1)).machine();
  servers_whole_at_ = world.now() + kLongest + kLongestElection;
  for (Client* const peer : peers_) {
    Process& process = peer->process();
    if (!process.alive()) continue;
    world.servers().wires().cut(process.number(), server, kLongest - Duration(world.random(300'000'000)));
    hold_up(process, kLongest + kLongestElection);
    if (&process == &victim) continue;
    start(*peer, [peer, &process] {
      process.sleep_for(1600ms);
      peer->lock_briefly();
    });
  }
  const auto stop = [&victim, kills = world.random(2) == 0] { kills ? victim.kill() : victim.pause_for(2s); };
  world.at(world.now() + Duration(world.random(400'000) >> world.random(8)), stop);
}

Duration Stage::at_least_round_trips(Duration limit, int count) const {
  return setting.world.servers ? std::max(limit, count * setting.world.servers->round_trip) : limit;
}

void Stage::hold_up(Process& process, Duration length) {
  faults_until_ = std::max(faults_until_, world.now() + length);
  checker.disturbed_until(faults_until_);
  clients_.at(process.number()).held_up_until(world.now() + length);
}

void Stage::calm_down() {
  if (!await_threads()) return;
  world.run_until(faults_until_);
  world.time_out_late_calls(0);
  calm_ = true;
  // A survivor must reclaim unaided, with no newcomer to take the empty seats.
  const auto seated = [](const Client* peer) { return peer->process().alive() && peer->joined(); };
  if (std::ranges::any_of(peers_, seated)) checker.await_reclaim();

  for (std::uint32_t peer = 0; peer < setting.peers; ++peer) {
    start(client(peer).process().alive() ? client(peer) : restart(peer),
          {&Client::join, &Client::await_submissions, &Client::collect, &Client::collect_samples});
  }
  if (!await_threads()) return;
  checker.disturbed_until(world.now());
  checker.await_reclaim();
  // A call that timed out may have left its locks for the library's own thread to give back.
  if (!world.run_until([&] { return !checker.anyone_inside(); }, at_least_round_trips(kReclaimLimit, 600))) {
    checker.fail("a live peer still holds a domain that no caller has");
  }
  start(client(world.random(setting.peers)), {&Client::try_all});
  if (!await_threads()) return;
  for (Client* peer : peers_) start(*peer, {&Client::visit_all});
  if (!await_threads()) return;
  start(client(world.random(setting.peers)), {&Client::audit});
  await_threads();
}

std::string Stage::finish() {
  calm_down();
  ++tally_.runs;
  tally_.grants += checker.grants();
  tally_.dirty_grants += checker.dirty_grants();
  tally_.extremes.merge(checker.extremes());
  tally_.count_hazards(world.hazards());
  tally_.timeline = world.timeline();
  return checker.report();
}

}  // namespace fablock::sim
