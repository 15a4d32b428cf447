// One try at a column's lock. It ends in a commit, a hold for the exchange, a route, or another try.
#include "submit/submitter.hpp"

namespace fablock::detail {

void Submitter::visit(ColumnQueue& column, Job* leader, Time deadline) {
  const bool brief = deadline == Time::min();
  const auto found = life(leader != nullptr || brief ? Time::min() : platform_.now() + pacing::kSlowTick);
  if (!found) return visit_failed(column, leader, nullptr, found.error());
  const std::shared_ptr<Tenure>& tenure = *found;
  Member& member = *tenure->member;

  const Result<> visited = attempt([&] {
    const std::optional<Call> call = plan_visit(column, member, leader, deadline);
    if (!call) return;
    const Time until = brief ? kNever : deadline;
    const std::shared_ptr<Holding> holding = column.open->bind(tenure, until);
    const Visit visit = holding->visit(*call);
    if (!visit.grant) return turned_away(column, member, *call, visit);

    platform_.mark("submit.granted", column.entry().index);
    const Result<bool> serves = attempt([&] {
      Owner(*holding).repair(until);
      return worth_serving(column, *holding, visit);
    });
    if (!serves) holding->give_back(until);
    if (!*serves) return commit_and_leave(column, *holding, leader);
    Lock lock(backlog);
    ++backlog.counts.grants;
    column.tries = {};
    exchange_of(column).serve(lock, {&column, tenure, holding, call->manner != Manner::look});
  });
  if (!visited) visit_failed(column, leader, tenure.get(), visited.error());
}

// Empty if the column has been passed on instead.
std::optional<Call> Submitter::plan_visit(ColumnQueue& column, const Member& member, const Job* leader,
                                          Time deadline) {
  const Time now = platform_.now();
  Lock lock(backlog);
  const auto outlived = [&](const Job& job) { return !job.may_land_in(life_id(member)); };
  if (!column.waiting.empty() && outlived(*column.waiting.front())) {
    backlog.refuse_if(lock, column, revoked_error(), outlived);
  }
  const Job* first = column.waiting.empty() ? nullptr : column.waiting.front().get();
  if (first == nullptr || first->joint() || (first->blocking ? first != leader : leader != nullptr) ||
      stopping_) {
    dispatch(lock, column, now);
    return std::nullopt;
  }
  ColumnQueue::Tries& tries = column.tries;
  if (tries.count == 0) tries.first = now;
  const bool patient = tries.count++ % pacing::kBriefTryEvery == 0 || !tries.stalled;
  if (deadline == Time::min()) return Call{Manner::look, patient ? now + pacing::kBriefTry : now};
  if (tries.must_wait || !first->may_offer) return Call{Manner::wait, deadline, &stopping_};
  return Call{tries.grants_missed >= kGrantsPastALook ? Manner::queue : Manner::look, deadline, &stopping_};
}

void Submitter::turned_away(ColumnQueue& column, Member& member, const Call& call, const Visit& visit) {
  const std::optional<Record>& record = visit.record;
  const bool serving = record && record->serving();
  const bool reachable =
      serving && record->seat != member.seat && record->cargo.stamp == column.entry().stamp() &&
      offers_paused_until_.load() <= platform_.now() && exchange_of(column).find_mailboxes(member);
  const Time now = platform_.now();
  Lock lock(backlog);
  ColumnQueue::Tries& tries = column.tries;
  if (record) {
    // The grants that went by between two tries count as one, since nobody was asking.
    const Epoch epoch = record->holder_epoch();
    const bool moved = tries.last_seen != 0 && tries.last_seen + visit.passed < epoch;
    tries.grants_missed += visit.passed + (moved ? 1 : 0);
    tries.last_seen = epoch;
  }
  tries.stalled = true;
  if (reachable && !column.waiting.empty()) {
    column.route = {record->seat, record->epoch, tail_of(record->cargo), record->dirty, now};
  }
  const bool offers = column.route && may_offer(column, *column.waiting.front());
  // One that has left the queue once to offer keeps its place the next time.
  if (serving && (!offers || call.manner == Manner::queue)) tries.must_wait = true;
  // A visit that has seen no record stood behind another thread, or its lock knows nothing of offers.
  if (!record) tries.in_task = true;
  dispatch(lock, column, now);
}

// A column is served once peers have met at it.
bool Submitter::worth_serving(ColumnQueue& column, Holding& holding, const Visit& visit) {
  Member& member = *holding.tenure().member;
  Hold& hold = holding.hold();
  if (!visit.contended && column.tries.grants_missed == 0 && !column.tries.stalled) return false;
  if (!hold.can_serve() || hold.wanted_locally()) return false;
  // Its columns would stall for the whole of its lease if it stopped.
  if (member.lease > layout_.geometry().dead_after) return false;
  if (offers_paused_until_.load() > platform_.now()) return false;
  {
    const Lock lock(backlog);
    if (column.waiting.empty() || !Server::takes(*column.waiting.front(), holding)) return false;
  }
  return exchange_of(column).find_mailboxes(member);
}

void Submitter::commit_and_leave(ColumnQueue& column, Holding& holding, const Job* leader) {
  Owner owner(holding);
  const LifeId life = life_id(*holding.tenure().member);
  Jobs jobs = [&] {
    Lock lock(backlog);
    ++backlog.counts.grants;
    return backlog.take(lock, column, Job::Place::written, pacing::kBatchBytes, [&](const Job& job) {
      return (!job.lent || &job == leader) && job.may_land_in(life);
    });
  }();
  std::optional<Token> token;
  const Result<> committed = attempt([&] {
    const Position end = store_jobs(owner, owner.tail(), jobs);
    owner.ring.publish(owner.tail(), end);
    const bool cleans = !jobs.empty() && jobs.front()->part.on_dirty == OnDirty::mark_clean;
    token = owner.token();
    holding.release({owner.grant().epoch, owner.grant().dirty && !cleans, owner.cargo_with(end)});
  });
  if (!committed && !token) std::ignore = attempt([&] { holding.give_back(kNever); });
  if (committed.is(Errc::revoked)) holding.tenure().member->over = true;
  const Time now = platform_.now();
  Lock lock(backlog);
  if (!committed) return take_back(lock, column, std::move(jobs), token, committed.error(), now);
  backlog.commit(lock, jobs);
  dispatch(lock, column, now);
}

// `tenure` is null if the peer has no life.
void Submitter::visit_failed(ColumnQueue& column, const Job* leader, Tenure* tenure, const Error& error) {
  const bool life_ended = tenure != nullptr && error.code() == Errc::revoked;
  if (life_ended) tenure->member->over = true;
  const Time now = platform_.now();
  Lock lock(backlog);
  if (life_ended) {
    backlog.refuse_if(lock, column, error,
                      [&](const Job& job) { return job.tied_to == life_id(*tenure->member); });
  } else if (error.code() != Errc::timeout) {
    backlog.refuse_if(lock, column, error, [](const Job&) { return true; });
  } else if (tenure == nullptr) {
    backlog.refuse_if(lock, column, revoked_error(), [](const Job& job) { return job.tied_to != 0; });
    column.tries.in_task = true;
  } else {
    backlog.refuse_if(lock, column, error, [&](const Job& job) { return &job == leader; });
  }
  dispatch(lock, column, now);
}

void Submitter::leave(ColumnQueue& column, std::shared_ptr<Holding> holding) {
  const auto release = [this, &column, holding = std::move(holding)] {
    std::ignore = attempt([&] { holding->release(holding->hold().grant()); });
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
