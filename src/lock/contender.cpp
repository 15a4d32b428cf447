#include "lock/contender.hpp"

#include "lock/repair.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// Below the fields' limits by enough for the repairs and grants that may be under way.
constexpr Epoch kLastEpoch = low_bits(kEpochBits) - Epoch{4} * kMaxPeers;
constexpr Request kLastRequest = low_bits(kRequestBits) - 8;

// How many accesses long the record may stand still before a waiter asks why.
constexpr int kPatience = 30;
constexpr int kClaimersQuestions = 3;
// How many accesses, besides its scans, a repairer needs to see a lower flag and give way.
constexpr int kBriefRepair = 8;

}  // namespace

std::optional<Record> Contender::run(Stillness& stillness) {
  require_room();
  if (arrive()) return seen_;
  contended_ = true;
  return call_.manner == Manner::look ? watch(stillness) : wait();
}

Visit Contender::report() const {
  return {
      .record = whole_, .contended = contended_, .passed = whole_ ? whole_->holder_epoch() - first_seen_ : 0};
}

std::optional<Record> Contender::go_away() {
  withdraw();
  board_.secure_record();
  return std::nullopt;
}

std::optional<Record> Contender::watch(Stillness& stillness) {
  Pace pace(member_, call_.deadline, call_.cancel);
  if (call_.deadline < now() + kBriefLook) pace.only_spin();
  for (;;) {
    step_back();
    if (report().passed >= kGrantsPastALook || served_by_the_living() || !pace.pause()) return go_away();

    if (look() && wins()) return seen_;
    if (seen_ != stillness.record) {
      if (seen_.holder_epoch() != stillness.record.holder_epoch()) pace.moved();
      stillness = {seen_, now()};
      start_waiting();
    } else {
      asked_at_ = stillness.since;
      if (out_of_patience() && stuck()) repair(&pace);
      stillness.since = asked_at_;
    }
  }
}

// A visitor that has lost takes its claim back. If it shut the door too, the winner must hear of that, or it
// would leave the door shut.
void Contender::step_back() {
  Slot slot = board_.mine();
  if (slot.request != request_ || !(slot.claiming || slot.dashing) || splitter_.won(seen_)) return;
  if (slot.claiming) board_.write_bell(Bell::knock(slot.epoch));
  slot.stop_claiming();
  board_.write_slot(slot);
}

// The record names no life. Unless the seat has an unswept death, it can only be the present one.
bool Contender::served_by_the_living() {
  if (!whole_ || !whole_->serving() || whole_->seat == board_.me()) return false;
  const SeatState state = member_.roster.state(whole_->seat);
  if (!state.live() || !state.needs_sweep()) return state.live();
  const Slot slot = board_.read_slot(whole_->seat);
  return slot.life == state.life && slot.may_hold(whole_->seat, *whole_);
}

std::optional<Record> Contender::wait() {
  Pace pace(member_, call_.deadline, call_.cancel);
  start_waiting();
  while (!pace.expired()) {
    if (call_.manner == Manner::queue && served_by_the_living()) return go_away();
    if (!announce()) pace.pause();
    const Record before = seen_;
    if (look() && wins()) return seen_;
    if (seen_ != before) {
      if (seen_.holder_epoch() != before.holder_epoch()) pace.moved();
      start_waiting();
    } else if (out_of_patience()) {
      if (board_.record_torn()) say_outside(true);
      if (stuck()) repair(&pace);
    }
  }
  const std::optional<Record> entered = last_try();
  return entered || call_.manner == Manner::wait ? entered : go_away();
}

void Contender::withdraw() {
  splitter_.abandon();
  Slot slot = board_.mine();
  if (slot.request != request_) return;
  slot.waiting = slot.outside = false;
  slot.stop_claiming();
  ++request_;
  board_.post_slot(slot);
  board_.complete();
}

bool Contender::look() {
  const std::optional<Record> record = fetch();
  if (!record) return false;
  see(*record);
  return !board_.record_torn() && !say_outside(false);
}

void Contender::see(const Record& record) {
  if (record != seen_) successor_.follow(seen_, record);
  seen_ = record;
  if (!board_.record_torn()) {
    if (!whole_) first_seen_ = record.holder_epoch();
    whole_ = record;
  }
  require_room();
}

// Says "waiting" in the slot, and then rings once for each holder. False if there was nothing new to say.
bool Contender::announce() {
  Slot slot = board_.mine();
  const bool first = !slot.waiting;
  const bool lost = (slot.claiming || slot.dashing) && !splitter_.won(seen_);
  if (first || lost) {
    slot.request = request_;
    slot.waiting = true;
    if (lost) slot.stop_claiming();
    board_.write_slot(slot);
  }
  if (!first && rung_for_ == seen_.holder_epoch()) return false;
  successor_.listen(seen_);
  rung_for_ = seen_.holder_epoch();
  board_.write_bell({rung_for_, {board_.me(), request_}});
  if (first) {
    board_.complete();
    board_.mark("lock.announced");
  }
  return true;
}

// A torn record is mended only once every waiter has said that it is not inside (I9). False if nothing
// changed.
bool Contender::say_outside(bool outside) {
  Slot slot = board_.mine();
  if (std::exchange(slot.outside, outside) == outside) return false;
  board_.write_slot(slot);
  return true;
}

void Contender::start_waiting() {
  asked_at_ = now();
  early_questions_ = splitter_.claimed(seen_) ? kClaimersQuestions : 0;
}

bool Contender::out_of_patience() {
  const int patience = early_questions_ > 0 ? claimers_patience() : kPatience;
  if (now() - asked_at_ < patience * member_.pool.latency().first_line) return false;
  asked_at_ = now();
  if (early_questions_ == 0) return true;
  --early_questions_;
  return board_.read_claim().seat() == board_.me();
}

bool Contender::stuck() { return !accounted_for(board_, seen_, obstacle_) && board_.read_record() == seen_; }

bool Contender::repair(Pace* pace) {
  splitter_.abandon();
  Repair repair(board_, seen_);
  const bool repaired = repair.scan(pace) && repair.finish();
  obstacle_ = repair.obstacle();
  return repaired;
}

// If callers with no time all gave way to each other, a crowd of them would never get a repair done. So the
// lowest waits for as long as the others need to see its flag.
bool Contender::repair_briefly() {
  const Latency latency = member_.pool.latency();
  const Duration scan =
      kBriefRepair * latency.first_line + 2 * member_.roster.live_count() * latency.next_line;
  Pace pace(member_, now() + scan);
  return repair(&pace);
}

// Even a call with no time gets a dead holder's domain, and passes on a grant that crossed its withdrawal.
std::optional<Record> Contender::last_try() {
  withdraw();
  if (look_twice() && wins()) return seen_;
  withdraw();
  if (stuck() && repair_briefly() && look() && wins()) return seen_;
  board_.mark("lock.gave_up");
  return std::nullopt;
}

void Contender::require_room() const {
  if (seen_.epoch >= kLastEpoch) fail(Errc::exhausted, "the domain's epochs are used up");
  if (request_ >= kLastRequest)
    fail(Errc::exhausted, "this seat's request numbers for the domain are used up");
}

}  // namespace fablock::detail
