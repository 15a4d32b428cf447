#include "submit/paths/volunteer.hpp"

#include "fabric/silence_limit.hpp"
#include "platform/threads.hpp"

namespace fablock::detail {

void Volunteer::find_steward(Lock& lock, const std::shared_ptr<Tenure>& tenure, Time now) {
  asking_ = true;
  asked_at_ = now;
  if (task_ || now < resting_until_ || context_.stopping()) return;
  const auto body = [this, tenure, stop = task_.emplace().get_token()] {
    std::ignore = attempt_in_memory([&] { run(*tenure, stop); });
    const Lock lock(context_.mutex);
    task_.reset();
  };
  context_.start_task(lock, body, [this](Lock&, const Error&) { task_.reset(); });
}

std::uint64_t Volunteer::count_rows(const Lock& /*lock*/) {
  if (steward_ == nullptr) return 0;
  const std::uint64_t rows = steward_->rows() - rows_counted_;
  rows_counted_ += rows;
  context_.counts.served += rows;
  return rows;
}

void Volunteer::resign(Lock& lock) {
  if (task_) lock.later([task = *task_]() mutable { request_stop(task); });
}

bool Volunteer::is_asked() {
  const Time now = context_.platform.now();
  const Lock lock(context_.mutex);
  return (asking_ || now - asked_at_ < pacing::kWatchOfficeFor) && now >= resting_until_;
}

// Whatever fails, the next look shows who has the office.
void Volunteer::run(Tenure& tenure, const std::stop_token& stop) {
  Member& member = *tenure.member;
  Platform& platform = context_.platform;
  Candidacy candidacy(platform, member.pool, member.fabric, map_, Rank::sender);
  Nomination nomination(member, map_);
  vacant_since_ = kNever;
  // The chance doubles with each rest, since the other peers may be idle.
  watches_nominee_ =
      platform.random() % std::max(member.roster.live_count() >> rests_, 1U) < pacing::kFirstWatchers;
  while (!stop.stop_requested() && !member.over && is_asked()) {
    if (!attempt_in_memory([&] { watch(candidacy, nomination, tenure, stop); })) vacant_since_ = kNever;
    if (!stop.stop_requested()) platform.sleep_until(platform.now() + OfficeWatch::kInterval);
  }
}

void Volunteer::watch(Candidacy& candidacy, Nomination& nomination, Tenure& tenure,
                      const std::stop_token& stop) {
  const Member& member = *tenure.member;
  std::unique_ptr<Stewardship> held;
  std::unique_ptr<Term> as_peer;  // Where an office has no seat.
  {
    const ScopedDeadline bounded(member.fabric, kFarOff);
    const Interruption resigned(stop, "the office is no longer wanted");
    const OfficeState office = candidacy.watch().look();
    const Time now = context_.platform.now();
    if (const Lock lock(context_.mutex); office.served()) seen_served_ = now;
    if (office.served()) rests_ = 0;
    vacant_since_ = office.held ? kNever : std::min(vacant_since_, now);
    if (office.held || (office.term.rank > Rank::sender && now - vacant_since_ < pacing::kHeadStart)) return;
    // Peers that serve fewer offices come first, so that the work is spread over the hosts.
    if (now - vacant_since_ < std::min(context_.threads_serving.load(), 3U) * OfficeWatch::kInterval) return;
    if (!nomination.try_win(office.term.id)) return rest();
    // It comes when it sees the nominee.
    if (office.closed() && member.pool.has_standby_steward(map_.stripe()) &&
        now - vacant_since_ < pacing::kTimeForAStandby)
      return;
    if (member.pool.spec().backend == Backend::direct) {
      as_peer = Term::try_take(tenure.locks.candidate(), map_, {.rank = Rank::sender});
    } else {
      held = candidacy.try_take();
    }
  }
  if (Term* const term = held ? &held->term() : as_peer.get())
    context_.over_network ? serve(*term, stop) : serve_on_a_thread(*term, stop);
}

// On memory a steward waits for nothing, so as a task it would keep its own peer from sending.
void Volunteer::serve_on_a_thread(Term& term, const std::stop_token& stop) {
  Platform& platform = context_.platform;
  std::atomic<std::uint32_t> ended{0};
  const std::unique_ptr<Activity> thread = platform.start_thread("fablock-steward", [&] {
    unpin_this_thread();
    std::ignore = attempt_in_memory([&] { serve(term, stop); });
    ended = 1;
    platform.wake(&ended);
  });
  ++context_.threads_serving;
  while (ended == 0) platform.wait(ended, 0, kNever);
  --context_.threads_serving;
}

// A few go on watching, in case the nominee dies. A crowd's looks would hold it up.
void Volunteer::rest() {
  if (watches_nominee_) return;
  const Time until = context_.platform.now() + pacing::kTimeForANominee;
  const Lock lock(context_.mutex);
  resting_until_ = until;
  ++rests_;
}

void Volunteer::serve(Term& term, const std::stop_token& stop) {
  vacant_since_ = kNever;
  context_.platform.mark("volunteer.serves", map_.stripe());
  const SilenceLimit bounded(context_.platform, term.fabric(), context_.platform.now());
  Steward steward(term);
  const auto show = [&](const Steward* serving) {
    const Lock lock(context_.mutex);
    count_rows(lock);
    steward_ = serving;
    rows_counted_ = 0;
  };
  show(&steward);
  const Result<> served = attempt_in_memory([&] { steward.run(stop, pacing::kCloseAfter); });
  show(nullptr);
  served.value();
  context_.platform.mark("volunteer.resigns", map_.stripe());
  steward.resign(context_.platform.now() + kLongestSilence);
}

}  // namespace fablock::detail
