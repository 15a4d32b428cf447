// One try at a column's lock. It ends in a commit, a hold for the exchange, a route, or another try.
#include "submit/memory.hpp"
#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

// Whether rows like its first come faster than the lock changes hands smoothly.
bool is_hot(const ColumnQueue& column) {
  const Job& first = *column.waiting.front();
  return column.traffic.time_for(first.lines / first.row_count) < pacing::kHotEvery;
}

}  // namespace

void Submitter::visit(ColumnQueue& column, Job* leader, Time deadline) {
  const bool brief = deadline == Time::min();
  const std::uint64_t asked_after = backlog.last_serial();
  const auto found = life(leader != nullptr || brief ? Time::min() : platform_.now() + pacing::kSlowTick);
  platform_.mark("submit.asked_for_life", column.entry().index);
  if (!found) return visit_failed(column, leader, nullptr, asked_after, found.error());
  const std::shared_ptr<Tenure>& tenure = *found;
  Member& member = *tenure->member;

  bool committed = false;
  const Result<> visited = attempt_in_memory([&] {
    const std::optional<Call> call = plan_visit(column, member, asked_after, leader, deadline);
    if (!call) return;
    const Time until = brief ? kNever : deadline;
    const std::shared_ptr<Holding> holding = column.open->bind(tenure, until);
    const Visit visit = holding->visit(*call);
    const SeenThrough seen_through = holding->see_through(until);
    if (!visit.grant) return turned_away(column, member, *call, visit);

    platform_.mark("submit.granted", column.entry().index);
    std::optional<CommitRoom> room;
    const Result<bool> serves = attempt_in_memory([&] {
      // A repair may need the catalogue's lock, for which a brief visit does not wait.
      Owner(*holding).prepare_for_rows(brief ? Time{} : until);
      room.emplace(column, *holding);
      return worth_serving(column, *holding, visit);
    });
    if (!serves) holding->give_back(until);
    committed = !*serves;
    if (committed) return commit_and_leave(column, *holding, *room, leader, until);
    Lock lock(backlog);
    ++backlog.counts.grants;
    column.tries = {};
    exchange_of(column).serve(lock, {&column, tenure, holding});
  });
  if (visited.is(Errc::unavailable) && leader == nullptr)
    platform_.sleep_until(platform_.now() + pacing::kRetryLife);
  if (!visited) visit_failed(column, leader, tenure.get(), asked_after, visited.error());
  if (committed && !tenure->guards->any_held()) rest(member, platform_.now());
}

// Empty if the column has been passed on instead.
std::optional<Call> Submitter::plan_visit(ColumnQueue& column, const Member& member,
                                          std::uint64_t asked_after, const Job* leader, Time deadline) {
  const Time now = platform_.now();
  Lock lock(backlog);
  take_out_outlived(lock, column, life_id(member), asked_after, now);
  const auto outlived = [&](const Job& job) {
    return job.serial <= asked_after && !job.fence.may_land_in(life_id(member));
  };
  if (!column.waiting.empty() && outlived(*column.waiting.front())) {
    backlog.refuse_if(lock, column, revoked_error(), outlived);
  }
  const Job* first = column.waiting.empty() ? nullptr : column.waiting.front().get();
  if (first == nullptr || first->joint() || ((first->lent || leader != nullptr) && first != leader) ||
      !first->fence.may_land_in(life_id(member)) || stopping_) {
    dispatch(lock, column, now);
    return std::nullopt;
  }
  Tries& tries = column.tries;
  // Where cores are crowded, the queue's members lose theirs and it crawls. See journal/convoys.md.
  const bool queues = leader != nullptr && !member.yield_policy.crowded();
  const bool brief =
      deadline == Time::min() || (leader != nullptr && !queues && !needs_patience(column, now));
  const std::uint32_t earlier = tries.count++;
  if (earlier == 0 || over_network_) tries.look_for = pacing::look_for(member.pool.costs());
  if (earlier == 0) tries.first = tries.still_since = now;
  if (brief) {
    // Most stalls are a holder that has lost its core, so one look will do. A longer one repairs if need be.
    if (now - tries.due > pacing::kLate) tries.was_away = true;
    const bool at_leisure = !tries.stalled && (earlier != 0 || !tries.others_due);
    tries.watched = at_leisure || earlier % pacing::kWatchEvery == pacing::kWatchEvery - 1;
    return Call{Manner::look,
                tries.watched ? now + (first->blocking ? pacing::kWatchIfBlocking : pacing::kWatch) : now};
  }
  if (tries.must_wait || !first->may_offer) return Call{Manner::wait, deadline, &stopping_};
  if (queues || tries.need_a_place(now)) return Call{Manner::queue, deadline, &stopping_};
  return Call{Manner::look, std::min(deadline, tries.still_since + tries.look_for), &stopping_};
}

void Submitter::turned_away(ColumnQueue& column, Member& member, const Call& call, const Visit& visit) {
  const std::optional<Record>& record = visit.record;
  const bool serving = record && record->serving();
  const Time now = platform_.now();
  std::optional<Route> route = record ? route_from(*record, column, member, now) : std::nullopt;
  if (route && !exchange_of(column).find_mailboxes(member)) route.reset();
  Lock lock(backlog);
  Tries& tries = column.tries;
  tries.stalled = true;
  if (record) {
    // The grants that went by between two tries count as one, and as none if this peer was not running.
    const Epoch epoch = record->holder_epoch();
    const bool moved = tries.last_seen != 0 && tries.last_seen + visit.passed < epoch;
    tries.grants_missed += visit.passed + (moved && !tries.was_away ? 1 : 0);
    if (moved || visit.passed != 0) tries.still_since = now;
    // A lock that moves is worth watching at once.
    if (moved && !tries.watched) tries.stalled = false;
    tries.last_seen = epoch;
    tries.last_look = now;
    tries.was_away = false;
    column.traffic.see(tail_of(record->cargo), now);
  } else if (!call.brief(now)) {
    // A wait behind another thread counts as a look. Else, once looking has run out, it would spin there.
    tries.last_look = now;
  }
  if (route && !column.waiting.empty()) column.route = route;
  const bool offers = column.route && may_offer(column, *column.waiting.front());
  if (serving && !offers) tries.must_wait = true;
  // One that keeps leaving the queue for holds that do not serve it stays there in the end.
  if (offers && call.manner == Manner::queue) {
    tries = {.withdrawals = tries.withdrawals + 1, .must_wait = tries.withdrawals != 0};
  }
  // It stood behind another thread, or its lock knows nothing of offers.
  if (!record && !visit.contended) tries.in_task = true;
  dispatch(lock, column, now);
}

// Over a network a column is served once it is in demand. On memory the lock changes
// hands so quickly that only a hot column gains.
bool Submitter::worth_serving(ColumnQueue& column, Holding& holding, const Visit& visit) {
  Member& member = *holding.tenure().member;
  Hold& hold = holding.hold();
  const Time now = platform_.now();
  const Position tail = tail_of(hold.grant().cargo);
  const bool follows_others = over_network_ && tail != column.last_sight.tail &&
                              column.last_sight.time > now - pacing::network_stay(member.pool.costs()).idle;
  column.traffic.see(tail, now);
  if (!hold.can_serve()) may_serve_ = false;
  const auto has_met_others = [&](const Lock&) {
    return column.tries.grants_missed != 0 || column.tries.stalled;
  };
  if (!visit.contended && !follows_others && !has_met_others(Lock(backlog))) return false;
  if (!hold.can_serve() || hold.wanted_locally()) return false;
  // Its columns would stall for the whole of its lease if it stopped.
  if (member.lease > layout_.geometry().dead_after) return false;
  if (offers_paused_until_.load() > now) return false;
  const bool crowded = member.yield_policy.crowded();
  {
    Lock lock(backlog);
    if (column.waiting.empty() || !Server::takes(*column.waiting.front(), holding)) return false;
    Exchange& exchange = exchange_of(column);
    if (exchange.is_resident(lock)) return false;
    // Those who were overtaken with it would soon stand in the lock's queue, and lose their cores there.
    const bool overtaken = crowded && column.tries.grants_missed + visit.passed != 0;
    // An append queues at once, which says nothing of the demand unless it has waited as long as others look.
    const bool queued = column.tries.need_a_place(now) || column.tries.must_wait ||
                        (visit.contended && now - visit.since >= column.tries.look_for);
    if (!over_network_ && !queued && !overtaken && !(is_hot(column) && exchange.has_spare_core(lock, now)))
      return false;
  }
  return exchange_of(column).find_mailboxes(member);
}

void Submitter::commit_and_leave(ColumnQueue& column, Holding& holding, CommitRoom room, const Job* leader,
                                 Time deadline) {
  Owner owner(holding);
  const LifeId life = life_id(*holding.tenure().member);
  Jobs jobs = [&] {
    Lock lock(backlog);
    ++backlog.counts.grants;
    return backlog.take(lock, column, Job::Place::written, pacing::kBatchBytes, [&](const Job& job) {
      return (!job.lent || &job == leader) && job.fence.may_land_in(life) && room.takes(job);
    });
  }();
  std::optional<Token> token;
  const Result<> committed = attempt_in_memory([&] {
    const Position end = store_jobs(holding, owner.tail(), jobs);
    owner.ring.publish(owner.tail(), end);
    const bool cleans = std::ranges::any_of(jobs, [&](const auto& job) {
      return !job->receipt.error && job->clears_notice(owner.grant().dirty);
    });
    token = owner.token();
    column.last_sight.tail = end;
    // Past this, the release is still on its way, and the rows are in doubt.
    const Overtime bounded(platform_, holding.fabric(),
                           over_network_ && deadline != kNever
                               ? std::max(deadline, platform_.now() + pacing::kCommitAfterDeadline)
                               : kNever);
    release(holding, {owner.grant().epoch, owner.grant().dirty && !cleans, owner.cargo_with(end)});
  });
  if (!committed && !token) std::ignore = attempt([&] { holding.give_back(kNever); });
  if (committed.is(Errc::revoked)) holding.tenure().member->over = true;
  const Time now = platform_.now();
  Lock lock(backlog);
  if (!committed) return take_back(lock, column, std::move(jobs), token, committed.error(), now);
  column.last_sight.time = now;
  backlog.commit(lock, jobs);
  dispatch(lock, column, now);
}

// On memory a plain release might yield or back off. rest() does less of that, once the receipts are out.
void Submitter::release(Holding& holding, const Grant& outcome) const {
  if (over_network_) return holding.release(outcome);
  Member& member = *holding.tenure().member;
  std::ignore = attempt([&] {
    holding.hold().request_bell();
    member.fabric.fence();
  });
  holding.post_release(outcome);
  member.or_end([&] { member.fabric.complete(); });
}

// `tenure` is null if the peer has no life.
void Submitter::visit_failed(ColumnQueue& column, const Job* leader, Tenure* tenure,
                             std::uint64_t asked_after, const Error& error) {
  const bool life_ended = tenure != nullptr && error.code() == Errc::revoked;
  if (life_ended) tenure->member->over = true;
  const Time now = platform_.now();
  Lock lock(backlog);
  if (life_ended) {
    backlog.refuse_if(lock, column, error,
                      [&](const Job& job) { return job.fence.ends_with(life_id(*tenure->member)); });
  } else if (error.code() != Errc::timeout) {
    const bool lasts = tenure == nullptr || !passes(error);
    backlog.refuse_if(lock, column, error, [&](const Job& job) { return lasts || job.blocking; });
  } else if (tenure == nullptr) {
    backlog.refuse_if(lock, column, revoked_error(),
                      [&](const Job& job) { return job.fence.is_tied() && job.serial <= asked_after; });
    column.tries.in_task = true;
  } else {
    backlog.refuse_if(lock, column, error, [&](const Job& job) { return &job == leader; });
    if (leader == nullptr) column.tries.in_task = true;
  }
  dispatch(lock, column, now);
}

void Submitter::leave(ColumnQueue& column, std::shared_ptr<Holding> holding) {
  const auto release = [this, &column, holding = std::move(holding)] {
    std::ignore = attempt([&] { this->release(*holding, holding->hold().grant()); });
    const Time now = platform_.now();
    Lock lock(backlog);
    dispatch(lock, column, now);
  };
  if (!over_network_) return release();
  // A release takes round trips, for which the exchange's other columns should not wait.
  Lock lock(backlog);
  column.stage = ColumnQueue::Stage::claimed;
  start_task(lock, release, [release](Lock& lock, const Error&) { lock.later(release); });
}

}  // namespace fablock::detail
