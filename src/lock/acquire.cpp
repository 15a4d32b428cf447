#include "lock/relay_lock.hpp"
#include "lock/repair.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// Below the fields' limits by enough for the repairs and grants that may be under way.
constexpr Epoch kLastEpoch = low_bits(kEpochBits) - Epoch{4} * kMaxPeers;
constexpr Request kLastRequest = low_bits(kRequestBits) - 8;

// How many accesses long the record may stand still before a waiter asks why. If nobody won the splitter, the
// last claimer asks first, so that there is usually one repairer.
constexpr int kPatience = 30;
constexpr int kClaimersPatience = 4;
constexpr int kRemoteClaimersPatience = 2;  // A winner needs only one more round trip to release.
constexpr int kClaimersQuestions = 3;
// How many slots come with each look of a waiter over a network.
constexpr int kTurnsAhead = 8;
// How many accesses, besides its scans, a repairer needs to see a lower flag and give way.
constexpr int kBriefRepair = 8;

}  // namespace

// One call of acquire().
class RelayLock::Contender {
 public:
  Contender(RelayLock& lock, Time deadline)
      : board_(lock.board_),
        splitter_(lock.splitter_),
        habits_(lock.habits_),
        member_(board_.member()),
        deadline_(deadline),
        remote_(board_.over_network()),
        request_(board_.mine().request + 1),
        seen_(lock.record_) {}

  // The record under which this life is inside, or nothing at the deadline.
  std::optional<Record> run() {
    require_room();
    if (arrive()) return seen_;
    Pace pace(member_, deadline_);
    start_waiting();
    while (!member_.platform.expired(deadline_)) {
      if (!announce()) pace.pause();
      const Record before = seen_;
      if (look() && wins()) return seen_;
      if (seen_ != before) {
        pace.moved();
        start_waiting();
      } else if (out_of_patience()) {
        if (board_.record_torn()) say_outside(true);
        if (stuck()) repair(&pace);
      }
    }
    return last_try();
  }

  // After this the request is never granted, or if it is, never entered (I3).
  void withdraw() {
    splitter_.abandon();
    Slot slot = board_.mine();
    if (slot.request != request_) return;
    slot.waiting = slot.outside = false;
    slot.stop_claiming();
    ++request_;
    board_.post_slot(slot);
    board_.complete();
  }

  // Once run() has entered.
  Foresight foresight() const {
    if (seen_.owned) return {.turns_end = seen_.cursor == board_.me() + 1 ? turns_end_ : 0};
    return {.bell = board_.mine().dashing && !seen_.biased};
  }

 private:
  // The first try, by the cheapest path that the domain's traffic allows.
  bool arrive() {
    if (remote_) return arrive_over_network();
    if (seen_.biased) {
      const Record left = seen_;  // While it stands, a challenger is under way.
      return splitter_.come_back(seen_, request_) || (look_twice() && wins(seen_ == left));
    }
    splitter_.reset();
    if (board_.batches_are_cheap() && habits_.may_claim_unseen() &&
        !habits_.crowded(member_, std::nullopt, now())) {
      splitter_.claim_unseen(seen_.holder_epoch());
      if (look() && !seen_.owned) return wins();
      splitter_.reset();
      return false;
    }
    return look_twice() && wins(crowded());
  }

  // A holder with no queue behind it has most often gone a round trip later, and a second dash then spares
  // both the cost of a ring.
  bool arrive_over_network() {
    splitter_.reset();
    if (!habits_.may_claim_unseen()) return look_twice() && wins();
    if (dash()) return true;
    const bool lone_holder = !seen_.owned && !seen_.biased && !board_.load_bell().rung();
    return lone_holder && !member_.platform.expired(deadline_) && dash();
  }

  bool dash() {
    turns_end_ = 0;
    const std::optional<Record> met = splitter_.dash(request_);
    if (!met) return false;
    seen_ = *met;
    require_room();
    return granted() || splitter_.admits(seen_);
  }

  // Whether to look at the claim before writing it. A moving cursor shows recent waiters that this life never
  // met.
  bool crowded() const {
    return board_.batches_are_cheap() || seen_.cursor != 0 || habits_.crowded(member_, seen_.epoch, now());
  }

  // False if the record is in the middle of a write, or must be read again.
  bool look() {
    const std::optional<Record> record = remote_ ? fetch_over_network() : fetch();
    if (!record) return false;
    seen_ = *record;
    require_room();
    return !board_.record_torn() && !say_outside(false);
  }

  // A torn record is mended only once every waiter has said that it is not inside (I9). False if nothing
  // changed.
  bool say_outside(bool outside) {
    Slot slot = board_.mine();
    if (std::exchange(slot.outside, outside) == outside) return false;
    board_.write_slot(slot);
    return true;
  }

  std::optional<Record> fetch() {
    board_.request_record();
    if (board_.batches_are_cheap()) board_.request_claim();
    board_.fence();
    return board_.try_load_record();
  }

  // During hand-overs it also asks for the slots that this life would look at first if it were the heir. They
  // must not be older than the record, or a waiter could lose its turn (I5).
  std::optional<Record> fetch_over_network() {
    const LateLine record = board_.read_record_later();
    board_.request_door();
    const bool queueing = board_.mine().waiting && seen_.owned;
    turns_end_ = queueing ? board_.request_turns(board_.me() + 1, kTurnsAhead) : 0;
    board_.fence();
    return board_.look_at_record(record());
  }

  // A record caught changing is most often just being freed.
  bool look_twice() { return look() || look(); }

  bool wins(bool look_first = true) {
    if (seen_.owned) return granted();
    if (!remote_) return splitter_.wins(seen_, request_, look_first);
    if (splitter_.won(seen_)) return splitter_.admits(seen_);
    return board_.load_door() == Sign::open_door(seen_) && dash();
  }

  bool granted() const { return seen_.owned && seen_.seat == board_.me() && seen_.request == request_; }

  // Says "waiting" in the slot, and then rings once for each holder. False if there was nothing new to say.
  bool announce() {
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
    rung_for_ = seen_.holder_epoch();
    board_.write_bell({rung_for_, {board_.me(), request_}});
    if (first) {
      board_.complete();
      board_.mark("lock.announced");
    }
    return true;
  }

  void start_waiting() {
    asked_at_ = now();
    early_questions_ = splitter_.claimed(seen_) ? kClaimersQuestions : 0;
  }

  bool out_of_patience() {
    const int claimers_patience = remote_ ? kRemoteClaimersPatience : kClaimersPatience;
    const int patience = early_questions_ > 0 ? claimers_patience : kPatience;
    if (now() - asked_at_ < patience * member_.pool.latency().first_line) return false;
    asked_at_ = now();
    if (early_questions_ == 0) return true;
    --early_questions_;
    return board_.read_claim().seat() == board_.me();
  }

  bool stuck() { return !accounted_for(board_, seen_, obstacle_) && board_.read_record() == seen_; }

  bool repair(Pace* pace) {
    splitter_.abandon();
    Repair repair(board_, seen_);
    const bool repaired = repair.scan(pace) && repair.finish();
    obstacle_ = repair.obstacle();
    return repaired;
  }

  // If callers with no time all gave way to each other, a crowd of them would never get a repair done. So the
  // lowest waits for as long as the others need to see its flag.
  bool repair_briefly() {
    const Latency latency = member_.pool.latency();
    const Duration scan =
        kBriefRepair * latency.first_line + 2 * member_.roster.live_count() * latency.next_line;
    Pace pace(member_, now() + scan);
    return repair(&pace);
  }

  // Even a call with no time gets a dead holder's domain, and passes on a grant that crossed its withdrawal.
  std::optional<Record> last_try() {
    withdraw();
    if (look_twice() && wins()) return seen_;
    withdraw();
    if (stuck() && repair_briefly() && look() && wins()) return seen_;
    board_.mark("lock.gave_up");
    return std::nullopt;
  }

  void require_room() const {
    if (seen_.epoch >= kLastEpoch) fail(Errc::exhausted, "the domain's epochs are used up");
    if (request_ >= kLastRequest)
      fail(Errc::exhausted, "this seat's request numbers for the domain are used up");
  }

  Time now() const { return member_.platform.now(); }

  Board& board_;
  Splitter& splitter_;
  const Habits& habits_;
  Member& member_;
  const Time deadline_;
  const bool remote_;
  Request request_;
  Record seen_;
  Epoch rung_for_ = 0;
  Seat turns_end_ = 0;
  Time asked_at_{};
  int early_questions_ = 0;
  Seat obstacle_ = kNoSeat;
};

std::optional<Grant> RelayLock::acquire(Time deadline) {
  Member& member = board_.member();
  const ScopedDeadline bounded(member.fabric, deadline);
  Contender contender(*this, deadline);
  const Result<std::optional<Record>> entered = attempt([&] { return contender.run(); });
  if (!entered || !*entered) {
    record_.biased = false;
    habits_.turned_away();
    const Result<> withdrawn = attempt([&] { contender.withdraw(); });
    if (!withdrawn.is(Errc::timeout)) withdrawn.value();
    if (!entered.is(Errc::timeout)) entered.value();
    return std::nullopt;
  }
  // Or this life's own write could tear against an older one, or a revoked life take its successor's grant.
  board_.secure_record();
  board_.restart_slot_age();
  record_ = **entered;
  by_splitter_ = !record_.owned;
  foresight_ = contender.foresight();
  entered_at_ = member.platform.now();
  habits_.visited(record_.holder_epoch(), entered_at_);
  return Grant{record_.holder_epoch(), record_.dirty, record_.cargo};
}

}  // namespace fablock::detail
