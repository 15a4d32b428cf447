#include "sim/check/checker.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "lock/footprint.hpp"
#include "lock/office/slot.hpp"
#include "sim/check/party.hpp"
#include "sim/check/reporting_lock.hpp"

namespace fablock::sim {
namespace {

using detail::Grant;

}  // namespace

void Extremes::merge(const Extremes& other) {
  bypasses = std::max(bypasses, other.bypasses);
  bypasses_from_call = std::max(bypasses_from_call, other.bypasses_from_call);
  accesses_to_announce = std::max(accesses_to_announce, other.accesses_to_announce);
  reclaim = std::max(reclaim, other.reclaim);
}

Checker::Checker(World& world, const FormatOptions& options, const detail::Protocol& lock)
    : world_(world), reporting_lock_(make_reporting_lock(world, *this, lock)) {
  world.format(options, *reporting_lock_);
  world.on_mark([this](Process& process, std::string_view branch, std::uint64_t subject) {
    if (branch == "join.won_seat") {
      const auto seat = static_cast<Seat>(subject);
      lives_[&process].push_back({&process, seat, process.life_in(seat)});
    }
    if (branch == "lock.announced") announced(static_cast<DomainIndex>(subject));
    if (branch == "lock.left_queue") withdrew(static_cast<DomainIndex>(subject));
    if (branch == "office.took_column" || branch == "unlock.handed_back")
      watch_office(static_cast<DomainIndex>(subject));
    if (const auto ledger = ledgers_.find(static_cast<DomainIndex>(subject));
        branch == "repair.began" && ledger != ledgers_.end())
      ledger->second.lender.reset();
    if (branch == "office.waits") note_waiting_office(static_cast<DomainIndex>(subject));
    if (branch != "wait.interrupted") return;
    for (const auto& [index, ledger] : ledgers_) withdrew(index);
  });
  world.on_revoked([this](Seat seat, const detail::Revocation& ended) { note_revocation(seat, ended); });
  world.on_landing([this](const Landing& landing) { note_landing(landing); });
}

Checker::~Checker() { world_.shut_down(); }

void Checker::fail(std::string_view violation) {
  if (failed()) return;
  const std::chrono::duration<double, std::micro> at = world_.now() - Scheduler::kStart;
  report_ =
      fmt::format("{}seed {}, at {:.3f} us: {}\n", world_.timeline(), world_.seed(), at.count(), violation);
}

void Checker::seated(const Party& party) {
  Party& occupant = occupants_.try_emplace(party.seat, party).first->second;
  if (party.life == occupant.life && party.process != occupant.process && !revoked(party)) {
    fail(fmt::format("{} and {} won the same life", occupant, party));
  }
  if (party.life > occupant.life) occupant = party;
}

void Checker::visited(const Party& party, DomainIndex index, detail::Manner manner,
                      const detail::Visit& visit) {
  if (!patient_visitors_ || !party.process->alive()) return;
  Epoch& missed = ledgers_[index].missed[{party.seat, party.life}];
  const bool looked = manner == detail::Manner::look;
  if (looked && missed >= detail::kGrantsPastALook)
    fail(fmt::format("{} only looked at domain {} again, after {} grants had passed it", party, index,
                     missed));
  const bool got_on = !looked || visit.grant || (visit.record && visit.record->delegated());
  missed = got_on ? 0 : missed + (visit.record ? visit.passed : 0);
}

const Process* Checker::process_of(Seat seat, Life life) const {
  const auto found = occupants_.find(seat);
  return found != occupants_.end() && found->second.life == life ? found->second.process : nullptr;
}

bool Checker::anyone_inside() const {
  return anyone_reading() || std::ranges::any_of(ledgers_, [&](const auto& entry) {
           const Ledger& ledger = entry.second;
           return (ledger.inside || ledger.leaving) && ledger.owner && !revoked(*ledger.owner);
         });
}

void Checker::created(DomainIndex index, const detail::Record& record) {
  Ledger& ledger = ledgers_[index];
  if (!ledger.owner) ledger.cargoes.push_back(record.cargo);
}

void Checker::called(const Party& party, DomainIndex index, Time deadline) {
  Ledger& ledger = ledgers_[index];
  const auto twin = [&](const Waiter& waiter) { return same_life(waiter.party, party); };
  if (party.process->alive() && std::ranges::any_of(ledger.waiters, twin)) {
    fail(fmt::format("two threads of {} are in the lock of domain {} at once", party, index));
  }
  if (world_.keeps_timeline()) world_.note(fmt::format("{} asks for domain {}", party, index));
  ledger.waiters.push_back({party, &world_.scheduler().current(), world_.thread_accesses(), deadline});
}

void Checker::announced(DomainIndex index) {
  Ledger& ledger = ledgers_[index];
  const auto waiter = std::ranges::find(ledger.waiters, &world_.scheduler().current(), &Waiter::thread);
  if (waiter == ledger.waiters.end() || waiter->announced_at != kNever) return;
  check_footprint(waiter->party, index);
  waiter->announced_at = world_.now();
  waiter->horizon = attendance_.heard_until();
  if (world_.options().servers) return;  // There the cost is in round trips.
  extremes_.merge({.accesses_to_announce = world_.thread_accesses() - waiter->accesses_at_call});
}

void Checker::withdrew(DomainIndex index) {
  for (Waiter& waiter : ledgers_[index].waiters) {
    if (waiter.thread == &world_.scheduler().current()) waiter.deadline = world_.now();
  }
}

void Checker::returned(const Party& party, DomainIndex index, const std::optional<Grant>& grant,
                       bool writes) {
  Ledger& ledger = ledgers_[index];
  const auto found = std::ranges::find(ledger.waiters, &world_.scheduler().current(), &Waiter::thread);
  const Waiter caller = *found;
  ledger.waiters.erase(found);
  if (!party.process->alive()) return;
  if (world_.keeps_timeline()) {
    world_.note(grant ? fmt::format("{} HOLDS domain {} at epoch {}{}", party, index, grant->epoch,
                                    grant->dirty ? ", dirty" : "")
                      : fmt::format("{} gives up on domain {}", party, index));
  }
  if (!grant) return;
  ++grants_;
  dirty_grants_ += grant->dirty ? 1 : 0;
  if (grant->epoch <= ledger.epoch) return check_overtaken_grant(party, index, *grant, writes);

  check_grant(&party, index, *grant);
  check_footprint(party, index);
  count_bypasses(index, &caller);
  count_grant_past_lender(index);
  note_reclaim(index);
  ledger.epoch = ledger.released_epoch = grant->epoch;
  ledger.owner = party;
  ledger.inside = true;
  ledger.leaving = ledger.writes = ledger.office_takes_turn = false;
  ledger.readers_moved_at = world_.now();
  if (writes) begin_writing(&party, index, grant->epoch);
  ledger.cargoes.assign(1, grant->cargo);
  ledger.history.push_back({grant->epoch, grant->dirty});
  // A life that was paused hears of its grant late, and the domain may have been reclaimed by then.
  if (revoked(party) && !is_past_its_last_grant(index))
    orphans_[world_.layout().domain(index).record()] = index;
}

// A peer stops waiting at its deadline, though a pause may keep it from returning until much later.
void Checker::count_bypasses(DomainIndex index, const Waiter* winner) {
  for (Waiter& waiter : ledgers_[index].waiters) {
    if (world_.now() >= waiter.deadline || !waiter.party.process->alive() || shut_out(waiter.party, index))
      continue;
    if (waiter.announced_at == kNever) {
      extremes_.merge({.bypasses_from_call = ++waiter.bypasses_from_call});
      continue;
    }
    // Over a network a claim is decided by the batch that also begins its release, and returns only later.
    // A winner that has asked for no line since the announcement had sent that batch before it.
    const bool decided_before = !std::exchange(waiter.passed, true) && winner != nullptr &&
                                winner->party.process->ever_remote() && winner->announced_at == kNever &&
                                winner->thread->requested_at < waiter.announced_at;
    waiter.bypasses += decided_before ? 0 : 1;
    extremes_.merge({.bypasses = waiter.bypasses, .bypasses_from_call = ++waiter.bypasses_from_call});
    if (within_bypass_bound(waiter.bypasses, waiter.peers)) continue;
    waiter.peers = attendance_.seats_taken_since(waiter.horizon);
    if (!within_bypass_bound(waiter.bypasses, waiter.peers)) {
      fail(fmt::format("promise 5: {} was passed {} times on domain {}, among {} peers", waiter.party,
                       waiter.bypasses, index, waiter.peers));
    }
  }
}

void Checker::count_grant_past_lender(DomainIndex index) {
  std::optional<Lender>& lender = ledgers_[index].lender;
  if (!lender) return;
  const std::uint64_t peers = attendance_.seats_taken_since(lender->horizon);
  if (!within_bypass_bound(++lender->bypasses, lender->laps * peers))
    fail(fmt::format("promise 5: the office was passed {} times on domain {}, among {} peers",
                     lender->bypasses, index, peers));
}

void Checker::check_grant(const Party* party, DomainIndex index, const Grant& grant) {
  const Ledger& ledger = ledgers_[index];
  const auto broken = [&](std::string_view what) {
    fail(fmt::format("{}: {} was granted domain {} at epoch {}, after epoch {}", what,
                     party != nullptr ? fmt::format("{}", *party) : "the office", index, grant.epoch,
                     ledger.epoch));
  };
  const bool survived = ledger.owner && !shut_out(*ledger.owner, index);
  if (grant.dirty)
    any_life_ended_ |=
        std::ranges::any_of(occupants_, [&](const auto& one) { return shut_out(one.second, index); });
  const Succession succession{.last_epoch = ledger.epoch,
                              .last_still_held = ledger.delegated || (ledger.inside && survived),
                              .last_unfinished = (ledger.inside && ledger.writes) || ledger.left_dirty,
                              .epoch = grant.epoch,
                              .told_dirty = grant.dirty};
  succession.judge([&](bool kept, Promise promise, std::string_view complaint) {
    if (!kept) broken(fmt::format("promise {}: {}", static_cast<int>(promise) + 1, complaint));
  });
  if (grant.dirty && !ledger.left_dirty && !ledger.inside && !any_life_ended_) {
    broken("told dirty, though no life has ended");
  }
  // A releaser that kept its access cannot have lost its write.
  const auto allowed = std::span(ledger.cargoes).subspan(survived ? ledger.cargoes.size() - 1 : 0);
  const auto granted = [&](detail::Cargo cargo) {
    if (any_life_ended_) cargo.value |= grant.cargo.value & detail::Cargo::kCutShort;
    return cargo == grant.cargo;
  };
  if (std::ranges::none_of(allowed, granted)) {
    broken(fmt::format("promise 2: cargo {:#x} is not the last committed", grant.cargo.value));
  }
}

// A peer may stall between its last access and its return, and be revoked and succeeded meanwhile.
void Checker::check_overtaken_grant(const Party& party, DomainIndex index, const Grant& grant, bool writes) {
  Ledger& ledger = ledgers_[index];
  const auto next = std::ranges::lower_bound(ledger.history, grant.epoch, {}, &Section::epoch);
  if (!shut_out(party, index) || next == ledger.history.end() || next->epoch == grant.epoch) {
    return fail(fmt::format("promise 2: {} was granted domain {} at epoch {}, after epoch {}", party, index,
                            grant.epoch, ledger.epoch));
  }
  if (writes && !next->dirty) {
    fail(fmt::format("promise 3: epoch {} of domain {} was not told that {} was revoked holding epoch {}",
                     next->epoch, index, party, grant.epoch));
  }
}

// Only a large sweep goes by the footprints, so few runs would show a wrong one in any other way.
void Checker::check_footprint(const Party& party, DomainIndex index) {
  if (!party.process->alive() || shut_out(party, index)) return;
  const detail::Layout& layout = world_.layout();
  const auto space =
      detail::attempt([&] { return read_office_space(world_.memory(), layout, layout.stripe_of(index)); });
  if (space && *space && !footprint_has(world_.memory(), {layout, *space, {}}, party.seat, index))
    fail(fmt::format("I10: domain {} is not in the footprint of {}", index, party));
}

bool Checker::speaks_for(const Ledger& ledger, const Party& party) const {
  return party.process->alive() && ledger.owner && same_life(*ledger.owner, party);
}

void Checker::committing(const Party& party, DomainIndex index, detail::Cargo cargo) {
  Ledger& ledger = ledgers_[index];
  if (speaks_for(ledger, party)) ledger.cargoes.push_back(cargo);
}

void Checker::releasing(const Party& party, DomainIndex index, const Grant& outcome) {
  Ledger& ledger = ledgers_[index];
  if (!speaks_for(ledger, party)) return;
  if (world_.keeps_timeline()) {
    world_.note(fmt::format("{} releases domain {}{}", party, index, outcome.dirty ? ", dirty" : ""));
  }
  ledger.cargoes.push_back(outcome.cargo);
  ledger.released_epoch = outcome.epoch;
  if (ledger.lender && (!outcome.cargo.is_bare() || outcome.cargo.stamp != ledger.lender->stamp))
    ledger.lender.reset();
  if (shut_out(party, index)) return;
  check_footprint(party, index);
  ledger.inside = false;
  ledger.leaving = true;
  ledger.left_dirty = outcome.dirty;
  if (ledger.writes) ledger.left_unfinished = outcome.dirty;
}

void Checker::released(const Party& party, DomainIndex index) {
  Ledger& ledger = ledgers_[index];
  if (speaks_for(ledger, party)) ledger.leaving = false;
}

void Checker::made_durable(const Party& party, DomainIndex index) {
  Ledger& ledger = ledgers_[index];
  if (!speaks_for(ledger, party)) return;
  ledger.cargoes.erase(ledger.cargoes.begin(), ledger.cargoes.end() - 1);
  ledger.epoch = std::max(ledger.epoch, ledger.released_epoch);
}

void Checker::note_revocation(Seat seat, const detail::Revocation& revocation) {
  any_life_ended_ = true;
  attendance_.note_end(seat, revocation.life);
  disturbed_until(world_.now());
  if (revocation.cause == detail::Cause::left) {
    lost_seats_.erase(seat);
  } else {
    lost_seats_.insert(seat);
  }
  for (const auto& [index, ledger] : ledgers_) {
    // The end of a repair life, which is below its peer's own, orphans nothing.
    if (ledger.owner && ledger.owner->seat == seat && ledger.owner->life <= revocation.life &&
        ledger.inside && record(index).holder_epoch() <= ledger.epoch) {
      orphans_[world_.layout().domain(index).record()] = index;
    }
  }
}

void Checker::note_landing(const Landing& landing) {
  attendance_.note_landing(landing);
  if (const auto taken = taken_by_an_office_.find(landing.line); taken != taken_by_an_office_.end())
    note_offices_record(taken->second);
  if (const auto slot = office_slots_.find(landing.line); slot != office_slots_.end())
    note_offices_slot(slot->second.first, slot->second.second);
  if (orphans_.empty()) return;
  const auto orphan = orphans_.find(landing.line);
  if (orphan == orphans_.end()) return;
  if (is_past_its_last_grant(orphan->second)) note_reclaim(orphan->second);
}

// Half a write over a flipped tag cannot be read. The whole is judged when it has landed.
bool Checker::is_past_its_last_grant(DomainIndex index) {
  const auto now =
      detail::attempt([&] { return detail::read_record(world_.memory(), world_.layout(), index); });
  return now && now->holder_epoch() > ledgers_[index].epoch;
}

void Checker::watch_office(DomainIndex index) {
  const detail::Layout& layout = world_.layout();
  if (!taken_by_an_office_.emplace(layout.domain(index).record(), index).second) return;
  const auto space =
      detail::attempt([&] { return read_office_space(world_.memory(), layout, layout.stripe_of(index)); });
  if (!space || !*space) return;
  const detail::OfficeMap map(layout, *space, {});
  office_slots_.try_emplace(map.slot(index), index, map);
}

void Checker::note_offices_slot(DomainIndex index, const detail::OfficeMap& map) {
  if (!ledgers_.contains(index)) return;
  Ledger& ledger = ledgers_[index];
  const auto wait = decode_office_slot(map, index, detail::read_line(world_.memory(), map.slot(index))).wait;
  if (!wait) return ledger.lender.reset();
  const auto now =
      detail::attempt([&] { return detail::read_record(world_.memory(), world_.layout(), index); });
  if (!ledger.lender && now && now->lent() && ledger.epoch <= now->epoch && wait->place == now->seat)
    ledger.lender = {attendance_.heard_until(), wait->stamp};
}

// It has found itself in the queue with the bell rung, though it has lent nothing, or a repair came since
// (L3).
void Checker::note_waiting_office(DomainIndex index) {
  watch_office(index);
  const auto slot = std::ranges::find(office_slots_, index, [](const auto& one) { return one.second.first; });
  if (slot == office_slots_.end() || !ledgers_.contains(index) || ledgers_[index].lender) return;
  if (!detail::Bell(detail::read_line(world_.memory(), world_.layout().domain(index).bell())).rung()) return;
  const auto wait =
      decode_office_slot(slot->second.second, index, detail::read_line(world_.memory(), slot->first)).wait;
  const auto now =
      detail::attempt([&] { return detail::read_record(world_.memory(), world_.layout(), index); });
  if (wait && now && !now->delegated() && !now->shared && now->cargo.is_bare() &&
      now->cargo.stamp == wait->stamp)
    ledgers_[index].lender = {.horizon = attendance_.heard_until(), .stamp = wait->stamp, .laps = 2};
}

void Checker::note_offices_record(DomainIndex index) {
  detail::Cell cell(world_.layout().domain(index).record(), world_.layout().salt());
  const auto now =
      detail::attempt([&] { return detail::unpack<detail::Record>(cell.read(world_.memory())); });
  if (!now || cell.torn() || !ledgers_.contains(index)) return;
  Ledger& ledger = ledgers_[index];
  const auto expect = [&](bool kept, std::string_view what) {
    if (!kept)
      fail(fmt::format("{} domain {} at epoch {}, after epoch {}", what, index, now->epoch, ledger.epoch));
  };
  if (!now->delegated()) {
    if (!std::exchange(ledger.delegated, false)) return;
    expect(now->let_go(), "promise 1: the office was robbed of");
    expect(now->cargo == ledger.cargoes.back(), "promise 2: the office changed the cargo as it let go of");
    return expect(now->dirty == ledger.left_dirty,
                  "promise 3: the office changed the notice as it let go of");
  }
  if (ledger.delegated) {
    const detail::Cargo last = ledger.cargoes.back();
    expect(now->epoch >= ledger.epoch && now->cargo.value >= last.value && now->cargo.stamp == last.stamp,
           "promise 2: the office turned back");
    expect(now->dirty == ledger.left_dirty || (!now->dirty && now->cargo != last),
           "promise 3: with no row that asked, the office changed the notice of");
  } else {
    check_grant(nullptr, index, {now->epoch, now->dirty, now->cargo});
    begin_writing(nullptr, index, now->epoch);
  }
  if (now->epoch > ledger.epoch) {
    if (!std::exchange(ledger.office_takes_turn, false)) count_bypasses(index, nullptr);
    ledger.history.push_back({now->epoch, now->dirty});
  }
  ledger.epoch = ledger.released_epoch = now->epoch;
  ledger.owner.reset();
  ledger.inside = ledger.leaving = false;
  ledger.delegated = true;
  ledger.lender.reset();
  ledger.left_dirty = ledger.left_unfinished = now->dirty;
  ledger.cargoes.assign(1, now->cargo);
}

void Checker::note_reclaim(DomainIndex index) {
  if (orphans_.empty() || orphans_.erase(world_.layout().domain(index).record()) == 0) return;
  extremes_.merge({.reclaim = world_.now() - calm_from_});
}

// Either its owner was seen to go in, or its record names a seat that has stood empty since a death.
std::optional<DomainIndex> Checker::abandoned_domain() {
  std::erase_if(orphans_, [&](const auto& orphan) {
    return record(orphan.second).holder_epoch() > ledgers_[orphan.second].epoch;
  });
  if (!orphans_.empty()) return orphans_.begin()->second;
  for (const auto& [index, ledger] : ledgers_) {
    if (!ledger.owner) continue;
    const detail::Record now = record(index);
    if (now.owned && lost_seats_.contains(now.seat) &&
        world_.revoked_through(now.seat) >= attendance_.life_in(now.seat)) {
      return index;
    }
  }
  return std::nullopt;
}

void Checker::await_reclaim() {
  world_.run_until(
      [&] { return failed() || !abandoned_domain() || world_.now() > calm_from_ + kReclaimLimit; });
  if (const auto index = abandoned_domain()) {
    fail(fmt::format("promise 4: a revoked life still holds domain {} after {}", *index, kReclaimLimit));
  }
  if (extremes_.reclaim > kReclaimLimit) fail(fmt::format("promise 4: a reclaim took {}", extremes_.reclaim));
}

detail::Record Checker::record(DomainIndex index) {
  try {
    return detail::read_record(world_.memory(), world_.layout(), index);
  } catch (const Error& error) {
    fail(error.what());
    return {};
  }
}

}  // namespace fablock::sim
