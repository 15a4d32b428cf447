#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

using Stage = ColumnQueue::Stage;

}  // namespace

Submitter& Submitter::of(Peer& peer) {
  return peer.attachment.get([&] {
    std::shared_ptr<Submitter> made = Maker(peer.platform()).own(new Submitter(peer));
    peer.on_close = [submitter = made.get()] { submitter->close(); };
    made->enlist();
    return made;
  });
}

Submitter::Submitter(Peer& peer)
    : maker(peer.platform()),
      backlog(peer.platform(), peer.tally),
      peer_(peer),
      platform_(peer.platform()),
      layout_(peer.layout()),
      over_network_(peer.pool().costs().network),
      first_visits_(layout_.geometry().stripes) {
  for (std::uint32_t stripe = 0; stripe < layout_.geometry().stripes; ++stripe)
    exchanges_.emplace_back(*this, stripe);
}

ColumnQueue& Submitter::queue_of(const Domain& domain) {
  OpenDomain& open = *Access::open(domain);
  std::atomic<ColumnQueue*>& known = open.attachment.get<std::atomic<ColumnQueue*>>();
  if (ColumnQueue* queue = known) return *queue;
  // The queue's own reference must not keep the table open, as the handle's does.
  auto fresh = std::make_unique<ColumnQueue>(open.shared_from_this());
  std::vector<std::unique_ptr<ColumnQueue>> forgotten;
  const Lock lock(backlog);
  if (ColumnQueue* queue = known) return *queue;
  const auto [first, last] = columns_.equal_range(open.entry().index);
  for (auto other = first; other != last;) {
    const bool unused = other->second->stage == Stage::idle && other->second->open.use_count() == 1 &&
                        other->second->entry().generation < open.entry().generation;
    if (unused) forgotten.push_back(std::move(other->second));
    other = unused ? columns_.erase(other) : std::next(other);
  }
  known = fresh.get();
  return *columns_.emplace(open.entry().index, std::move(fresh))->second;
}

Result<std::shared_ptr<Tenure>> Submitter::life(Time deadline) {
  const auto ask = [&] { return attempt([&] { return peer_.tenure(deadline); }); };
  Result<std::shared_ptr<Tenure>> found = ask();
  if (found && (*found)->member->over) {
    peer_.report(**found, {Errc::revoked, {}});
    found = ask();
  }
  return found.is(Errc::revoked) ? ask() : found;
}

bool Submitter::may_offer(const ColumnQueue& column, const Job& job) const {
  return job.may_offer && !job.clears_notice(column.route->dirty) &&
         job.bytes() <= exchanges_[layout_.stripe_of(column.entry().index)].max_offer_bytes();
}

std::optional<Route> Submitter::route_from(const Record& record, const ColumnQueue& column,
                                           const Member& member, Time now) const {
  const bool reachable = record.serving() && record.seat != member.seat &&
                         record.cargo.stamp == column.entry().stamp() && offers_paused_until_.load() <= now;
  if (!reachable) return std::nullopt;
  return Route{record.seat, record.epoch, tail_of(record.cargo), record.dirty, now};
}

void Submitter::pause_offers(Time now) { offers_paused_until_ = now + pacing::kPauseOffersFor; }

void Submitter::dispatch(Lock& lock, ColumnQueue& column, Time now) {
  column.stage = Stage::idle;
  if (column.waiting.empty()) column.tries = {};
  if (column.waiting.empty() || stopping_) return;
  Job& first = *column.waiting.front();
  if (first.joint()) return park(lock, column);

  // On memory a holder stays so briefly that looking is cheaper than guessing.
  if (column.route && !over_network_ && now - column.route->confirmed > pacing::kRouteLasts)
    column.route.reset();
  // Over a network one read in the exchange's pass finds a holder, where a visit takes three round trips.
  if (over_network_ && std::exchange(column.may_be_served, false) && !column.route &&
      !column.tries.need_patience(now)) {
    column.route = Route{.unread = true};
  }
  if (column.route && may_offer(column, first)) return exchange_of(column).offer(lock, column);
  column.route.reset();

  Tries& tries = column.tries;
  const bool patient = needs_patience(column, now);
  tries.due = tries.stalled ? now + pacing::backoff(now - tries.still_since) : now;
  if (first.blocking && (patient || !tries.stalled)) {
    column.stage = Stage::claimed;
    first.state = Job::kLeading;
    if (first.sleeping != 0) lock.wake(first.state);
  } else if (over_network_ && tries.count == 0 && first.may_offer && !tries.need_patience(now)) {
    queue_first_visit(lock, column);
  } else if (patient) {
    start_work(lock, column, [this, &column] { visit(column, nullptr, kNever); });
  } else {
    exchange_of(column).visit_at(lock, column, tries.due);
  }
}

bool Submitter::needs_patience(const ColumnQueue& column, Time now) const {
  const Job& first = *column.waiting.front();
  return over_network_ || column.tries.need_patience(now) ||
         (first.blocking && !(first.may_offer && may_serve_));
}

void Submitter::start_task(Lock& lock, std::function<void()> body,
                           std::function<void(Lock&, const Error&)> failed) {
  lock.later([this, body = std::move(body), failed = std::move(failed)]() mutable {
    const Result<> started = attempt([&] {
      tasks_.start([this, body = std::move(body)] {
        body();
        help();
      });
    });
    if (started) return;
    Lock lock(backlog);
    failed(lock, started.error());
  });
}

void Submitter::start_work(Lock& lock, ColumnQueue& column, std::function<void()> body) {
  column.stage = Stage::claimed;
  start_task(lock, std::move(body),
             [this, &column](Lock& lock, const Error& error) { fail_work(lock, column, error); });
}

void Submitter::queue_first_visit(Lock& lock, ColumnQueue& column) {
  FirstVisits& visits = first_visits_[layout_.stripe_of(column.entry().index)];
  column.stage = Stage::claimed;
  visits.columns.push_back(&column);
  if (visits.tasks == pacing::most_first_visits(layout_.geometry().stripes)) return;
  ++visits.tasks;
  // With several columns to visit it may well meet others. Once it has found the mailboxes, it looks for
  // routes.
  const bool scouts = visits.tasks == pacing::kVisitsOfABusyPeer;
  const auto work = [this, &visits, scouts, &exchange = exchange_of(column)] {
    if (scouts)
      std::ignore = attempt([&] {
        const std::shared_ptr<Tenure> tenure = life(Time::min()).value();
        exchange.find_mailboxes(*tenure->member);
      });
    while (ColumnQueue* next = visits.next_or_retire(Lock(backlog))) visit(*next, nullptr, kNever);
  };
  start_task(lock, work, [this, &visits](Lock& lock, const Error& error) {
    if (--visits.tasks != 0) return;
    for (ColumnQueue* next : std::exchange(visits.columns, {})) fail_work(lock, *next, error);
  });
}

ColumnQueue* Submitter::FirstVisits::next_or_retire(const Lock& /*lock*/) {
  if (columns.empty()) --tasks;
  if (columns.empty()) return nullptr;
  ColumnQueue* const next = columns.front();
  columns.pop_front();
  return next;
}

void Submitter::fail_work(Lock& lock, ColumnQueue& column, const Error& error) {
  give_up_returned(lock, column, error);
  backlog.refuse_if(lock, column, error, [](const Job& job) { return !job.blocking; });
  dispatch(lock, column, {});
}

void Submitter::enqueue(Lock& lock, const std::shared_ptr<Job>& job, Time now) {
  job->queued_at = now;
  backlog.add(lock, job);
  job->for_each_part([&](const Job::Part& part) {
    ColumnQueue& column = *part.column;
    if (column.stage == Stage::idle) return dispatch(lock, column, now);
    if (column.stage == Stage::offering) exchange_of(column).offer(lock, column);
  });
}

bool Submitter::wait(Job& job, Time deadline) {
  return job.state == Job::kDone ||
         wait_until(deadline, &job, [&](Lock&) { return job.state == Job::kDone; });
}

std::size_t Submitter::take(ReceiptQueue& queue, std::vector<TaggedReceipt>& into, Time deadline) {
  const std::size_t before = into.size();
  const bool bursts = burst_.under_way(deadline) && deadline <= platform_.now();
  std::vector<std::shared_ptr<Job>> lost;
  wait_until(deadline, nullptr, [&](Lock& lock) {
    if (queue.ready.empty()) return bursts;
    lost.swap(queue.lost);
    for (const auto& job : lost) backlog.losses(lock).acknowledge(job->loss);
    if (queue.beacon) queue.beacon->put_out();
    if (into.empty()) into.swap(queue.ready);
    std::ranges::move(queue.ready, std::back_inserter(into));
    queue.ready.clear();
    return true;
  });
  return into.size() - before;
}

}  // namespace fablock::detail
