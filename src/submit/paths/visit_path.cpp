#include "submit/paths/visit_path.hpp"

namespace fablock::detail {
namespace {

// Whether rows like its first come faster than the lock changes hands smoothly.
bool is_hot(const ColumnState& column) {
  const Job& first = *column.first();
  return column.traffic.time_for(first.lines / first.row_count) < pacing::kHotEvery;
}

}  // namespace

void VisitPath::take_column(Lock& lock, ColumnState& column, Way way, Time now) {
  Tries& tries = column.tries;
  tries.due = tries.stalled ? now + pacing::backoff(now - tries.still_since) : now;
  if (way == Way::callers_visit) return rows_.wake_caller(lock, column);
  if (way == Way::first_visit) return queue_first_visit(lock, column);
  if (way == Way::brief_visit) return mailboxes_.exchange_of(column).visit_at(lock, column, tries.due);
  context_.start_task(
      lock, [this, &column] { visit(column, nullptr, kNever); },
      [this, &column](Lock& lock, const Error& error) { rows_.hand_back_failed(lock, column, error); });
}

void VisitPath::queue_first_visit(Lock& lock, ColumnState& column) {
  FirstVisits& visits = first_visits_[context_.stripe_of(column.entry())];
  visits.columns.push_back(&column);
  if (visits.tasks == pacing::most_first_visits(context_.layout.geometry().stripes)) return;
  ++visits.tasks;
  // With several columns to visit it may well meet others. Once it has found the mailboxes, it looks for
  // holders.
  const bool scouts = visits.tasks == pacing::kVisitsOfABusyPeer;
  const auto work = [this, &visits, scouts, &exchange = mailboxes_.exchange_of(column)] {
    if (scouts)
      std::ignore = attempt([&] {
        const std::shared_ptr<Tenure> tenure = context_.life(Time::min()).value();
        exchange.find_mailboxes(*tenure->member);
      });
    while (ColumnState* next = visits.next_or_retire(Lock(context_.mutex))) visit(*next, nullptr, kNever);
  };
  context_.start_task(lock, work, [this, &visits](Lock& lock, const Error& error) {
    if (--visits.tasks != 0) return;
    for (ColumnState* next : std::exchange(visits.columns, {})) rows_.hand_back_failed(lock, *next, error);
  });
}

ColumnState* VisitPath::FirstVisits::next_or_retire(const Lock& /*lock*/) {
  if (columns.empty()) --tasks;
  if (columns.empty()) return nullptr;
  ColumnState* const next = columns.front();
  columns.pop_front();
  return next;
}

// It ends in a commit, a hold for the exchange, a target for offers, or another try.
void VisitPath::visit(ColumnState& column, Job* leader, Time deadline) {
  const bool brief = deadline == Time::min();
  const std::uint64_t asked_after = rows_.last_serial();
  const auto found =
      context_.life(leader != nullptr || brief ? Time::min() : context_.platform.now() + pacing::kSlowTick);
  context_.platform.mark("submit.asked_for_life", column.entry().index);
  if (!found) return visit_failed(column, leader, nullptr, asked_after, found.error());
  const std::shared_ptr<Tenure>& tenure = *found;
  Member& member = *tenure->member;
  const DomainIndex index = column.entry().index;

  bool committed = false;
  std::optional<Convoy> convoy;
  const Result<> visited = attempt_in_memory([&] {
    std::optional<Call> call = plan_visit(column, member, asked_after, leader, deadline);
    if (!call) return;
    const auto finds_steward = [&] {
      return mailboxes_.offices.finds_steward(member, column, context_.platform.now());
    };
    if (call->manner != Manner::look && !context_.over_network)
      call->has_another_way = std::cref(finds_steward);
    const Time until = brief ? kNever : deadline;
    const std::shared_ptr<Holding> holding = column.open->bind(tenure, until);
    const Visit visit = holding->visit(*call);
    const SeenThrough seen_through = holding->see_through(until);
    if (!visit.grant) return turned_away(column, member, *call, visit);

    if (leader != nullptr && !context_.over_network) convoy = holding->hold().convoy();
    context_.platform.mark("submit.granted", index);
    std::optional<CommitRoom> room;
    const Result<bool> serves = attempt_in_memory([&] {
      // A repair may need the catalogue's lock, for which a brief visit does not wait.
      Owner(*holding).prepare_for_rows(brief ? Time{} : until);
      room.emplace(column, *holding);
      // A caller that is out of time would leave before the exchange had come to its row.
      return worth_serving(column, *holding, visit) &&
             (leader == nullptr || !context_.platform.expired(deadline));
    });
    if (!serves) holding->give_back(until);
    committed = !*serves;
    if (committed) return commit_and_leave(column, *holding, *room, leader, until);
    Lock lock(context_.mutex);
    ++context_.counts.grants;
    column.tries = {};
    mailboxes_.exchange_of(column).serve(lock, {&column, tenure, holding});
  });
  if (visited.is(Errc::unavailable) && leader == nullptr)
    context_.platform.sleep_until(context_.platform.now() + pacing::kRetryLife);
  if (!visited) visit_failed(column, leader, tenure.get(), asked_after, visited.error());
  if (!committed || tenure->guards->any_held()) return;
  convoy ? back_off(member, index, *convoy, deadline) : rest(member, context_.platform.now());
}

// Empty if the column has been passed on instead.
std::optional<Call> VisitPath::plan_visit(ColumnState& column, const Member& member,
                                          std::uint64_t asked_after, const Job* leader, Time deadline) {
  const Time now = context_.platform.now();
  Lock lock(context_.mutex);
  rows_.refuse_outlived(lock, column, life_id(member), asked_after, now);
  const auto outlived = [&](const Job& job) {
    return job.serial <= asked_after && !job.fence.may_land_in(life_id(member));
  };
  if (column.first() != nullptr && outlived(*column.first())) {
    rows_.refuse(lock, column, revoked_error(), outlived);
  }
  const Job* first = column.first();
  if (first == nullptr || first->joint() || ((first->lent || leader != nullptr) && first != leader) ||
      !first->fence.may_land_in(life_id(member)) || context_.stopping() ||
      (!context_.over_network && mailboxes_.offices.accepts(column, *first))) {
    rows_.hand_back(lock, column, now);
    return std::nullopt;
  }
  Tries& tries = column.tries;
  // Where cores are crowded, the queue's members lose theirs and it crawls. See journal/convoys.md.
  const bool queues = leader != nullptr && !member.yield_policy.crowded();
  const bool brief = deadline == Time::min() ||
                     (leader != nullptr && !queues && !needs_patience(column.situation(context_, now)));
  const std::uint32_t earlier = tries.count++;
  if (earlier == 0 || context_.over_network) tries.look_for = pacing::look_for(member.pool.costs());
  if (earlier == 0) tries.first = tries.still_since = now;
  if (brief) {
    // Most stalls are a holder that has lost its core, so one look will do. A longer one repairs if need be.
    if (now - tries.due > pacing::kLate) tries.was_away = true;
    const bool at_leisure = !tries.stalled && (earlier != 0 || !tries.others_due);
    tries.watched = at_leisure || earlier % pacing::kWatchEvery == pacing::kWatchEvery - 1;
    return Call{Manner::look,
                tries.watched ? now + (first->blocking ? pacing::kWatchIfBlocking : pacing::kWatch) : now};
  }
  if (tries.must_wait || !first->may_offer || !first->fence.may_be_sent())
    return Call{Manner::wait, deadline, context_.stop_flag()};
  if (queues || first->fence.has_guards() || tries.need_a_place(now))
    return Call{Manner::queue, deadline, context_.stop_flag()};
  return Call{Manner::look, std::min(deadline, tries.still_since + tries.look_for), context_.stop_flag()};
}

void VisitPath::turned_away(ColumnState& column, Member& member, const Call& call, const Visit& visit) {
  const std::optional<Record>& record = visit.record;
  const bool serving = record && record->serving();
  const Time now = context_.platform.now();
  std::optional<OfferTarget> target =
      record ? mailboxes_.target_from(*record, column, member, now) : std::nullopt;
  if (target && !mailboxes_.exchange_of(column).find_mailboxes(member)) target.reset();
  if (record && !context_.over_network) mailboxes_.offices.finds_steward(member, column, now);
  Lock lock(context_.mutex);
  Tries& tries = column.tries;
  tries.stalled = true;
  if (record) context_.demand.note_meeting();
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
  if (target && column.first() != nullptr) column.target = target;
  const bool offers = column.target && mailboxes_.may_offer(column, *column.first());
  if (serving && !offers) tries.must_wait = true;
  // One that keeps leaving the queue for holds that do not serve it stays there in the end.
  if (offers && call.manner == Manner::queue) {
    tries = {.withdrawals = tries.withdrawals + 1, .must_wait = tries.withdrawals != 0};
  }
  if (record && record->delegated()) turn_to_office(lock, column, now);
  // It stood behind another thread, or its lock knows nothing of offers.
  if (!record && !visit.contended) tries.in_task = true;
  rows_.hand_back(lock, column, now);
}

// The office has the column. Rows that it has refused twice, or cannot carry, ask it to let go.
void VisitPath::turn_to_office(Lock& lock, ColumnState& column, Time now) {
  Tries& tries = column.tries;
  if (tries.off_office && !tries.went_back) tries = {.went_back = true};
  OfficePath& offices = mailboxes_.offices;
  if (!offices.use_for(lock, column, now) || column.first() == nullptr ||
      !offices.accepts(column, *column.first()))
    tries.must_wait = true;
}

// Over a network a column is served once it is in demand. On memory the lock changes
// hands so quickly that only a hot column gains.
bool VisitPath::worth_serving(ColumnState& column, Holding& holding, const Visit& visit) {
  Member& member = *holding.tenure().member;
  Hold& hold = holding.hold();
  const Time now = context_.platform.now();
  const Position tail = tail_of(hold.grant().cargo);
  const bool follows_others = context_.over_network && tail != column.last_tail.tail &&
                              column.last_tail.time > now - pacing::network_stay(member.pool.costs()).idle;
  column.traffic.see(tail, now);
  if (!hold.can_serve()) context_.lock_can_serve = false;
  const auto has_met_others = [&](const Lock&) {
    return column.tries.grants_missed != 0 || column.tries.stalled;
  };
  if (!visit.contended && !follows_others && !has_met_others(Lock(context_.mutex))) return false;
  if (context_.over_network) {
    Lock lock(context_.mutex);
    mailboxes_.offices.note_meeting(lock, column, now);
    // Those behind it will not leave the queue either, and would each serve nobody in their turn.
    if (column.tries.must_wait && mailboxes_.offices.is_in_use(lock, column)) return false;
  }
  if (!hold.can_serve() || hold.wanted_locally()) return false;
  // Its columns would stall for the whole of its lease if it stopped.
  if (member.lease > context_.layout.geometry().dead_after) return false;
  if (mailboxes_.offers_are_paused(now)) return false;
  const bool crowded = member.yield_policy.crowded();
  {
    Lock lock(context_.mutex);
    if (column.first() == nullptr || !MailboxServer::takes(*column.first(), holding)) return false;
    Exchange& exchange = mailboxes_.exchange_of(column);
    if (exchange.is_resident(lock)) return false;
    // Those who were overtaken with it would soon stand in the lock's queue, and lose their cores there.
    const bool overtaken = crowded && column.tries.grants_missed + visit.passed != 0;
    // An append on a core with room queues at once, which says nothing of the demand unless it has waited as
    // long as others look. If it served sooner, the others would leave the queue to offer, be refused, queue
    // again, and serve in their turn for ever.
    const bool looks_first = crowded || !column.first()->blocking;
    const bool queued = (looks_first && (column.tries.need_a_place(now) || column.tries.must_wait)) ||
                        (visit.contended && now - visit.since >= column.tries.look_for);
    if (!context_.over_network && !queued && !overtaken &&
        !(is_hot(column) && exchange.has_spare_core(lock, now)))
      return false;
  }
  return mailboxes_.exchange_of(column).find_mailboxes(member);
}

void VisitPath::commit_and_leave(ColumnState& column, Holding& holding, CommitRoom room, const Job* leader,
                                 Time deadline) {
  Owner owner(holding);
  const LifeId life = life_id(*holding.tenure().member);
  JobRun run = [&] {
    Lock lock(context_.mutex);
    ++context_.counts.grants;
    return rows_.take(lock, column, Job::Place::written, pacing::kBatchBytes, [&](const Job& job) {
      return (!job.lent || &job == leader) && job.fence.may_land_in(life) && room.takes(job);
    });
  }();
  std::optional<Token> token;
  const Result<> committed = attempt_in_memory([&] {
    const Position end = store_run(column, holding, owner.tail(), run);
    owner.ring.publish(owner.tail(), end);
    const bool cleans = std::any_of(run.begin(), run.end(), [&](const Job& job) {
      return !job.receipt.error && job.clears_notice(owner.grant().dirty);
    });
    token = owner.token();
    column.last_tail.tail = end;
    // Past this, the release is still on its way, and the rows are in doubt.
    const Overtime bounded(context_.platform, holding.fabric(),
                           context_.over_network && deadline != kNever
                               ? std::max(deadline, context_.platform.now() + pacing::kCommitAfterDeadline)
                               : kNever);
    release_column(context_, holding,
                   {owner.grant().epoch, owner.grant().dirty && !cleans, owner.cargo_with(end)});
  });
  if (!committed && !token) std::ignore = attempt([&] { holding.give_back(kNever); });
  if (committed.is(Errc::revoked)) holding.tenure().member->over = true;
  const Time now = context_.platform.now();
  Lock lock(context_.mutex);
  RunAnswer answer = committed ? RunAnswer::committed() : failed_commit(token, committed.error());
  answer.cause_lasts = committed.is(Errc::no_space);
  if (committed) column.last_tail.time = now;
  rows_.answer(lock, column, std::move(run), answer);
  rows_.hand_back(lock, column, now);
}

// Between two locks. A thread that runs to the end of its time slice may lose its core with one held.
void VisitPath::rest(Member& member, Time now) {
  if (context_.over_network || now - rested_.load() < pacing::kRestEvery) return;
  member.yield_policy.between_locks({});
  rested_ = context_.platform.now();
}

// `tenure` is null if the peer has no life.
void VisitPath::visit_failed(ColumnState& column, const Job* leader, Tenure* tenure,
                             std::uint64_t asked_after, const Error& error) {
  const bool life_ended = tenure != nullptr && error.code() == Errc::revoked;
  if (life_ended) tenure->member->over = true;
  const Time now = context_.platform.now();
  Lock lock(context_.mutex);
  if (life_ended) {
    rows_.refuse(lock, column, error,
                 [&](const Job& job) { return job.fence.ends_with(life_id(*tenure->member)); });
  } else if (error.code() != Errc::timeout) {
    const bool lasts = tenure == nullptr || !passes(error);
    rows_.refuse(lock, column, error, [&](const Job& job) { return lasts || job.blocking; });
  } else if (tenure == nullptr) {
    rows_.refuse(lock, column, revoked_error(),
                 [&](const Job& job) { return job.fence.is_tied() && job.serial <= asked_after; });
    column.tries.in_task = true;
  } else {
    rows_.refuse(lock, column, error, [&](const Job& job) { return &job == leader; });
    if (leader == nullptr) column.tries.in_task = true;
  }
  rows_.hand_back(lock, column, now);
}

}  // namespace fablock::detail
