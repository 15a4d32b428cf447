#include "run/director.hpp"

#include <fmt/core.h>

#include "check/verdict.hpp"

namespace fablock::bench {
namespace {

using std::chrono::milliseconds;
using State = Cluster::State;

constexpr Duration kTick = std::chrono::microseconds(250);
constexpr Duration kTickOfAPart = milliseconds(2);  // It shares a few cores with its peers.
constexpr Duration kSettling = milliseconds(300);
constexpr std::uint32_t kLongestDelay = 6;  // Accesses from where a fault is aimed to where it strikes.
constexpr std::uint32_t kWholeHostOneIn = 5;
constexpr std::array kAims{Aim::holder,   Aim::holder,  Aim::holder, Aim::waiter,
                           Aim::repairer, Aim::revoker, Aim::anyone};
constexpr std::array<std::string_view, 3> kFaultNames{"kill", "pause", "restart"};

}  // namespace

Director::Director(Board& board, Cluster& cluster, Mirrors* mirrors)
    : board_(board),
      settings_(board.settings),
      cluster_(cluster),
      mirrors_(mirrors),
      random_{settings_.seed, settings_.part},
      charges_(settings_.peers) {
  for (std::uint32_t peer = 0; peer < settings_.peers; ++peer) {
    if (settings_.runs_here(peer)) peers_.push_back(peer);
  }
}

void Director::run_alone(Job job) {
  const std::uint32_t peer = peers_.front();
  const Duration began = now();
  for (Log& log : board_.closing_logs()) log.complete_before(began);
  charges_[peer] = {};
  cluster_.start(peer, kLastStart, job);
  while (cluster_.state(peer) != State::gone) tick();
  for (Log& log : board_.closing_logs()) log.complete_before(Duration::max());
  end_phase(job == Job::create ? "create" : "close", began);
}

void Director::run_load() {
  Board::Signals& signals = board_.signals();
  const Duration began = now();
  for (const std::uint32_t peer : peers_) start(peer, Job::load);
  const auto ready = [&](std::uint32_t peer) { return board_.status(peer).ready == settings_.workers; };
  do {
    while (!all(ready)) tick();
    // Joiners that collided on a seat left a life there to be revoked and swept. That is not part of the
    // load.
    for (const Duration calm = now() + kSettling; now() < calm;) tick();
  } while (!all(ready));
  end_phase("start", began);

  const Duration begin = now() + milliseconds(settings_.simulated() ? 4 : 100);
  const Duration end = begin + board_.plan.length();
  signals.start = begin;
  const Duration gap = from_seconds(1 / settings_.fault_rate);
  Duration next_aimed = settings_.faults.empty() ? Duration::max() : begin + gap / 2;
  std::span traced(board_.plan.faults());
  aiming_ = true;
  while (now() < end || !traced.empty()) {
    tick(traced.empty() ? Duration::max() : begin + traced.front().at);
    for (; !traced.empty() && begin + traced.front().at <= now(); traced = traced.subspan(1)) {
      strike_as_traced(traced.front());
    }
    for (; next_aimed <= std::min(now(), end); next_aimed += gap) aim_a_fault();
    if (server_fault_due_) strike_a_server();
  }
  aiming_ = false;
  for (std::atomic<std::uint32_t>& armed : signals.armed) armed = 0;

  const auto gone = [&](std::uint32_t peer) {
    return cluster_.state(peer) == State::gone && !charges_[peer].restart_at;
  };
  const auto idle = [&](std::uint32_t peer) {
    return gone(peer) || (board_.status(peer).finished == settings_.workers && !charges_[peer].restart_at);
  };
  while (!all(idle)) tick();
  signals.answered = true;
  while (now() < calm_at_ || !all(idle)) tick();
  await_whole_stripes();
  signals.dismissed = true;
  while (!all(gone)) tick();
}

void Director::run_all() {
  await_whole_stripes();
  run_alone(Job::create);
  run_load();
  if (settings_.checked()) run_alone(Job::close);
}

void Director::end_phase(std::string_view name, Duration began) {
  const Duration took = now() - began;
  board_.signals().counters.add_time(detail::text(name, "_ns"), took);
  if (settings_.progress)
    fmt::print(stderr, "{:5.1f} s to {}\n", std::chrono::duration<double>(took).count(), name);
}

void Director::tick(Duration latest) {
  cluster_.wait_until(board_.origin +
                      std::min(now() + (settings_.parts == 0 ? kTick : kTickOfAPart), latest));
  for (const std::uint32_t peer : peers_) tend(peer);
}

void Director::start(std::uint32_t peer, Job job) {
  PeerStatus& status = board_.status(peer);
  status.ready = status.finished = status.helpers = status.life = 0;
  status.caught = Aim::anyone;
  for (Log& log : board_.logs_of(peer).first(settings_.workers)) log.complete_before(now());
  charges_[peer].restart_at.reset();
  cluster_.start(peer, charges_[peer].starts++, job);
}

void Director::tend(std::uint32_t peer) {
  const Charge& charge = charges_[peer];
  if (cluster_.state(peer) == State::fenced) replace_fenced(peer);
  if (cluster_.state(peer) == State::stopped) {
    const Aim aim = board_.status(peer).caught.exchange(Aim::anyone);
    if (aim != Aim::anyone && aiming_) strike_by_turn(peer, aim);
  }
  if (cluster_.state(peer) == State::stopped && now() >= charge.resume_at) cluster_.resume(peer);
  if (charge.restart_at && now() >= *charge.restart_at) start(peer, Job::load);
}

// In a trace, a killed peer stays dead until its restart.
void Director::strike_as_traced(const TimedFault& fault) {
  if (!settings_.runs_here(fault.peer)) return;
  if (cluster_.state(fault.peer) != State::gone) strike({&fault.peer, 1}, fault.fault, fault.length);
  if (fault.fault == Fault::kill) charges_[fault.peer].restart_at.reset();
  if (fault.fault == Fault::restart) start(fault.peer, Job::load);
}

// A repairer or a revoker may appear only in the wake of the next fault, which makes this a second one.
void Director::aim_a_fault() {
  if (server_has_turn()) return;
  const Aim aim = kAims[random_.below(kAims.size())];
  std::atomic<std::uint32_t>& armed = board_.signals().armed[static_cast<std::size_t>(aim)];
  if (aim != Aim::anyone && armed == 0) {
    armed = 1 + random_.below(aim == Aim::holder ? kLongestDelay / 2 : kLongestDelay);
    return;
  }
  const std::size_t first = random_.below(peers_.size());
  for (std::size_t step = 0; step < peers_.size(); ++step) {
    const std::uint32_t peer = peers_[(first + step) % peers_.size()];
    if (cluster_.state(peer) == State::running) return strike_by_turn(peer, Aim::anyone);
  }
}

void Director::strike_by_turn(std::uint32_t peer, Aim aim) {
  while (server_has_turn()) continue;
  std::vector<std::uint32_t> victims{peer};
  const std::uint32_t mate = peer ^ 1;
  if (random_.below(kWholeHostOneIn) == 0 && mate < settings_.peers && cluster_.state(mate) != State::gone) {
    victims.push_back(mate);
    board_.signals().counters.add("fault.whole_host");
  }
  board_.signals().counters.add(detail::text("fault.at_", kAimNames[static_cast<std::size_t>(aim)]));
  strike(victims, settings_.faults[turn_++ % settings_.faults.size()], milliseconds(settings_.pause_ms));
}

void Director::strike(std::span<const std::uint32_t> peers, Fault fault, Duration pause) {
  board_.signals().counters.add(detail::text("fault.", kFaultNames[static_cast<std::size_t>(fault)]));
  const Duration time = now();
  board_.director_log().complete_before(time);
  const Duration dead_after = milliseconds(settings_.dead_after_ms);
  if (fault != Fault::pause) cluster_.kill(peers);
  for (const std::uint32_t peer : peers) {
    record(peer, fault == Fault::pause ? Op::pause : Op::kill, time);
    if (fault == Fault::pause) {
      cluster_.stop(peer);
      charges_[peer].resume_at = std::max(charges_[peer].resume_at, time + pause);
    } else {
      // After a kill the survivors recover by themselves. A restart comes in the middle of that.
      bury(peer, time + (fault == Fault::kill ? 4 * dead_after : Duration{}));
    }
  }
  board_.director_log().complete_before(Duration::max());
  calm_at_ = std::max(calm_at_, time + pause + 2 * dead_after + kReclaimLimit);
}

void Director::record(std::uint32_t peer, Op op, Duration time) {
  const std::uint32_t mate = peer ^ 1;
  const Event event{.op = op,
                    .host_lost = mate >= settings_.peers || cluster_.state(mate) != State::running ||
                                 board_.status(mate).life == 0,
                    .peer = static_cast<std::uint16_t>(peer),
                    .seat = static_cast<std::uint16_t>(board_.status(peer).seat),
                    .life = board_.status(peer).life,
                    .called = time};
  while (!board_.director_log().has_room()) cluster_.wait_until(cluster_.now() + kTick);
  board_.director_log().write({&event, 1});
}

void Director::bury(std::uint32_t peer, Duration restart_at) {
  for (Log& log : board_.logs_of(peer)) {
    log.salvage();
    log.complete_before(Duration::max());
  }
  charges_[peer].resume_at = {};
  charges_[peer].restart_at = restart_at;
}

// It is started again at once, as a supervisor would.
void Director::replace_fenced(std::uint32_t peer) {
  Charge& charge = charges_[peer];
  cluster_.kill({&peer, 1});
  if (charge.starts == 0) detail::fail(Errc::system, "the peer that works alone was killed");
  const bool paused = charge.resume_at > now();
  if (!paused && ++charge.fencings > kMostFencingsOfAPeer) {
    detail::fail(Errc::timeout, "peer ", peer,
                 " was killed again and again for its silence: raise --dead-after-ms");
  }
  const bool begun = board_.signals().start.load() != Duration{};
  board_.signals().counters.add(begun ? "fenced_peers" : "fenced_in_set_up");
  if (!paused) record(peer, Op::kill, now());
  board_.status(peer).ready = 0;
  bury(peer, now());
  if (board_.signals().dismissed) charge.restart_at.reset();
}

bool Director::server_has_turn() {
  const Fault next = settings_.faults[turn_ % settings_.faults.size()];
  if (next != Fault::server && next != Fault::steward) return false;
  ++turn_;
  if (next == Fault::steward) strike_a_steward();
  server_fault_due_ |= next == Fault::server;
  return true;
}

void Director::strike_a_steward() {
  const bool kills = steward_faults_ % 2 == 0;
  if (!cluster_.strike_steward(Random{settings_.seed, steward_faults_}.below(settings_.stripes), kills))
    return;
  ++steward_faults_;
  board_.signals().counters.add(kills ? "fault.steward_killed" : "fault.steward_paused");
}

// A stripe can spare only one mirror, so the fault waits until the stripe has recovered from the last.
void Director::strike_a_server() {
  const std::uint32_t stripe = Random{settings_.seed, server_faults_}.below(settings_.stripes);
  const std::optional<std::uint32_t> leader = mirrors_->leader_if_whole(stripe);
  if (!leader) return;
  const ServerFault& fault = kServerFaults[server_faults_++ % kServerFaults.size()];
  mirrors_->strike(stripe, fault.at_leader ? *leader : (*leader + 1) % settings_.mirrors, fault);
  board_.signals().counters.add("fault.server");
  board_.signals().counters.add(detail::text("fault.", fault.name));
  server_fault_due_ = false;
}

void Director::await_whole_stripes() {
  const Duration give_up = now() + from_seconds(settings_.patience_s);
  for (std::uint32_t stripe = 0; mirrors_ != nullptr && stripe < settings_.stripes; ++stripe) {
    for (; !mirrors_->leader_if_whole(stripe); tick()) {
      if (now() > give_up) detail::fail(Errc::timeout, "a mirror of stripe ", stripe, " has not caught up");
    }
  }
}

bool Director::all(const std::function<bool(std::uint32_t)>& test) const {
  return std::ranges::all_of(peers_, test);
}

}  // namespace fablock::bench
