#include "submit/paths/mailbox_server.hpp"

#include "column/token.hpp"
#include "submit/paths/mailbox_path.hpp"

namespace fablock::detail {

void MailboxServer::adopt(HoldToServe hold, Time now) {
  const DomainIndex index = hold.column->entry().index;
  hold.holding->seen_served = true;
  served_.emplace(index, Served{hold.column, std::move(hold.holding), now, now})
      .first->second.last_row_in_pass = pass_;
}

// A hold that has not said that it serves has no parcels yet.
void MailboxServer::fetch() {
  if (std::ranges::none_of(served_, [](const auto& served) { return served.second.declared; })) return;
  inbox_.request_heads();
  member_.fabric.fence();
  if (!inbox_.load_heads()) return;
  inbox_.request_parcels();
  member_.fabric.fence();
  const auto parcels = inbox_.load_parcels();
  parcels_.assign(parcels.begin(), parcels.end());
}

// A large one would hold up the other columns.
bool MailboxServer::takes(const Job& job, Holding& holding) {
  return !job.joint() && !job.lent && !job.bulk && job.bytes() <= pacing::kBatchBytes &&
         !job.clears_notice(holding.hold().grant().dirty) && !job.fence.awaits_unlock() &&
         !job.fence.needs_confirming() && job.fence.may_land_in(life_id(*holding.tenure().member));
}

void MailboxServer::take_own_jobs() {
  for (auto& [index, served] : served_) served.room.emplace(*served.column, *served.holding);
  Lock lock(path_.context.mutex);
  for (auto& [index, served] : served_) {
    if (served.column->first() == nullptr) continue;
    Leftovers::Sending committing = served.holding->tenure().guards->begin_commit();
    served.own = path_.rows.take(
        lock, *served.column, Job::Place::written, pacing::kBatchBytes,
        [&hold = served](const Job& job) { return takes(job, *hold.holding) && hold.room->takes(job); });
    served.own.keep_guards(std::move(committing));
    if (served.own.empty()) served.closing = true;
  }
}

void MailboxServer::commit(Time now) {
  Fabric& fabric = member_.fabric;
  if (has_holds() && !is_open()) inbox_.post_open(true);
  take_own_jobs();
  std::ranges::stable_sort(parcels_, {}, [](const Parcel& parcel) { return parcel.header.index; });
  auto parcel = parcels_.begin();
  for (auto& [index, served] : served_) {
    while (parcel != parcels_.end() && parcel->header.index < index) ++parcel;
    const auto addressed = [&, index = index] {
      return parcel != parcels_.end() && parcel->header.index == index;
    };
    if (served.declared && served.own.empty() && !addressed()) continue;
    Owner owner(*served.holding);
    served.token = owner.token();
    store_own_jobs(served, owner, now);
    for (; addressed(); ++parcel) store_parcel(served, owner, *parcel, now);
    owner.ring.flush(owner.tail(), *served.end);
    if (*served.end != owner.tail()) {
      served.last_row = now;
      served.last_row_in_pass = pass_;
    }
    if (*served.end == owner.tail() && served.declared) served.end.reset();
  }
  parcels_.clear();
  inbox_.post_intents();
  fabric.fence();

  bool declares = false;
  for (auto& [index, served] : served_) {
    if (!served.end) continue;
    declares |= !served.declared;
    Hold& hold = served.holding->hold();
    if (!std::exchange(served.declared, true)) hold.serve();
    served.posted = true;
    hold.post_commit(Owner(*served.holding).cargo_with(*std::exchange(served.end, std::nullopt)));
  }
  inbox_.post_seals();
  if (owes_farewells()) {
    fabric.fence();
    inbox_.post_farewells();
  }
  fabric.fence();
  if (declares) member_.platform.mark("offer.serving", member_.seat);
}

// Rows that meet a full disk leave nothing in doubt. The hold ends, and each peer meets that in a visit.
bool MailboxServer::found_space(Served& served, const Result<>& stored, Time now) {
  if (!stored.is(Errc::no_space)) return stored.value(), true;
  path_.pause_offers(now);
  served.closing = true;
  return false;
}

void MailboxServer::store_own_jobs(Served& served, const Owner& owner, Time now) {
  served.end = owner.tail();
  if (found_space(served, attempt([&] {
                    served.end = store_run(*served.column, *served.holding, owner.tail(), served.own);
                  }),
                  now))
    return;
  Lock lock(path_.context.mutex);
  served.needs_cut |= leave_out(lock, served.own);
  path_.rows.put_back(lock, *served.column, std::exchange(served.own, {}));
}

void MailboxServer::store_parcel(Served& served, Owner& owner, const Parcel& parcel, Time now) {
  if (parcel.header.epoch != owner.grant().epoch || served.closing) return;  // O1
  std::uint64_t rows = 0, lines = 0;
  for_each_row(parcel.rows, [&](Bytes row) { ++rows, lines += owner.ring.framing().row_units(row.size()); });
  const auto is_current = [&](const SourceStamp& stamp) {
    return served.column->openings.is_current(owner, stamp.opening);
  };
  const bool shut_out = parcel.header.stamped && !all_stamps(parcel.rows, is_current);  // [offered-openings]
  // This is asked last, since it may drop older rows. A parcel may join many writes, and only its sender can
  // part them. So even the first parcel of a commit must keep to the commit's room.
  const auto makes_room = [&] {
    const std::uint64_t stored = *served.end - owner.tail();
    const bool may_be_too_much = stored != 0 || rows > 1;
    if (may_be_too_much && stored + lines > lines_of_a_commit(*served.holding)) return false;
    const Result<> room = attempt([&] { require_lines(*served.column, owner, *served.end, lines); });
    if (room.is(Errc::revoked)) room.value();
    return bool(room);
  };
  if (shut_out || parcel.header.generation != owner.ring.entry.generation ||
      !parcel.header.reaches(*served.end) || !makes_room()) {
    member_.platform.mark("offer.refused", parcel.header.index);
    served.closing = true;
    return;
  }
  Position end = *served.end;
  const Result<> stored = attempt([&] {
    OfferName name = offer_name(parcel.header.checksum);
    for_each_row(parcel.rows, [&](Bytes row) {
      end = owner.store(end, {.offer = std::exchange(name, 0), .stamped = parcel.header.stamped != 0}, row);
    });
  });
  if (!found_space(served, stored, now)) return;
  inbox_.intend(parcel, *served.end);
  served.end = end;
  rows_served_ += rows;
}

void MailboxServer::request(const pacing::Stay& stay) {
  ++pass_;
  if (path_.context.over_network) {
    inbox_.request_parcels();
    if (has_holds()) inbox_.request_heads();
  }
  for (auto& [index, served] : served_) {
    served.passes = std::min(served.passes + 1, stay.fewest_passes);
    served.looks_at_bell =
        served.passes == stay.fewest_passes && (pass_ + index) % stay.passes_for_each_look == 0;
    if (served.looks_at_bell) served.holding->hold().request_bell();
  }
}

void MailboxServer::load(const pacing::Stay& stay, Time now) {
  {
    Lock lock(path_.context.mutex);
    path_.context.counts.served += std::exchange(rows_served_, 0);
    for (auto& [index, served] : served_) {
      // Its caller's guards are kept until this hold ends.
      if (served.own.any_abandoned()) served.closing = true;
      // A column that is in demand is the office's. This hold has only to clear the lock's queue for it.
      if (served.last_row_in_pass + 1 == pass_) path_.offices.note_meeting(lock, *served.column, now);
      if (served.passes == stay.fewest_passes && path_.offices.is_in_use(lock, *served.column))
        served.closing = true;
      if (!served.own.empty())
        path_.rows.answer(lock, *served.column, std::exchange(served.own, {}), RunAnswer::committed());
      served.posted = false;
    }
  }
  if (path_.context.over_network) {
    const auto parcels = inbox_.load_parcels();
    parcels_.assign(parcels.begin(), parcels.end());
    if (has_holds()) inbox_.load_heads();
  }
  if (has_holds()) last_held_ = now;
  for (auto next = served_.begin(); next != served_.end();) {
    const auto served = next++;
    if (served->second.last_row_in_pass + 1 == pass_)
      Owner(*served->second.holding).drop_surplus(served->second.token.position);
    if (!should_leave(served->second, stay, now)) continue;
    const auto left = served_.extract(served);
    path_.leave(*left.mapped().column, left.mapped().holding, left.mapped().needs_cut);
  }
}

bool MailboxServer::should_leave(Served& served, const pacing::Stay& stay, Time now) {
  Hold& hold = served.holding->hold();
  if (served.closing || path_.context.stopping() || hold.wanted_locally()) return true;
  const bool idle = now - served.last_row > stay.idle && pass_ - served.last_row_in_pass >= stay.idle_passes;
  if (idle || now - served.since > stay.longest) return true;
  return served.looks_at_bell && hold.wanted();
}

void MailboxServer::close_idle(Time since) {
  if (is_open() && !has_holds() && last_held_ <= since) inbox_.post_open(false);
}

void MailboxServer::leave_all() {
  for (auto& [index, served] : std::exchange(served_, {}))
    path_.leave(*served.column, served.holding, served.needs_cut);
}

void MailboxServer::drop(const Error& error, Time now) {
  for (auto& [index, served] : std::exchange(served_, {})) {
    served.holding->take_hold();
    Lock lock(path_.context.mutex);
    // A serving hold shares its writes with other columns, so not even a full disk is a cause that lasts.
    path_.rows.answer(lock, *served.column, std::move(served.own),
                      failed_commit(served.posted ? std::optional(served.token) : std::nullopt, error));
    path_.rows.hand_back(lock, *served.column, now);
  }
}

}  // namespace fablock::detail
