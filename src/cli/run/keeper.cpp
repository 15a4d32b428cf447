// The keeper's main thread, which takes the lock, confirms it and gives it back. See job.hpp.
#include <fmt/core.h>
#include <sys/socket.h>
#include <sysexits.h>

#include "cli/output.hpp"
#include "cli/run/job.hpp"
#include "cli/run/last_job.hpp"
#include "cli/run/last_look.hpp"
#include "cli/run/own_seat.hpp"
#include "cli/run/supervisor.hpp"
#include "cli/signals.hpp"
#include "fabric/file/path_lock.hpp"
#include "fabric/job_line.hpp"
#include "lock/readers.hpp"
#include "platform/fail.hpp"
#include "platform/job_inquiry.hpp"
#include "platform/lifeline.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"
#include "table/assemble.hpp"
#include "table/guard_call.hpp"
#include "wire/url.hpp"

namespace fablock::cli {
namespace {

using Clock = Deadline::Clock;

// Somebody creating another domain is no conflict, so even -n waits a little for the catalogue.
constexpr std::chrono::seconds kLeastWaitToCreate{5};
// Nor are the last rows of a dead job, which a steward usually judges at once.
constexpr std::chrono::seconds kLeastWaitForRows{2};
constexpr std::chrono::seconds kLongestConfirmation{2};
// For the lock of a dead holder, which a try has found only as it was giving up.
constexpr std::chrono::seconds kWaitForReclaim{1};
constexpr std::chrono::milliseconds kRetryPause{20};
// A heartbeat over a slow link is fresh enough to start the command for only a moment.
constexpr std::chrono::milliseconds kLookForABeat{1};
// A busy machine may be late for a short lease many times in a row.
constexpr std::chrono::seconds kLeastWaitToStart{5};
constexpr int kLeastBeatsToStart = 8;

// Makes the peer go by the front's process number, and show that it runs a job.
class KeeperPlatform : public detail::SystemPlatform {
 public:
  KeeperPlatform(const Front& front, unsigned stranded_lives)
      : process_(front.owner.process),
        started_(detail::read_stat(getpid()).value_or(detail::ProcessStat{}).started + stranded_lives) {}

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
  // A job's name differs from those of the keeper's stranded lives, whose revokers kill all that bears
  // theirs.
  const std::uint64_t started_;
};

// One life's try at the job.
class Keeper {
 public:
  Keeper(const Job& job, const Front& front, const Child& child, Supervisor& supervisor,
         detail::Time deadline, unsigned stranded_lives)
      : job_(job),
        front_(front),
        child_(child),
        supervisor_(supervisor),
        deadline_(deadline),
        platform_(front, stranded_lives),
        table_(detail::open_table(platform_, job.region.path, joining_by(job.region, deadline))) {}

  // Throws only before the command has started.
  int run() {
    Result<Guard> guard = acquire();
    if (guard.is(Errc::timeout) || guard.is(Errc::busy)) return give_up(guard.error());
    guard->on_loss([this](const Error&) { supervisor_.ask_for_confirmation(); }).value();
    // It outlasts the guard, and so its life must.
    const std::shared_ptr<detail::Holding> holding = detail::Access::shared_holding(*guard);
    const detail::Lookout::Post post = watch_job_line(*holding->tenure().member);
    const detail::PathLock path_lock(holding->tenure().member->pool);
    outwait_replaced_file(*guard, path_lock);
    start(*guard);
    for (;;) {
      const std::optional<Ending> ending = supervisor_.wait_for_ending();
      // A command that was killed may have been killed by a revoker.
      if (ending && ending->status != 128 + SIGKILL) return release(*guard, *ending);
      note_escapes();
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

  // Of two keepers that see each other, the one whose file has gone loses its lock, and ends its command.
  void outwait_replaced_file(Guard& guard, const detail::PathLock& path_lock) {
    const detail::Time end = std::max(deadline_, Clock::now() + kLeastWaitToCreate);
    while (path_lock.has_rival() && !Supervisor::wait_is_called_off()) {
      if (Clock::now() >= end) {
        std::ignore = unlock(guard);
        detail::fail(Errc::busy, "a command still runs under an earlier file of the name ", job_.region.path);
      }
      std::this_thread::sleep_for(kRetryPause);
      confirm(guard).value();
    }
  }

  void start(Guard& guard) {
    const detail::Holding& holding = *detail::Access::holding(guard);
    const detail::Member& member = *holding.tenure().member;
    const std::uint64_t table = member.layout.salt();
    const detail::Epoch hold =
        guard.shared() ? detail::epoch_for_readers_job({member.seat, member.life}) : guard.epoch();
    const Child::Start start{{table, holding.entry().index, hold},
                             guard.epoch(),
                             guard.dirty() ? 1U : 0U,
                             platform_.job_in(table)};
    start.job.enlist(child_.id());
    if (child_.init() != 1) start.job.enlist(child_.init());
    start.job.label(front_.cgroup);
    start_once_confirmed(guard, start);
  }

  // A region that is silent is waited for, as a held lock is. One whose answers keep coming too late is not,
  // since the heartbeats would keep the lock from everybody else.
  void start_once_confirmed(Guard& guard, const Child::Start& start) {
    const detail::Member& member = *detail::Access::holding(guard)->tenure().member;
    const detail::Time earliest_end =
        Clock::now() + std::max<detail::Duration>(job_.lease(), kLeastWaitToStart);
    detail::Time last_beat = member.unaccused_until();
    for (int late_beats = 0;
         Clock::now() < earliest_end || (late_beats < kLeastBeatsToStart && Clock::now() < deadline_);) {
      confirm(guard, news_seen_.exchange(false) || !recorded_).value();
      if (supervisor_.start(start) || Supervisor::wait_is_called_off()) return;
      const detail::Time beat = member.unaccused_until();
      if (std::exchange(last_beat, beat) != beat) ++late_beats;
      std::this_thread::sleep_for(kLookForABeat);
    }
    std::ignore = unlock(guard);  // If this fails, the lock goes with the life.
    detail::fail(Errc::busy, "gave up the lock on ", job_.domain,
                 " and did not start the command, since the region ",
                 "takes over half of the lease to answer: raise --lease");
  }

  Result<Guard> acquire() {
    const Deadline to_create = std::max(deadline_, Clock::now() + kLeastWaitToCreate);
    for (;;) {
      Result<Guard> guard = lock(table_.domain(job_.domain, job_.size, to_create).value());
      if (guard.is(Errc::deleted)) continue;
      if (guard && guard->dirty() && !outwait_last_job(*guard))
        return Error(Errc::busy, "a row of the last command under " + job_.domain + " may still land");
      if (!guard || !front_is_stopped()) return guard;
      guard->unlock().value();  // Nobody should wait for a job that is not running.
      while (front_is_stopped() && !Supervisor::wait_is_called_off())
        std::this_thread::sleep_for(kRetryPause);
    }
  }

  // A job that did not end in good order has left the domain dirty. A try that gives up takes a last look, so
  // that a later one finds a silent peer of that job dead.
  bool outwait_last_job(Guard& guard) const {
    const detail::Holding& holding = *detail::Access::holding(guard);
    const auto wait = [&] {
      return await_rows_of_last_job(*holding.tenure().member, holding.entry().index,
                                    std::max(deadline_, Clock::now() + kLeastWaitForRows));
    };
    if (wait()) return true;
    return !Supervisor::wait_is_called_off() && revoke_the_dead(detail::Access::peer(table_)) && wait();
  }

  Result<Guard> lock(const Domain& domain) const {
    Result<Guard> in_time = lock_in_time(domain);
    const bool held = in_time.is(Errc::busy) || in_time.is(Errc::timeout);
    if (!held || Supervisor::wait_is_called_off() || !revoke_the_dead(detail::Access::peer(table_)))
      return in_time;
    return lock_by(domain, Clock::now() + kWaitForReclaim);
  }

  Result<Guard> lock_in_time(const Domain& domain) const {
    Result<Guard> at_once = job_.shared ? domain.try_lock_shared() : domain.try_lock();
    if (!at_once.is(Errc::busy) || Clock::now() >= deadline_) return at_once;
    return lock_by(domain, deadline_);
  }

  Result<Guard> lock_by(const Domain& domain, detail::Time deadline) const {
    return job_.shared ? domain.lock_shared(deadline) : domain.lock(deadline);
  }

  bool front_is_stopped() const { return is_stopped(static_cast<pid_t>(front_.owner.process.number)); }

  // Other hosts must hear of it while they can. It holds for the rest of the job, which may well do so again.
  void note_escapes() {
    const ProcessTree::Escapes found = supervisor_.find_escapes(first_cgroup());
    const detail::JobRecord before = record_;
    record_.unfreezable |= found.unfreezable;
    record_.strayed |= found.strayed;
    if (record_ != before) recorded_ = false;
  }

  const detail::Cgroup& first_cgroup() const { return child_.has_cgroup() ? front_.cgroup : front_.home; }

  // Work under sudo may begin once this host is cut off, when it is too late to tell of it.
  detail::JobRecord first_record() const {
    detail::JobRecord record = detail::JobRecord::of(first_cgroup().id(), child_.init(), front_.owner.token);
    record.unfreezable = job_.allow_sudo && geteuid() != 0;
    return record;
  }

  // Fails only if the lock is lost. If the region does not answer, the supervisor is just not told.
  // The heartbeat's word will do, unless it is to `ask` the region.
  Result<> confirm(Guard& guard, bool ask = true) {
    const detail::Member& member = *detail::Access::holding(guard)->tenure().member;
    const Result<detail::Cause> lost = detail::attempt([&] {
      member.require_alive();
      const std::uint32_t question = supervisor_.take_question();
      if (!ask && question == 0) return detail::Cause::none;
      const detail::ScopedDeadline bounded(member.fabric, Clock::now() + kLongestConfirmation);
      const detail::Cause cause = keep_record(member);
      if (question != 0 && cause == detail::Cause::none) answer(member, question);
      return cause;
    });
    if (lost.is(Errc::timeout) || lost.is(Errc::unavailable)) return {};
    if (!lost) return lost.error();
    ending_cause_ = *lost;
    if (*lost == detail::Cause::by_operator) return Error(Errc::revoked, "an operator revoked this peer");
    if (*lost == detail::Cause::silent) return Error(Errc::revoked, "another peer found this one silent");
    supervisor_.confirm(beat_times_.place(member.unaccused_until() - member.lease, {}));
    return {};
  }

  // A revoked life may still be able to read its seat.
  static void answer(const detail::Member& member, std::uint32_t question) {
    member.fabric.complete();
    if (member.pool.revoked_through(member.seat) < member.life) detail::answer_inquiry(question);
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
    const bool ended_badly = job_.shared && (ending.status != 0 || ending.cut_short);
    if (const Result<> unlocked = unlock(guard, ended_badly); !unlocked) return lost(guard, unlocked.error());
    supervisor_.dismiss();
    if (ending.cut_short) {
      complain(fmt::format("killed the processes that the command left running{}",
                           job_.shared ? "" : fmt::format(", so {} is dirty", job_.domain)));
    }
    return ending.status;
  }

  // Guard::unlock() gives a silent server two seconds, and then the life may end. That would fail a finished
  // job for a pause which its lease allows.
  Result<> unlock(Guard& guard, bool ended_badly = false) {
    const detail::Grant outcome{guard.epoch(), guard.dirty(),
                                detail::Access::holding(guard)->hold().grant().cargo};
    const std::shared_ptr<detail::Holding> holding = detail::Access::take(guard);
    return holding->call([&] {
      const detail::Time end_of_lease = Clock::now() + job_.lease();
      const detail::OwnDeadline bounded(holding->fabric(), end_of_lease + detail::kGuardsPatience);
      const detail::Member& member = *holding->tenure().member;
      if (outcome.dirty || ended_badly) end_peers_of_job(member, holding->entry().index, end_of_lease);
      recorded_ = false;
      job_line(member).post_end(member.fabric);
      holding->release(outcome);
    });
  }

  void end_peers_of_job(const detail::Member& member, detail::DomainIndex domain, detail::Time deadline) {
    if (revoke_exited_peers(member.pool, member.fabric, member.layout, member.seat, child_.own_kernel()))
      detail::ring_roster_bell(member.platform, member.fabric);
    drain_revoked_peers(member.pool, member.fabric, member.layout, *member.office_drain, domain, deadline);
  }

  int lost(Guard& guard, const Error& error) {
    supervisor_.dismiss();
    guard.mark_dirty();
    if (ending_cause_ != detail::Cause::none) {
      give_up_seat(job_, front_.owner, ending_cause_);
    } else if (!child_.has_cgroup()) {
      detail::leave_word_of_ended_job(
          front_.owner.token);  // The region may never hear that this life is over.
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
  detail::JobRecord record_ = first_record();
  std::atomic<bool> recorded_ = false;
  std::atomic<bool> news_seen_ = false;
  detail::Cause ending_cause_ = detail::Cause::none;
};

// The message stays in the socket, for the keeper's later lives.
void await_reaper(const detail::Descriptor& socket) {
  if (char message = 0; TEMP_FAILURE_RETRY(recv(socket.get(), &message, 1, MSG_PEEK)) != 1)
    detail::fail(Errc::system, "the process that would watch the lock's holder has gone");
}

}  // namespace

int run_keeper(const Job& job, const Front& front, const detail::Descriptor& reaper) {
  adopt_orphans();
  Child child(job, front);
  mark_later_children(front.owner.token);
  setsid();  // Out of reach of what is sent to the front's process group.
  const sigset_t faults = signal_set({SIGBUS});
  pthread_sigmask(SIG_UNBLOCK, &faults, nullptr);  // See platform/fault_watch.hpp.
  Supervisor supervisor(job, front, child);
  const StopScope scope(Supervisor::calling_off());
  const detail::Time deadline = deadline_after(job.patience).from(Clock::now());
  for (unsigned stranded_lives = 0;;) {
    const Result<int> status = detail::attempt([&] {
      Keeper keeper(job, front, child, supervisor, deadline, stranded_lives);
      await_reaper(reaper);
      return keeper.run();
    });
    if (Supervisor::wait_is_called_off())
      return supervisor.wait_for_ending().value_or(Ending{EX_SOFTWARE}).status;
    const bool unseated = status.is(Errc::no_seat) || status.is(Errc::timeout);
    const bool may_pass = status.is(Errc::revoked) || (unseated && Clock::now() < deadline);
    if (!may_pass) return status.value();
    // A server that was out of reach has not heard that the life is over.
    if (detail::word::is_remote(job.region.path) && !status.is(Errc::no_seat)) ++stranded_lives;
    std::this_thread::sleep_for(kRetryPause);
  }
}

void report_loss(const Job& job, std::string_view why) {
  complain(fmt::format("lost the lock on {}, and ended the command: {}", job.domain, why));
}

}  // namespace fablock::cli
