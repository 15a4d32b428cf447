#include "retention/timed_column.hpp"

#include "column/chore_hold.hpp"
#include "packed/upkeep.hpp"
#include "retention/retention.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

constexpr Micros kNeverDue = Micros::max();
// A steward that has not dropped the rows in so many rounds is dead, or may not.
constexpr int kRoundsForASteward = 4;
// The other columns wait meanwhile.
constexpr Duration kLeastWaitForLock = 20ms;
constexpr int kAccessesToWaitForLock = 64;
// Then it makes way, in case other columns have found no task to wait on.
constexpr Duration kLongestWaitInQueue = 1min;

// Rows that are kept for long can wait for each other.
Micros time_between_drops(Micros age) { return std::min<Micros>(age / 64, 1min); }

// False if some of those rows stay.
bool expire(Holding& holding, const RetentionLines& lines, Micros age, Position expired) {
  const RetentionPolicy policy = read_policy(holding.fabric(), lines).value_or(RetentionPolicy{});
  if (policy.age != age) return false;  // [age-under-the-lock]
  holding.peer().platform().mark("retention.expired", holding.entry().index);
  return trim(holding, expired);
}

}  // namespace

bool TimedColumn::load_policy() {
  const std::optional<RetentionPolicy> found =
      lines_.decode_policy(load_line(member_.fabric, lines_.policy()));
  if (const RetentionPolicy now = found.value_or(RetentionPolicy{}); std::exchange(policy_, now) != now) {
    due_ = {};
    told_steward_ = 0;
  }
  return found.has_value();
}

void TimedColumn::request_record() const {
  request_line(member_.fabric, member_.layout.domain(entry_.index).record());
}

// A tail that a crash could still take back must not be marked, since later rows would take its place.
void TimedColumn::load_record() {
  const Address address = member_.layout.domain(entry_.index).record();
  const auto record = unpack<Record>(Cell(address, member_.layout.salt()).load(member_.fabric));
  gone_ = !entry_.owns(record.cargo);
  delegated_ = record.delegated();
  if (gone_ || tail_of(record.cargo) <= tail_) return;
  if (!member_.pool.costs().network) member_.fabric.secure(address);
  tail_ = tail_of(record.cargo);
}

Position TimedColumn::read_head() {
  if (!entry_.dataset) return head_ = ring().read_head();
  entry_.extent = current_extent(member_.fabric, member_.layout, entry_).value_or(entry_.extent);
  request_heads(ring());
  member_.fabric.fence();
  return head_ = load_heads(ring()).first_row;
}

RowNumber TimedColumn::read_end_of_dataset() {
  entry_.extent = current_extent(member_.fabric, member_.layout, entry_).value_or(entry_.extent);
  log_ = static_cast<const LogCursor&>(read_live_log(ring(), log_));
  return log_.end;
}

void TimedColumn::prepare_mark(const RegionClock& clock) {
  if (free_slots_.empty()) {
    const TimeMarks marks(member_.fabric, lines_, clock);
    if (!marks.all().empty()) last_marked_ = marks.all().back().position;
    free_slots_ = marks.free_slots(read_head(), clock.time);
  }
  const Position end = entry_.dataset ? read_end_of_dataset() : tail_;
  next_mark_ = end > last_marked_ ? std::optional(end) : std::nullopt;
  marked_tail_ = tail_;
}

void TimedColumn::request_mark() const {
  if (member_.pool.costs().store_granule == kLineBytes)
    request_line(member_.fabric, address_of(lines_, free_slots_.back()) / kLineBytes * kLineBytes);
}

void TimedColumn::post_mark(const RegionClock& clock) {
  detail::post_mark(member_.fabric, lines_, clock, {next_mark_.value(), clock.time, free_slots_.back()});
  free_slots_.pop_back();
  last_marked_ = *std::exchange(next_mark_, std::nullopt);
  if (policy_.age != Micros{}) due_ = std::min(due_, clock.time.proven + policy_.age);
}

bool TimedColumn::leave_to_steward(Position expired, Micros now) {
  if (!delegated_ || entry_.dataset) return false;
  if (head_ < told_steward_)
    return now < told_steward_at_ + kRoundsForASteward * retention_pace(member_.layout);
  write_line(member_.fabric, lines_.expiry(), lines_.encode_expiry(expired, policy_.age));
  member_.fabric.dispatch();
  told_steward_ = expired;
  told_steward_at_ = now;
  return true;
}

void TimedColumn::drop_what_is_due(Peer& peer, const std::shared_ptr<Tenure>& tenure,
                                   const RegionClock& clock, WaitingDrops& waiting) {
  const Micros age = policy_.age;
  due_ = clock.time.proven + time_between_drops(age);
  if (waiting.has(entry_.index)) return;
  Position expired = 0;
  Micros next = kNeverDue;
  if (age != Micros{}) {
    const TimeMarks marks(member_.fabric, lines_, clock);
    expired = marks.committed_by(&RegionTime::proven, clock.time.proven - age);
    const auto first_kept = std::ranges::upper_bound(marks.all(), expired, {}, &TimeMark::position);
    if (first_kept != marks.all().end()) next = first_kept->time.proven + age;
  }
  if (expired <= std::max(head_, dropped_) || expired <= read_head()) {
    due_ = std::max(due_, next);
    return;
  }
  if (leave_to_steward(expired, clock.time.proven)) return;
  const Duration wait = std::max(kLeastWaitForLock, kAccessesToWaitForLock * member_.pool.costs().access);
  bool all_gone = false;
  const auto drop = [lines = lines_, age, expired](Holding& holding) {
    return expire(holding, lines, age, expired);
  };
  if (!hold_for_chore(peer, tenure, entry_, member_.platform.now() + wait,
                      [&](Holding& holding) { all_gone = drop(holding); })) {
    waiting.start(entry_.index, [&peer, tenure, entry = entry_, drop] {
      hold_for_chore(peer, tenure, entry, peer.platform().now() + kLongestWaitInQueue, drop);
    });
  }
  if (all_gone) dropped_ = expired;
}

}  // namespace fablock::detail
