#include "membership/job_ender.hpp"

#include "membership/member.hpp"

namespace fablock::detail {
namespace {

// What SIGKILL has not ended by then is worth telling the other hosts.
constexpr std::chrono::milliseconds kTimeToGo{100};
constexpr Duration kFirstPause = std::chrono::milliseconds(5);
constexpr Duration kLongestPause = std::chrono::seconds(1);

}  // namespace

// A peer that is a part of the job dies with it. So it kills nothing until the seat has a doubt.
JobEnder::Attempt::Attempt(Platform& platform, const JobName& job, const JobNews& news)
    : had_record_(news.record.has_value()) {
  const auto end = [this, job, news, deadline = platform.now() + kTimeToGo] {
    const bool too_soon = news.record && !news.doubt && job.includes_this_process();
    if (is_vouched_for(job)) {
      fate_ = news.record ? JobFate::out_of_reach : JobFate::gone;
    } else {
      fate_ = too_soon ? JobFate::inside : end_job(job, news.record, deadline, stopping_);
    }
    over_ = true;
  };
  auto thread = attempt([&] { return platform.start_thread("fablock-job", end); });
  if (!thread) end();  // With no thread to spare.
  if (thread) thread_ = *std::move(thread);
}

JobEnder::JobEnder(const Member& member)
    : JobEnder(member.platform, member.pool, member.fabric, member.layout) {
  may_write_ = true;
}

std::vector<SeatedLife> JobEnder::clear(std::span<const SeatedLife> dead) {
  meet(dead);
  std::vector<SeatedLife> cleared;
  for (const SeatedLife& who : dead) {
    Ending& ending = endings_[who.seat];
    if (ending.life == who.life && (!ending.job || has_ended(who, ending))) cleared.push_back(who);
  }
  return cleared;
}

bool JobEnder::is_in_doubt(SeatedLife who) const {
  const auto known = endings_.find(who.seat);
  return known != endings_.end() && known->second.life == who.life && known->second.in_doubt;
}

bool JobEnder::has_failed(SeatedLife who) const {
  return is_in_doubt(who) && endings_.at(who.seat).pause > Duration::zero();
}

// A seat waits for the attempt at its last life's job, since nothing may hold up this thread.
void JobEnder::meet(std::span<const SeatedLife> dead) {
  std::vector<SeatedLife> strangers;
  std::vector<Seat> seats;
  for (const SeatedLife& who : dead) {
    const Ending& ending = endings_[who.seat];
    if (ending.life == who.life || (ending.attempt && !ending.attempt->fate())) continue;
    strangers.push_back(who);
    seats.push_back(who.seat);
  }
  if (seats.empty()) return;
  const std::vector<std::optional<Occupant>> occupants = read_occupants(fabric_, layout_, seats);
  for (std::size_t i = 0; i < seats.size(); ++i) {
    Ending& ending = endings_[seats[i]] = {.life = strangers[i].life};
    const std::optional<Occupant>& occupant = occupants[i];
    if (occupant && occupant->life == ending.life) ending.job = JobName::of_peer(occupant->name_in(layout_));
  }
}

// The seat is read each time, since a keeper that was only paused may have started its command since.
bool JobEnder::has_ended(SeatedLife who, Ending& ending) {
  if (ending.attempt && !ending.attempt->fate()) return false;
  const JobNews news = JobLine(layout_.salt(), who.seat, who.life).read(fabric_);
  const bool here = ending.job->kernel() == platform_.process().kernel;
  ending.in_doubt = news.doubt.has_value();
  // A keeper that is only cut off has frozen its job, if it can. What has wiped a record may have wiped a
  // doubt.
  const bool may_run_on = news.damaged || (news.record && news.record->unfreezable);
  if (!here && !news.doubt && !may_run_on) return true;

  if (ending.attempt && ending.attempt->had_record() != news.record.has_value()) ending.attempt.reset();
  if (ending.attempt) {
    const JobFate fate = *ending.attempt->fate();
    if (fate == JobFate::gone) return true;
    if (here ? news.doubt != fate : may_run_on && !news.doubt) post_doubt(who, fate);
    ending.in_doubt = true;
    ending.attempt.reset();
    ending.pause = std::clamp(2 * ending.pause, kFirstPause, kLongestPause);
    ending.next_attempt = platform_.now() + ending.pause;
  } else if (platform_.now() >= ending.next_attempt) {
    ending.attempt = std::make_unique<Attempt>(platform_, *ending.job, news);
  }
  return false;
}

void JobEnder::post_doubt(SeatedLife who, JobFate doubt) {
  if (pool_.revoked_through(who.seat) >= who.life) return;  // The seat may be another's by now.
  const std::unique_ptr<Fabric> unseated = may_write_ ? nullptr : pool_.administer();
  Fabric& writer = unseated ? *unseated : fabric_;
  JobLine(layout_.salt(), who.seat, who.life).post_doubt(writer, doubt);
  writer.complete();
}

}  // namespace fablock::detail
