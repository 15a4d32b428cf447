// The keeper's main thread, which takes the lock, confirms it and gives it back. See job.hpp.
#include <fmt/core.h>
#include <sysexits.h>

#include "cli/output.hpp"
#include "cli/run/job.hpp"
#include "cli/run/last_look.hpp"
#include "cli/run/supervisor.hpp"
#include "cli/signals.hpp"
#include "fabric/job_line.hpp"
#include "inspect/seats.hpp"
#include "platform/fail.hpp"
#include "platform/lifeline.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"
#include "table/assemble.hpp"
#include "table/guard_call.hpp"

namespace fablock::cli {
namespace {

using Clock = Deadline::Clock;

// Somebody creating another domain is no conflict, so even -n waits a little for the catalogue.
constexpr std::chrono::seconds kLeastWaitToCreate{5};
constexpr std::chrono::seconds kLongestConfirmation{2};
// For the lock of a dead holder, which a try has found only as it was giving up.
constexpr std::chrono::seconds kWaitForReclaim{1};
constexpr std::chrono::milliseconds kRetryPause{20};

// Makes the peer go by the front's process number, and show that it runs a job.
class KeeperPlatform : public detail::SystemPlatform {
 public:
  explicit KeeperPlatform(const Front& front) : process_(front.process) {}

  detail::JobName job_in(std::uint64_t table) const {
    return detail::JobName::of_keeper(table, detail::system_platform().process(), started_);
  }
  detail::ProcessId process() override { return process_; }
  std::uint32_t lifeline() override {
    detail::remove_abandoned_lifelines();
    return detail::JobName::lifeline_for(getpid(), started_);
  }

 private:
  const detail::ProcessId process_;
  const std::uint64_t started_ = detail::read_stat(getpid()).value_or(detail::ProcessStat{}).started;
};

// One life's try at the job.
class Keeper {
 public:
  Keeper(const Job& job, const Front& front, const Child& child, Supervisor& supervisor,
         detail::Time deadline)
      : job_(job),
        front_(front),
        child_(child),
        supervisor_(supervisor),
        deadline_(deadline),
        platform_(front),
        table_(detail::open_table(platform_, job.region.path, joining_by(job.region, deadline))) {}

  // Throws only before the command has started.
  int run() {
    Result<Guard> guard = acquire();
    if (guard.is(Errc::timeout) || guard.is(Errc::busy)) return give_up(guard.error());
    guard->on_loss([this](const Error&) { supervisor_.ask_for_confirmation(); }).value();
    // It outlasts the guard, and so its life must.
    const std::shared_ptr<detail::Holding> holding = detail::Access::shared_holding(*guard);
    const detail::Lookout::Post post = watch_job_line(*holding->tenure().member);
    start(*guard);
    for (;;) {
      const std::optional<Ending> ending = supervisor_.wait_for_ending();
      // A command that was killed may have been killed by a revoker.
      if (ending && ending->status != 128 + SIGKILL) return release(*guard, *ending);
      note_unfreezable_work();
      if (const Result<> held = confirm(*guard, news_seen_.exchange(false) || ending || !recorded_); !held)
        return lost(*guard, held.error());
      if (ending) return release(*guard, *ending);
    }
  }

 private:
  int give_up(const Error& why) const {
    if (job_.verbose) complain(why.what());
    return job_.conflict_status;
  }

  static detail::JobLine job_line(const detail::Member& member) {
    return {member.layout.salt(), member.seat, member.life};
  }

  detail::Lookout::Post watch_job_line(detail::Member& member) {
    const auto check = [this, line = job_line(member)](const detail::Line& words) {
      const detail::JobNews news = line.decode(words);
      const bool wiped = recorded_ && (!news.record || news.damaged);
      if ((news.evicted || news.doubt || wiped) && !news_seen_.exchange(true))
        supervisor_.ask_for_confirmation();
      return false;
    };
    return {member.lookout, job_line(member).address(), check};
  }

  void start(Guard& guard) {
    const detail::Holding& holding = *detail::Access::holding(guard);
    const std::uint64_t table = holding.tenure().member->layout.salt();
    const Child::Start start{
        {table, holding.entry().index, guard.epoch()}, guard.dirty() ? 1U : 0U, platform_.job_in(table)};
    start.job.enlist(child_.id());
    if (child_.init() != 1) start.job.enlist(child_.init());
    start.job.label(front_.cgroup);
    for (confirm(guard).value(); !supervisor_.start(start) && !Supervisor::wait_is_called_off();) {
      std::this_thread::sleep_for(kRetryPause);
      confirm(guard).value();
    }
  }

  Result<Guard> acquire() {
    const Deadline to_create = std::max(deadline_, Clock::now() + kLeastWaitToCreate);
    for (;;) {
      Result<Guard> guard = lock(table_.domain(job_.domain, job_.size, to_create).value());
      if (guard.is(Errc::deleted)) continue;
      if (!guard || !front_is_stopped()) return guard;
      guard->unlock().value();  // Nobody should wait for a job that is not running.
      while (front_is_stopped() && !Supervisor::wait_is_called_off())
        std::this_thread::sleep_for(kRetryPause);
    }
  }

  Result<Guard> lock(const Domain& domain) const {
    Result<Guard> in_time = lock_in_time(domain);
    const bool held = in_time.is(Errc::busy) || in_time.is(Errc::timeout);
    if (!held || Supervisor::wait_is_called_off() || !revoke_the_dead(detail::Access::peer(table_)))
      return in_time;
    return domain.lock(Clock::now() + kWaitForReclaim);
  }

  Result<Guard> lock_in_time(const Domain& domain) const {
    Result<Guard> at_once = domain.try_lock();
    if (!at_once.is(Errc::busy) || Clock::now() >= deadline_) return at_once;
    return domain.lock(deadline_);
  }

  bool front_is_stopped() const { return is_stopped(static_cast<pid_t>(front_.process.number)); }

  // Other hosts must hear of it while they can. It holds for the rest of the job, which may well do so again.
  void note_unfreezable_work() {
    if (record_.unfreezable || !supervisor_.has_unfreezable_work()) return;
    record_.unfreezable = true;
    recorded_ = false;
  }

  // Fails only if the lock is lost. If the region does not answer, the supervisor is just not told.
  // The heartbeat's word will do, unless it is to `ask` the region.
  Result<> confirm(Guard& guard, bool ask = true) {
    const detail::Member& member = *detail::Access::holding(guard)->tenure().member;
    const detail::Time beat = member.unaccused_until() - member.lease;
    const Result<detail::Cause> lost = detail::attempt([&] {
      member.require_alive();
      if (!ask) return detail::Cause::none;
      const detail::ScopedDeadline bounded(member.fabric, Clock::now() + kLongestConfirmation);
      return keep_record(member);
    });
    if (lost.is(Errc::timeout) || lost.is(Errc::unavailable)) return {};
    if (!lost) return lost.error();
    ending_cause_ = *lost;
    if (*lost == detail::Cause::by_operator) return Error(Errc::revoked, "an operator revoked this peer");
    if (*lost == detail::Cause::silent) return Error(Errc::revoked, "another peer found this one silent");
    supervisor_.confirm(beat_times_.place(beat, {}));
    return {};
  }

  // The command starts only after a confirmation, and so only once the seat has its record. Gives why the job
  // must end, if the seat says that it must.
  detail::Cause keep_record(const detail::Member& member) {
    const detail::JobNews news = job_line(member).read(member.fabric);
    if (news.evicted) return detail::Cause::by_operator;
    if (news.doubt) return detail::Cause::silent;
    if (!recorded_ || !news.record || news.damaged) {
      job_line(member).post_record(member.fabric, record_);
      member.fabric.complete();
      recorded_ = true;
    }
    return detail::Cause::none;
  }

  int release(Guard& guard, const Ending& ending) {
    if (ending.status == 0 && !ending.cut_short) {
      if (job_.mark_clean) guard.mark_clean();
    } else if (ending.executed) {
      guard.mark_dirty();
    }
    if (const Result<> unlocked = unlock(guard); !unlocked) return lost(guard, unlocked.error());
    supervisor_.dismiss();
    if (ending.cut_short) {
      complain(
          fmt::format("killed the processes that the command left running, so {} is dirty", job_.domain));
    }
    return ending.status;
  }

  // Guard::unlock() gives a silent server two seconds, and then the life may end. That would fail a finished
  // job for a pause which its lease allows.
  Result<> unlock(Guard& guard) {
    const detail::Grant outcome{guard.epoch(), guard.dirty(),
                                detail::Access::holding(guard)->hold().grant().cargo};
    const std::shared_ptr<detail::Holding> holding = detail::Access::take(guard);
    return holding->call([&] {
      const detail::OwnDeadline bounded(holding->fabric(),
                                        Clock::now() + job_.lease() + detail::kGuardsPatience);
      const detail::Member& member = *holding->tenure().member;
      recorded_ = false;
      job_line(member).post_end(member.fabric);
      holding->release(outcome);
    });
  }

  int lost(Guard& guard, const Error& error) {
    supervisor_.dismiss();
    guard.mark_dirty();
    if (ending_cause_ != detail::Cause::none) {
      give_up_seat(job_, front_, ending_cause_);
    } else if (!child_.has_cgroup()) {
      detail::leave_word_of_ended_job(front_.token);  // The region may never hear that this life is over.
    }
    report_loss(job_, error.what());
    return EX_TEMPFAIL;
  }

  const Job& job_;
  const Front& front_;
  const Child& child_;
  Supervisor& supervisor_;
  const detail::Time deadline_;
  BeatTimes beat_times_{BeatTimes::Reading{}};
  KeeperPlatform platform_;
  const Table table_;
  detail::JobRecord record_ = detail::JobRecord::of((child_.has_cgroup() ? front_.cgroup : front_.home).id(),
                                                    child_.init(), front_.token);
  std::atomic<bool> recorded_ = false;
  std::atomic<bool> news_seen_ = false;
  detail::Cause ending_cause_ = detail::Cause::none;
};

// Such as a `fablock run` inside this one. This process may have written a doubt about it, and be the last
// peer of its host.
bool is_known_to_have_ended(const inspect::Region& region, const inspect::SeatView& seat) {
  const std::optional<detail::JobName> job = detail::JobName::of_peer(seat.occupant->name_in(region.layout));
  if (!job || job->kernel() != detail::system_platform().process().kernel ||
      !detail::has_exited(job->keeper()))
    return false;
  const detail::JobLine line(region.layout.salt(), seat.seat, seat.occupant->life);
  const std::optional<detail::JobRecord> record = line.read(*region.fabric).record;
  return record && detail::has_left_word(*job, *record);
}

}  // namespace

int run_keeper(const Job& job, const Front& front) {
  adopt_orphans();
  Child child(job, front);
  mark_later_children(front.token);
  setsid();  // Out of reach of what is sent to the front's process group.
  const sigset_t faults = signal_set({SIGBUS});
  pthread_sigmask(SIG_UNBLOCK, &faults, nullptr);  // See platform/fault_watch.hpp.
  Supervisor supervisor(job, front, child);
  const StopScope scope(Supervisor::calling_off());
  const detail::Time deadline = deadline_after(job.patience).from(Clock::now());
  for (;;) {
    const Result<int> status =
        detail::attempt([&] { return Keeper(job, front, child, supervisor, deadline).run(); });
    if (Supervisor::wait_is_called_off())
      return supervisor.wait_for_ending().value_or(Ending{EX_SOFTWARE}).status;
    const bool unseated = status.is(Errc::no_seat) || status.is(Errc::timeout);
    const bool may_pass = status.is(Errc::revoked) || (unseated && Clock::now() < deadline);
    if (!may_pass) return status.value();
    std::this_thread::sleep_for(kRetryPause);
  }
}

void report_loss(const Job& job, std::string_view why) {
  complain(fmt::format("lost the lock on {}, and ended the command: {}", job.domain, why));
}

void give_up_seat(const Job& job, const Front& front, detail::Cause cause) {
  const Result<> given_up = detail::attempt([&] {
    const inspect::Region region(job.region.path, job.region.options, detail::Intent::write);
    for (const inspect::SeatView& seat : inspect::view_seats(region)) {
      if (!seat.occupant || !seat.is_live(seat.occupant->life)) continue;
      const bool own = seat.occupant->process == front.process;
      if (!own && !is_known_to_have_ended(region, seat)) continue;
      const detail::Cause why = own ? cause : detail::Cause::exited;
      const detail::Seat by = why == detail::Cause::by_operator ? detail::kNoSeat : seat.seat;
      region.pool->revoke(seat.seat, {seat.occupant->life, by, why});
      detail::ring_roster_bell(detail::system_platform(), *region.pool->administer());
    }
  });
  if (!given_up) detail::leave_word_of_ended_job(front.token);
}

}  // namespace fablock::cli
