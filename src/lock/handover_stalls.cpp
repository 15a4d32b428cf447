// What a caller does about a record that stands still: it asks the office to let go, waits out a repairer, or
// repairs. handover_lock.cpp has the protocol.
#include "lock/handover_lock.hpp"
#include "lock/office/asker.hpp"
#include "lock/office/drain.hpp"
#include "lock/repair.hpp"

namespace fablock::detail {

// False unless the office is in the way. The first request goes alone, since a steward is most often there.
bool HandoverLock::ask_office(const Call& call) {
  if (!record_.delegated() && !(view_.met_the_office() && view_.read_office_slot_later()())) return false;
  attempt_.hurried = 0;
  const bool again = attempt_.asking.begun();
  // In a large crowd an answer takes a write to the disk, or several, and each repeat costs the steward's
  // leader.
  const int trips = member_.roster.live_count() > Pace::kCrowd ? 4 : 1;
  if (!attempt_.asking.due(view_.now(), trips * member_.pool.costs().access) || call.office == nullptr)
    return true;
  const DomainIndex index = view_.index();
  // A steward that has moved the record since is alive, and in a crowd the look at it would delay a loan.
  const bool is_at_work = std::exchange(attempt_.asked_at, record_) != record_ && member_.in_a_crowd();
  call.office->request(index);                                   // [office-request]
  if (again && !is_at_work) call.office->stand_in({&index, 1});  // [office-stand-in]
  return true;
}

// Behind a door that the office has left shut, its waiters need no patience. After a loan only the borrower
// is in such a hurry, since a dash may have shut its door.
bool HandoverLock::needs_repair(Manner manner) {
  if (record_.delegated() || view_.met_the_office()) return false;
  // Nobody will enter on a grant that has crossed the withdrawal of this seat's earlier request.
  const bool is_own_stray = record_.owned && record_.seat == view_.me() && record_.request < attempt_.request;
  const bool may_hurry = is_own_stray || (record_.let_go() && !record_.lent_to_another(view_.me()));
  if (may_hurry && std::exchange(attempt_.hurried, record_.holder_epoch()) != record_.holder_epoch())
    return (attempt_.asking.begun() && !is_own_stray) || stuck();
  if (!out_of_patience(manner)) return false;
  if (view_.record_torn()) say_outside(true);  // [outside]
  return stuck();
}

// False if the record has just moved.
bool HandoverLock::note_stillness() {
  if (record_ == still_.record) return true;
  still_ = {record_, view_.now(), splitter_.claimed(record_) ? Tuning::kClaimersQuestions : 0};
  return false;
}

// A submitter leaves a dead holder to the sweep, or every one of them would repair at once.
bool HandoverLock::out_of_patience(Manner manner) {
  if (!note_stillness()) return false;
  const Time now = view_.now();
  const bool early = still_.early_questions > 0;
  const bool hasty = manner == Manner::wait || urged_ == record_.holder_epoch();
  const Duration patience = hasty ? view_.patience(record_) : view_.tuning().patience();
  if (now - still_.asked_at < (early ? view_.tuning().claimers_patience() : patience)) return false;
  still_.asked_at = now;
  if (!early) return true;
  --still_.early_questions;
  return view_.read_claim().seat() == view_.me();
}

bool HandoverLock::stuck() { return !find_rival() && view_.load_record() == record_; }

// It may be cut off from this stripe, and not know that it holds the domain. In a crowd, no other peer may be
// counting its lease.
std::optional<Slot> HandoverLock::find_rival() {
  const std::optional<Slot> rival = accounted_for(view_, record_, attempt_.obstacle);
  if (!rival || !rival->may_hold(attempt_.obstacle, record_)) return rival;
  member_.obstacles.add(attempt_.obstacle, member_.layout.stripe_of(view_.index()));
  if (member_.in_a_crowd()) member_.rivals.add(attempt_.obstacle, {view_.index(), rival->request});
  return rival;
}

bool HandoverLock::repair(Pace& pace) {
  splitter_.abandon();  // [repair-abandons]
  Repair repair(view_, record_, attempt_.obstacle, attempt_.deadline);
  const bool repaired = repair.scan(&pace) && repair.finish() && Repair::confirm(std::array{&repair}) == 1;
  attempt_.obstacle = repair.obstacle();
  return repaired;
}

// Even a call with no time gets a dead holder's domain, and passes on a grant that crossed its withdrawal.
//
// Such calls can spoil each other's claims and repairs. Each gives up only for a rival that it sees after it
// has withdrawn. That rival will look later and no longer see it, so the last of them goes on until it is
// inside.
bool HandoverLock::last_try(const Call& call) {
  const bool had_no_time = call.deadline <= attempt_.visit.since;
  withdraw();
  const Time began = view_.now();
  bool tried_to_repair = false;
  std::optional<Time> until;
  for (int round = 0;; ++round) {
    if (poll_twice() && try_enter()) return true;
    withdraw();
    if (round == Tuning::kRoundsOfALastTry) break;
    if (ask_office(call)) {
      if (outwait_office(call)) continue;
      break;
    }
    const Duration a_repair = view_.tuning().brief_repair(member_.roster.live_count());
    if (const std::optional<Slot> rival = find_rival()) {
      if (!until) until = view_.now() + view_.tuning().longest_repair(member_.roster.live_count());
      if (had_no_time && rival->repairer() && outwait_repairer(*until)) continue;
      break;
    }
    // If callers with no time all gave way to each other, a crowd of them would never get a repair done.
    // [brief-repair]
    Pace brief(member_, view_.now() + a_repair);
    if (view_.load_record() == record_) repair(brief);
    tried_to_repair = true;
  }
  // A dead holder's domain waits for its rows at a steward, and a caller that leaves at once never ends that.
  if (tried_to_repair && member_.office_drain != nullptr && member_.office_drain->has_put_off_since(began))
    attempt_.visit.kept_by_office = true;
  view_.mark("lock.gave_up");
  return false;
}

// The office is no rival: it lets go of whatever it is asked for. False if that takes too long.
bool HandoverLock::outwait_office(const Call& call) {
  const Time until = attempt_.asking.since() + view_.tuning().longest_lending();
  for (Pace pace(member_, {.deadline = until, .cancel = call.cancel}); pace.pause();) {
    poll();
    if (!ask_office(call)) return true;
  }
  attempt_.visit.kept_by_office = true;
  return false;
}

// Nor is a sweeper a rival: it leaves the domain free. False if a holder is in the way, or the repair lasts.
bool HandoverLock::outwait_repairer(Time until) {
  for (Pace pace(member_, until);;) {
    const Slot slot = view_.read_slot(attempt_.obstacle);
    if (!slot.repairing) return !slot.may_hold(attempt_.obstacle, record_) && !slot.repairer();
    view_.mark("lock.awaited_repair");
    if (!pace.pause()) return false;
  }
}

}  // namespace fablock::detail
