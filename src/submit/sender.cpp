#include "submit/sender.hpp"

#include "column/token.hpp"
#include "offer/drain.hpp"
#include "offer/ruling.hpp"
#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

// A holder that is silent is revoked long before this many times `dead_after`. So it has missed the parcel.
constexpr int kDeadAftersForAnAnswer = 4;
constexpr std::uint32_t kPassesForAnAnswer = 256;

Cell record_of(const Member& member, const ColumnQueue& column) {
  return {member.layout.domain(column.entry().index).record(), member.layout.salt()};
}

}  // namespace

bool Sender::send(Member& member, const MailboxMap& map, const pacing::Stay& stay, Time now) {
  if (listed_.empty()) return false;
  {
    Lock lock(submitter_.backlog);
    std::erase_if(listed_, [&](ColumnQueue* column) {
      if (!pack(lock, *column, member, map, now - stay.idle / 2, now)) return false;
      column->listed = false;
      let_go(lock, *column, now);
      return true;
    });
  }
  take_over_new_mailboxes(member, map, now);
  if (std::ranges::none_of(busy_, &Mailbox::unposted)) return false;
  if (const Result<> posted = attempt([&] { post(member); }); posted.is(Errc::no_space)) {
    lose_unposted(now);
  } else {
    posted.value();
  }
  member.platform.mark("offer.sent", member.seat);
  last_sent_ = now;
  return true;
}

void Sender::post(Member& member) {
  for (Mailbox* mailbox : busy_) {
    if (!mailbox->unposted) continue;
    if (!mailbox->open) set_open(member, *mailbox, true);
    mailbox->outbox.post_parcels(member.fabric);
  }
  openings_->post();
  member.fabric.fence();
  for (Mailbox* mailbox : busy_) {
    if (mailbox->unposted) mailbox->outbox.post_head(member.fabric);
    mailbox->unposted = false;
  }
  member.fabric.fence();
}

// Parcels that a full disk has refused are like damaged ones: they are decided once their holds have ended.
void Sender::lose_unposted(Time now) {
  submitter_.pause_offers(now);
  for (Mailbox* mailbox : busy_) {
    if (!std::exchange(mailbox->unposted, false)) continue;
    mailbox->outbox.drop_unposted();
    for (Offer& offer : mailbox->offers) offer.lost = true;
  }
}

Sender::Mailbox* Sender::mailbox_for(const Member& member, const MailboxMap& map, Seat holder, Time now) {
  mailboxes_.resize(map.seats());
  std::unique_ptr<Mailbox>& mailbox = mailboxes_[holder];
  if (mailbox && mailbox->outbox.belongs_to(member.seat, member.life)) return mailbox.get();
  if (mailbox && std::ranges::count(busy_, mailbox.get()) != 0) return nullptr;
  mailbox = std::make_unique<Mailbox>(Mailbox{Outbox(map, holder, member.seat, member.life)});
  last_sent_ = now;
  busy_.push_back(mailbox.get());  // It has no room until its verdicts have been read once.
  new_.push_back(mailbox.get());
  return mailbox.get();
}

// False while the holder may yet answer an earlier life of the seat.
bool Sender::take_over(Member& member, const MailboxMap& map, Seat holder) {
  if (!openings_) openings_.emplace(member.fabric, map, map.openings(member.seat), member.life);
  if (!kept_) kept_.emplace(member, map);
  const Life left_open_by = std::min(openings_->found()[holder].value_or(member.life), member.life - 1);
  if (left_open_by == 0) return true;
  const bool drained = has_drained(member, map, holder, left_open_by);
  if (drained) kept_->inherit(holder);
  if (!drained) member.platform.mark("offer.mailbox_not_drained", holder);
  return drained;
}

// Until a mailbox can be taken over, its holder's columns are got by their locks.
void Sender::take_over_new_mailboxes(Member& member, const MailboxMap& map, Time now) {
  for (; !new_.empty(); new_.pop_back()) {
    const Seat holder = new_.back()->outbox.holder();
    const Result<bool> taken = attempt([&] { return take_over(member, map, holder); });
    if (taken.is(Errc::no_space)) {
      submitter_.pause_offers(now);
    } else if (*taken) {
      continue;
    }
    discard_mailbox(holder);
    const Lock lock(submitter_.backlog);
    for (ColumnQueue* column : listed_) {
      if (!column->route->unread && column->route->holder == holder)
        column->tries.must_wait = column->route->ended = true;
    }
  }
}

void Sender::discard_mailbox(Seat holder) {
  std::erase(busy_, mailboxes_[holder].get());
  mailboxes_[holder].reset();
}

bool Sender::pack(Lock& lock, ColumnQueue& column, Member& member, const MailboxMap& map, Time fresh_since,
                  Time now) {
  const Route& route = *column.route;
  if (route.unread) return false;
  const auto offerable = [&](const Job& job) {
    return submitter_.may_offer(column, job) && job.fence.may_land_in(life_id(member));
  };
  const auto more = [&] { return !column.waiting.empty() && offerable(*column.waiting.front()); };
  // In overload most columns wait for room, and their jobs are long gone from the processor's cache.
  const Mailbox* const known = route.holder < mailboxes_.size() ? mailboxes_[route.holder].get() : nullptr;
  if (!route.ended && known != nullptr && !known->offers.empty() && known->outbox.room() == 0) return false;
  if (route.ended || route.holder == member.seat || !more()) {
    if (column.undecided == 0) column.route.reset();
    return true;
  }
  Mailbox* const mailbox = mailbox_for(member, map, route.holder, now);
  while (mailbox != nullptr && more()) {
    Jobs jobs = submitter_.backlog.take(lock, column, Job::Place::offered, mailbox->outbox.room(), offerable);
    if (jobs.empty()) break;
    packed_.clear();
    for (const auto& job : jobs) packed_.insert(packed_.end(), job->rows.begin(), job->rows.end());
    const DomainEntry& entry = column.entry();
    const Stub stub = mailbox->outbox.put({entry.index, entry.generation, route.epoch}, route.floor, packed_);
    for (const auto& job : jobs) {
      job->offer_token = token_of_offer(token_for(column, route.floor),
                                        {offer_name(stub.checksum), kept_->trail(), job != jobs.front()});
    }
    if (mailbox->offers.empty()) busy_.push_back(mailbox);
    mailbox->offers.push_back({&column, std::move(jobs), stub, now, route.confirmed > fresh_since});
    mailbox->unposted = true;
    mailbox->last_used = now;
    ++column.undecided;
  }
  return !more();
}

Token Sender::token_for(const ColumnQueue& column, Position position) const {
  return {submitter_.layout().salt(), column.entry().index, column.entry().generation, column.route->epoch,
          position};
}

void Sender::set_open(const Member& member, Mailbox& mailbox, bool open) {
  openings_->set(mailbox.outbox.holder(), open ? member.life : 0);
  mailbox.open = open;
  open_mailboxes_ += open ? 1 : -1;
}

void Sender::request(Member& member, const pacing::Stay& stay) {
  ++pass_;
  checking_.clear();
  unread_.clear();
  for (ColumnQueue* column : listed_) {
    if (!column->route->unread) continue;
    record_of(member, *column).request(member.fabric);
    unread_.push_back(column);
  }
  for (Mailbox* mailbox : busy_) {
    mailbox->outbox.request_verdicts(member.fabric);
    for (Offer& offer : mailbox->offers) {
      const std::uint32_t passes = offer.passes++;
      const bool doubtful = passes == 0 && !offer.route_was_fresh;
      const bool overdue = passes > stay.passes_for_an_answer && pass_ % stay.passes_for_each_look == 0;
      if (offer.column == nullptr || !(doubtful || overdue)) continue;
      Route& route = *offer.column->route;
      if (route.ended || std::exchange(route.checked_in_pass, pass_) == pass_) continue;
      record_of(member, *offer.column).request(member.fabric);
      checking_.push_back(offer.column);
    }
  }
}

// A verdict counts as final only if it was asked for after the hold was seen to have ended (O3). So the
// records that were read along with these verdicts are looked at last.
void Sender::load(Member& member, Time now) {
  for (Mailbox* mailbox : busy_) mailbox->outbox.load_verdicts(member.fabric);
  // On memory, a load that a revocation overtook may have seen the verdicts of the seat's next life.
  if (!submitter_.over_network()) member.fabric.complete();
  {
    Lock lock(submitter_.backlog);
    std::erase_if(busy_, [&](Mailbox* mailbox) {
      std::list<Offer>& offers = mailbox->offers;
      for (Offer& offer : offers) {
        if (offer.column != nullptr) decide(lock, member, *mailbox, offer, now);
      }
      while (!offers.empty() && offers.front().column == nullptr) {
        offers.pop_front();
        mailbox->outbox.retire_oldest(offers.empty() ? nullptr : &offers.front().stub);
      }
      return offers.empty();
    });
    // The rest have left the exchange's hands.
    std::erase_if(checking_, [](const ColumnQueue* column) { return column->undecided == 0; });
  }
  for (ColumnQueue* column : checking_) check_route(member, *column, now);
  for (ColumnQueue* column : unread_) read_route(member, *column, now);
  if (std::exchange(lost_a_verdict_, false)) kept_->leave_a_gap();
  if (!to_keep_.empty()) kept_->keep(std::exchange(to_keep_, {}));
}

// A later life leaves all this to the seat's next occupant, who finds the mailbox open.
void Sender::keep_verdict(const Member& member, const Mailbox& mailbox, Offer& offer, Verdict::Kind kind) {
  if (kind == Verdict::untouched || !mailbox.outbox.belongs_to(member.seat, member.life)) return;
  const bool has_token = std::ranges::any_of(offer.jobs, &Job::abandoned);
  if (kind != Verdict::unreadable) {
    if (has_token) to_keep_.push_back(mailbox.outbox.words(offer.stub));
    return;
  }
  // Nobody else has used the slot, so it is damaged.
  lost_a_verdict_ |= has_token;
  for (const auto& job : offer.jobs) {
    job->offer_token = token_of_offer(hold_in(job->offer_token), {.name = offer_name(offer.stub.checksum),
                                                                  .follows = job != offer.jobs.front()});
  }
}

// Whatever is in doubt, such as damage or a seat whose last life may be the holder, is left to a visit.
void Sender::read_route(Member& member, ColumnQueue& column, Time now) {
  const auto bits = attempt([&] { return record_of(member, column).try_load(member.fabric); });
  if (!bits.is(Errc::corrupt)) bits.value();
  const std::optional<Record> record = bits && *bits ? std::optional(unpack<Record>(**bits)) : std::nullopt;
  std::optional<Route> route = record ? submitter_.route_from(*record, column, member, now) : std::nullopt;
  if (route) {
    const SeatState holder = member.roster.state(route->holder);
    if (!holder.live() || holder.needs_sweep()) route.reset();
  }
  const Lock lock(submitter_.backlog);
  column.route = route.value_or(Route{.ended = true});
  if (record) column.last_sight = {now, tail_of(record->cargo)};
}

void Sender::decide(Lock& lock, Member& member, Mailbox& mailbox, Offer& offer, Time now) {
  ColumnQueue& column = *offer.column;
  Route& route = *column.route;
  const Verdict verdict = mailbox.outbox.verdict(offer.stub);
  if (verdict.kind == Verdict::sealed || route.ended) keep_verdict(member, mailbox, offer, verdict.kind);
  if (verdict.kind == Verdict::sealed) {
    place_jobs(offer.jobs, token_for(column, verdict.position), verdict.position, route.dirty);
    route.floor = std::max(route.floor, verdict.position);
    route.confirmed = now;
    submitter_.backlog.commit(lock, offer.jobs);
  } else if (route.ended) {
    std::optional<Token> doubt;
    if (verdict.kind == Verdict::intended) doubt = token_for(column, verdict.position);
    // Its holder has ruled the slot, so only damage leaves it blank.
    if (verdict.kind == Verdict::unreadable || has_blank(mailbox.outbox.words(offer.stub)))
      doubt = offer.jobs.front()->offer_token;
    if (verdict.kind == Verdict::intended)
      place_jobs(offer.jobs, token_for(column, 0), verdict.position, route.dirty);
    if (verdict.kind != Verdict::intended) leave_jobs_unplaced(offer.jobs, route.dirty);
    column.returned.push_back({std::move(offer.jobs), doubt, true});
  } else if (column.damage && column.damage->first == route.epoch) {
    return give_up_on_damage(lock, member, column, std::exchange(column.damage, {})->second, now);
  } else {
    // An ended life's parcel may never have reached the holder.
    const bool orphan = !mailbox.outbox.belongs_to(member.seat, member.life);
    const bool missed = offer.passes > kPassesForAnAnswer &&
                        now - offer.sent > kDeadAftersForAnAnswer * member.layout.geometry().dead_after;
    if ((orphan || missed || offer.lost) && !std::exchange(route.forced, true)) {
      submitter_.start_interruption(lock, column);
    }
    return;
  }
  offer.column = nullptr;
  --column.undecided;
  let_go(lock, column, now);
}

void Sender::check_route(Member& member, ColumnQueue& column, Time now) {
  Route& route = *column.route;
  const auto bits = attempt([&] { return record_of(member, column).try_load(member.fabric); });
  if (bits.is(Errc::corrupt)) {
    Lock lock(submitter_.backlog);
    return give_up_on_damage(lock, member, column, bits.error(), now);
  }
  // A record that stays torn is mended by whoever waits for the lock.
  if (!*bits) return;
  const auto record = unpack<Record>(**bits);
  route.ended = record.holder_epoch() > route.epoch;
  if (!route.ended) return;
  member.platform.mark("offer.hold_ended", column.entry().index);
  const Lock lock(submitter_.backlog);
  column.may_be_served = record.serving();
}

void Sender::let_go(Lock& lock, ColumnQueue& column, Time now) {
  if (column.undecided != 0 || column.listed) return;
  if (column.route && column.route->ended) column.route.reset();
  submitter_.recover(lock, column, now);
}

void Sender::close_idle(Member& member, Time since) {
  // An opening may also stand for an earlier life of the seat (O4).
  if (member.roster.state(member.seat).needs_sweep()) return;
  for (const auto& mailbox : mailboxes_) {
    if (!mailbox || !mailbox->open || !mailbox->offers.empty() || mailbox->last_used > since) continue;
    mailbox->outbox.scrub(member.fabric);
    set_open(member, *mailbox, false);
  }
  if (openings_) openings_->post();
}

void Sender::end_life() {
  for (const Mailbox* mailbox : std::exchange(new_, {})) discard_mailbox(mailbox->outbox.holder());
  for (const auto& mailbox : mailboxes_) {
    if (mailbox) mailbox->open = mailbox->unposted = false;
  }
  open_mailboxes_ = 0;
  openings_.reset();
  kept_.reset();
  to_keep_.clear();
  lost_a_verdict_ = false;
}

// The parcels stay in their mailbox as if they were decided, and the route is never used again.
void Sender::give_up_on(Lock& lock, ColumnQueue& column, const Error& error, Time now) {
  for (Offer& offer : mailboxes_[column.route->holder]->offers) {
    if (offer.column != &column) continue;
    offer.column = nullptr;
    leave_jobs_unplaced(offer.jobs, column.route->dirty);
    submitter_.backlog.doubt(lock, offer.jobs, error);
  }
  column.undecided = 0;
  column.route->ended = true;
  let_go(lock, column, now);
}

// Their verdicts may yet be written, and be overwritten with no copy.
void Sender::give_up_on_damage(Lock& lock, const Member& member, ColumnQueue& column, const Error& error,
                               Time now) {
  lost_a_verdict_ |= mailboxes_[column.route->holder]->outbox.belongs_to(member.seat, member.life);
  give_up_on(lock, column, error, now);
}

void Sender::give_up(const Error& error, Time now) {
  Lock lock(submitter_.backlog);
  for (Mailbox* mailbox : std::exchange(busy_, {})) {
    for (const Offer& offer : mailbox->offers) {
      if (offer.column != nullptr) give_up_on(lock, *offer.column, error, now);
    }
  }
  for (ColumnQueue* column : std::exchange(listed_, {})) {
    column->listed = false;
    column->route.reset();
    let_go(lock, *column, now);
  }
  end_life();
  mailboxes_.clear();
}

}  // namespace fablock::detail
