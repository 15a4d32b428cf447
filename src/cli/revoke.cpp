#include <fmt/core.h>
#include <sysexits.h>

#include <map>
#include <thread>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/report_json.hpp"
#include "fabric/job_line.hpp"
#include "inspect/seats.hpp"
#include "lock/office/drain.hpp"
#include "offer/holders.hpp"
#include "platform/fail.hpp"
#include "platform/job_inquiry.hpp"
#include "platform/system.hpp"

namespace fablock::cli {
namespace {

using namespace inspect;
using Inquiries = std::map<Seat, JobInquiry>;

constexpr std::chrono::milliseconds kPollPause{5};
// For one job, before the other victims have their turn.
constexpr std::chrono::milliseconds kJobPatience{100};

struct RevokeArguments {
  RegionArguments region;
  std::optional<Seat> seat;
  std::optional<Life> life;
  std::optional<std::string> host;
  std::optional<std::uint32_t> pid;
  Duration patience = std::chrono::seconds(10);
  Duration grace = std::chrono::seconds(1);
  bool json = false;
};

bool matches(const RevokeArguments& wanted, const Who& who) {
  return (!wanted.seat || wanted.seat == who.seat) && (!wanted.life || wanted.life == who.life) &&
         (!wanted.host || (who.occupant && host_label(*wanted.host) == who.occupant->host)) &&
         (!wanted.pid || (who.occupant && wanted.pid == who.occupant->process.number));
}

// Who may still commit a row that a seat's ended lives handed over.
class Committers {
 public:
  explicit Committers(const Region& region) : region_(region) {}

  // Empty if nobody may.
  std::string of(const SeatView& seat) {
    if (!seat.state.needs_sweep()) return {};
    const std::uint32_t version = version_of(read_header(*fabric_, region_.pool->spec()).format);
    const EndedLives lives{seat.seat, seat.state.swept, last_ended(seat.state.revoked)};
    const bool had_offers = version >= 2 && version <= 5;
    const std::optional<Seat> holder = had_offers ? holder_of_offers(*region_.pool, *fabric_, region_.layout,
                                                                     lives.seat, lives.swept, lives.revoked)
                                                  : std::nullopt;
    if (holder) return text("the peer in seat ", *holder);
    return version < 4 || offices_.is_final(lives) ? "" : "a steward";
  }

 private:
  const Region& region_;
  const std::unique_ptr<Fabric> fabric_ = region_.pool->observe();
  OfficeSpaces spaces_{region_.layout};
  OfficeDrain offices_{system_platform(), *region_.pool, *fabric_, spaces_};
};

// A life that has ended counts while a row of its own may still land.
std::vector<Who> choose_victims(const Region& region, const RevokeArguments& wanted) {
  if (wanted.seat >= region.layout.seats()) {
    fail(Errc::invalid_argument, "the region's seats are 0 to ", region.layout.seats() - 1);
  }
  std::vector<Who> victims;
  Committers committers(region);
  for (const SeatView& seat : view_seats(region)) {
    const Who who = seat.who(seat.state.life);
    if (matches(wanted, who) && (seat.state.live() || !committers.of(seat).empty())) victims.push_back(who);
  }
  if (victims.empty()) fail(Errc::not_found, "no live peer matches; `fablock status` lists them");
  const auto host = [](const Who& who) { return who.occupant.value_or(Occupant{}).host; };
  if (std::ranges::adjacent_find(victims, std::not_equal_to(), host) != victims.end()) {
    fail(Errc::invalid_argument,
         "several hosts have a peer with that process number; choose one with --of-host");
  }
  return victims;
}

bool is_revoked(Pool& pool, const Who& victim) { return pool.revoked_through(victim.seat) >= victim.life; }

bool runs_a_command(const Who& victim) {
  return victim.occupant && JobName::is_shown_by(victim.occupant->lifeline);
}

JobLine job_line(const Region& region, const Who& victim) {
  return {region.layout.salt(), victim.seat, victim.life};
}

void evict_keepers(const Region& region, std::span<const Who> victims) {
  const std::unique_ptr<Fabric> fabric = region.pool->administer();
  for (const Who& victim : victims) {
    if (runs_a_command(victim) && !is_revoked(*region.pool, victim))
      job_line(region, victim).post_eviction(*fabric);
  }
  fabric->complete();
}

std::optional<JobName> job_here(const Region& region, const Who& victim) {
  if (!victim.occupant || victim.occupant->process.kernel != system_platform().process().kernel) return {};
  return JobName::of_peer(victim.occupant->name_in(region.layout));
}

// False if some of what it killed is still there at the deadline. For any other doubt, the operator's word
// stands in for the kernel's.
bool end_job_if_here(const Region& region, const Who& victim, Inquiries& inquiries) {
  const std::optional<JobName> job = job_here(region, victim);
  if (!job) return true;
  if (JobInquiry& inquiry = inquiries.at(victim.seat); inquiry.is_of_another_region()) {
    if (job_line(region, victim).read(*region.fabric).evicted) return true;
    // A late write has wiped the eviction, so the answer proves nothing.
    evict_keepers(region, {&victim, 1});
    inquiry = JobInquiry(*job);
    return false;
  }
  const JobFate fate =
      end_job(*job, job_line(region, victim).read(*region.fabric).record, Time::clock::now() + kJobPatience);
  if (fate == JobFate::out_of_reach && region.pool->revocation_obstacle(victim.seat).empty())
    complain(fmt::format("this user cannot kill all of the command of seat {}", victim.seat));
  return fate != JobFate::lingers;
}

std::string why_not_revoked(Pool& pool, const Who& victim) {
  const std::string obstacle = pool.revocation_obstacle(victim.seat);
  return obstacle.empty() && runs_a_command(victim) ? std::string(explain(JobFate::lingers)) : obstacle;
}

// It names the life that was seen, so whoever takes the seat next is safe.
void revoke_all(const Region& region, std::span<const Who> victims, Duration grace, Duration patience) {
  Pool& pool = *region.pool;
  const bool asking = std::ranges::any_of(victims, runs_a_command);
  if (asking) evict_keepers(region, victims);
  Inquiries inquiries;
  for (const Who& victim : victims) {
    if (const std::optional<JobName> job = job_here(region, victim)) inquiries.emplace(victim.seat, *job);
  }
  const Time grace_ends = Time::clock::now() + (asking ? grace : Duration::zero());
  for (;;) {
    const Time now = Time::clock::now();
    const auto done = [&](const Who& victim) {
      if (!is_revoked(pool, victim) && (now >= grace_ends || !runs_a_command(victim)) &&
          end_job_if_here(region, victim, inquiries)) {
        pool.revoke(victim.seat, {victim.life, kNoSeat, Cause::by_operator});
      }
      return is_revoked(pool, victim);
    };
    if (std::ranges::count_if(victims, done) == std::ssize(victims) || now >= grace_ends + patience) return;
    std::this_thread::sleep_for(kPollPause);
  }
}

// This only starts the sweep sooner. Without it the victims' watchers find out, within a few beats.
void tell_the_survivors(const Region& region) {
  std::ignore = attempt([&] { ring_roster_bell(system_platform(), *region.pool->administer()); });
}

// A program that has rejoined may have left rows behind in any seat, and a seat remembers only its last
// occupant.
bool may_have_sat_in(const SeatView& seat, const Who& victim) {
  if (seat.seat == victim.seat) return true;
  if (!victim.occupant) return false;
  return !seat.occupant || seat.occupant->process == victim.occupant->process ||
         seat.occupant->life > seat.state.swept + kLifeStep;
}

// Waits until no holder can commit a row that the revoked victim offered, in this life or an earlier one.
// Empty, or else why one still can.
std::string drain_offers(const Region& region, const Who& victim, Time deadline) {
  Committers committers(region);
  for (const SeatView& seat : view_seats(region)) {
    if (!may_have_sat_in(seat, victim)) continue;
    for (std::string who = committers.of(seat); !who.empty(); who = committers.of(seat)) {
      if (Time::clock::now() >= deadline) return who + " may still commit rows that it offered";
      std::this_thread::sleep_for(kPollPause);
    }
  }
  return {};
}

int revoke(const RevokeArguments& arguments) {
  if (!arguments.seat && !arguments.host && !arguments.pid)
    fail(Errc::invalid_argument, "say whom to revoke: SEAT, --of-host or --pid");
  const Region region(arguments.region.path, arguments.region.options, Intent::write);
  refuse_copy(*region.pool);
  const std::vector<Who> victims = choose_victims(region, arguments);
  revoke_all(region, victims, arguments.grace, arguments.patience);
  tell_the_survivors(region);

  // A view of an earlier format does not outlast a revocation.
  const Region afterwards(region.pool);
  const Time deadline = Time::clock::now() + arguments.patience;
  int status = EX_OK;
  Json report = Json::array();
  for (const Who& victim : victims) {
    const bool revoked = is_revoked(*region.pool, victim);
    const std::string obstacle =
        revoked ? drain_offers(afterwards, victim, deadline) : why_not_revoked(*region.pool, victim);
    const bool complete = revoked && obstacle.empty();
    if (!complete) status = EX_TEMPFAIL;
    report.push_back(to_json(victim));
    report.back().update({{"complete", complete}, {"held_up", complete ? Json() : Json(obstacle)}});
    if (arguments.json) continue;
    const Occupant occupant = victim.occupant.value_or(Occupant{});
    print(fmt::format("seat {} life {} ({} pid {}): {}\n", victim.seat, victim.life, printable(occupant.host),
                      occupant.process.number,
                      complete ? "revoked"
                               : (revoked ? "revoked, but " : "held up, so its domains stay locked: ") +
                                     printable(obstacle)));
  }
  if (status != EX_OK) complain("a revocation is not complete; run this again once nothing holds it up");
  if (arguments.json) print_json({{"revocations", report}});
  return status;
}

}  // namespace

Action declare_revoke(CLI::App& command) {
  const auto arguments = std::make_shared<RevokeArguments>();
  add_region(command, arguments->region);
  command.add_option("SEAT", arguments->seat, "The peer's seat, as status shows it")
      ->transform(whole_number(kMaxPeers - 1));
  command.add_option("--life", arguments->life, "Only if the seat still has this life")
      ->transform(whole_number());
  command.add_option("--of-host", arguments->host, "Every peer of this host");
  command.add_option("--pid", arguments->pid, "The peers of this process")->transform(whole_number());
  add_seconds(command, "-w,--wait", arguments->patience,
              "How long to wait for the revocation to complete (default: 10)");
  add_seconds(command, "--grace", arguments->grace,
              "How long a `fablock run` first gets to end its command (default: 1)");
  add_json_flag(command, arguments->json);
  add_examples(command,
               {"fablock revoke /dev/shm/pool 3", "fablock revoke --of-host worker-17 tcp://127.0.0.1:7411",
                "fablock revoke --pid 4242 /dev/shm/pool"});
  return [arguments] { return revoke(*arguments); };
}

}  // namespace fablock::cli
