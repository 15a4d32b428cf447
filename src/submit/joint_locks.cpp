#include "submit/joint_locks.hpp"

#include <algorithm>
#include <mutex>
#include <numeric>

#include "lock/office/map.hpp"
#include "lock/waits.hpp"
#include "platform/memory.hpp"
#include "platform/signal.hpp"
#include "steward/round.hpp"

namespace fablock::detail {
namespace {

// A free lock takes fewer, even if it has to come from a steward.
constexpr int kAccessesOfPatience = 32;
// Out of order it waits so many times as long, unless it sees that the holder wants one of its columns.
constexpr int kPatiencesForAQueue = 16;
// The usual order may keep the busiest column through several loans, which makes its queue longer still. So a
// task turns to it only after so many tries, each of which waits longer than the last.
constexpr int kTriesOutOfOrder = 5;
constexpr int kLooksInAPatience = 4;
constexpr std::size_t kMostHelpers = 7;
constexpr double kClearlyMore = 1.3;
constexpr std::uint64_t kBytesOfABusyColumn = 1 << 20;  // Fewer say nothing.

Duration first_patience(const Pool& pool) {
  return std::max(Interruption::kPeriod, kAccessesOfPatience * pool.costs().access);
}

DomainIndex index_of(const Domain& domain) { return Access::open(domain)->entry().index; }

// The stewards then let go of all the columns at once, so the task does not hold one while it borrows the
// next. Nothing rests on it.
void ask_offices(LockTable& table, std::span<const DomainIndex> columns) {
  const Member& member = table.member();
  if (!member.pool.costs().network || !member.fabric.trouble().empty()) return;
  const UnlessSilent briefly(member.platform, member.fabric);
  std::ignore = attempt([&] { table.ask_for(columns); });
}

Error new_life() { return {Errc::timeout, "this peer began a new life while it took the locks"}; }

// While it lives, a second task keeps asking a question, and interrupts the caller once the answer is yes.
// The caller cannot read the region from inside its own wait.
class SideWatch {
 public:
  SideWatch(Platform& platform, Duration period, std::function<bool()> ask)
      : ended_(platform), task_(platform.start_task([=, this, &platform, ask = std::move(ask)] {
          while (ended_.ticket() == 0 && !ask()) ended_.wait(0, platform.now() + period);
          request_stop(seen_);
        })) {}
  SideWatch(const SideWatch&) = delete;
  ~SideWatch() { ended_.raise(); }

  bool has_seen() const { return seen_.stop_requested(); }

 private:
  std::stop_source seen_;
  Signal ended_;
  const std::unique_ptr<Activity> task_;
  const Interruption interruption_{seen_.get_token(), "the row's locks are wanted"};
};

}  // namespace

// What the task and its helpers have so far.
struct JointLocks::Taken {
  explicit Taken(std::size_t columns) : guards(columns) {}

  // The first failure ends the others' waits.
  void note(const Result<>& outcome) {
    if (outcome) return;
    if (const std::lock_guard lock(mutex); !error) error = outcome.error();
    request_stop(failed);
  }
  std::vector<DomainIndex> indices() {
    const std::lock_guard lock(mutex);
    std::vector<DomainIndex> held;
    for (const Guard& guard : guards) {
      if (const Holding* const holding = Access::holding(guard)) held.push_back(holding->entry().index);
    }
    return held;
  }

  std::mutex mutex;
  std::vector<Guard> guards;
  std::optional<Error> error;
  std::stop_source failed;
};

JointLocks::JointLocks(std::vector<Domain> domains)
    : domains_(std::move(domains)),
      peer_(Access::open(domains_.front())->peer()),
      order_(domains_.size()),
      patience_(first_patience(peer_.pool())) {
  std::ranges::transform(domains_, order_.begin(), index_of);
  std::ranges::sort(order_);
}

Result<std::vector<Guard>> JointLocks::take(const Lock& lock, LockTable& table) {
  if (tries_out_of_order_++ < kTriesOutOfOrder) {
    const auto order = attempt_in_memory([&] { return busiest_last(table.member()); });
    if (order && !order->places.empty()) return take_busiest_last(*order, lock, table);
  }
  tries_out_of_order_ = kTriesOutOfOrder;
  if (!obstacle_) ask_offices(table, order_);
  return obstacle_ ? take_obstacle_first(*obstacle_, lock, table) : take_in_order(lock, table);
}

// It goes by the bytes that each column has had. Only one that clearly has the most is moved to the end, and
// so on with the rest, so that tasks seldom disagree.
JointLocks::Order JointLocks::busiest_last(Member& member) const {
  if (!member.pool.costs().network || member.roster.live_count() < kCrowd) return {};
  const ScopedDeadline bounded(member.fabric, peer_.platform().now() + kPatiencesForAQueue * patience_);
  const auto office = [&](DomainIndex index) {
    return office_of(member.office_spaces, member.fabric, member.pool.costs(), index);
  };
  if (!std::ranges::all_of(order_, [&](DomainIndex index) { return office(index).has_value(); })) return {};
  for (const DomainIndex index : order_) {
    request_line(member.fabric, member.layout.domain(index).record());
    request_line(member.fabric, office(index).value().slot(index));
  }
  member.fabric.fence();
  std::vector<double> bytes;
  std::vector<bool> has_a_locker;
  for (const Domain& domain : domains_) {
    const DomainEntry& entry = Access::open(domain)->entry();
    Cell cell(member.layout.domain(entry.index).record(), member.layout.salt());
    const auto record = unpack<Record>(cell.load(member.fabric));
    const Position tail = std::max(tail_of(record.cargo), entry.origin);
    has_a_locker.push_back(record.lent() || (record.owned && !record.delegated()));
    bytes.push_back(static_cast<double>(
        std::max<std::uint64_t>(entry.framing.bytes(tail - entry.origin), kBytesOfABusyColumn)));
  }
  const auto size = [&](std::size_t place) { return bytes[place]; };
  const auto index = [&](std::size_t place) { return index_of(domains_[place]); };
  std::vector<std::size_t> places(domains_.size());
  std::iota(places.begin(), places.end(), 0);
  std::ranges::sort(places, {}, size);
  std::size_t alike = places.size();
  while (alike > 1 && size(places[alike - 1]) > kClearlyMore * size(places[alike - 2])) --alike;
  std::ranges::sort(std::span(places).first(alike), {}, index);
  // Another order can cross that of a lock_all, which is worth it only if a steward has or awaits the column.
  const DomainIndex last = index(places.back());
  const OfficeMap map = office(last).value();
  const bool has_a_steward = load_line(member.fabric, map.slot(last)) != map.clear_slot(last);
  if (!has_a_steward || alike == places.size()) return {};
  // Tasks that want the same columns would meet in circles.
  has_a_locker[places.back()] = false;
  return {places, tries_out_of_order_ == 1 && std::ranges::count(has_a_locker, true) == 0};
}

Result<std::vector<Guard>> JointLocks::take_busiest_last(const Order& order, const Lock& lock,
                                                         LockTable& table) {
  Taken taken(domains_.size());
  std::atomic<std::size_t> next = 0;
  const auto take_up_to = [&](std::size_t end) {
    const Interruption interruption(taken.failed.get_token(), "the row gives way");
    for (std::size_t rank = 0; !taken.failed.stop_requested() && (rank = next++) < end;)
      taken.note(attempt_in_memory([&] { take_out_of_order(order.places[rank], lock, table, taken); }));
  };
  const std::size_t last = order.places.size() - 1;
  {
    std::array<std::unique_ptr<Activity>, kMostHelpers> helpers;
    for (std::size_t helper = 0; order.side_by_side && helper < std::min(last - 1, kMostHelpers); ++helper) {
      std::ignore = attempt_in_memory(
          [&] { helpers[helper] = peer_.platform().start_task(std::bind_front(take_up_to, last)); });
    }
    take_up_to(last);
  }
  next = last;
  take_up_to(last + 1);
  if (taken.error) return *taken.error;
  const auto life_of = [](const Guard& guard) { return &Access::holding(guard)->tenure(); };
  if (std::ranges::count(taken.guards, life_of(taken.guards.front()), life_of) != std::ssize(taken.guards))
    return new_life();
  return std::move(taken.guards);
}

// It fails with Errc::timeout if the holder wants one of the columns that the task has.
void JointLocks::take_out_of_order(std::size_t place, const Lock& lock, LockTable& table,
                                   Taken& taken) const {
  const DomainIndex wanted = index_of(domains_[place]);
  const Duration between_looks = std::max(patience_ / kLooksInAPatience, Interruption::kPeriod);
  const Time since = peer_.platform().now();
  const SideWatch watch(peer_.platform(), between_looks, [&] {
    if (peer_.platform().now() < since + between_looks) return false;
    const auto held = attempt_in_memory([&] { return taken.indices(); });
    return held && !held->empty() && holder_wants(table, wanted, *held);
  });
  Result<std::vector<Guard>> guards =
      lock({&domains_[place], 1}, tries_out_of_order_ * kPatiencesForAQueue * patience_, nullptr);
  if (guards.is(Errc::cancelled) && watch.has_seen()) fail(Errc::timeout, guards.error().what());
  const std::lock_guard noting(taken.mutex);
  taken.guards[place] = std::move(guards.value().front());
}

Result<std::vector<Guard>> JointLocks::take_in_order(const Lock& lock, LockTable& table) {
  Progress progress{.since = peer_.platform().now()};
  const Interruption giving_way([&] {
    const auto turn = turns_.find(progress.taken);
    return time_in_queue(progress) >= std::max(patience_, turn != turns_.end() ? turn->second : Duration{});
  });
  Result<std::vector<Guard>> guards = wait_in_order(lock, table, progress);
  if (guards.is(Errc::timeout) && time_in_queue(progress) >= patience_)
    obstacle_ = {progress.taken, progress.since, peer_.platform().now()};
  return guards;
}

// A wait that may outlast the task's patience ends as soon as the holder in its way wants one of its columns.
Result<std::vector<Guard>> JointLocks::wait_in_order(const Lock& lock, LockTable& table, Progress& progress) {
  Duration longest = kCloseTimeout + patience_;
  if (turns_.empty()) return lock(domains_, longest, &progress.taken);
  for (const auto& [rank, turn] : turns_) longest += 2 * turn;  // The earlier column's holder waits one too.
  const SideWatch watch(peer_.platform(), first_patience(peer_.pool()), [&] {
    return time_in_queue(progress) >= patience_ && is_in_a_circle(table, progress.taken, 0, progress.taken);
  });
  Result<std::vector<Guard>> guards = lock(domains_, longest, &progress.taken);
  if (guards.is(Errc::cancelled) && watch.has_seen()) return Error(Errc::timeout, guards.error().what());
  return guards;
}

// It counts only while the task holds a column.
Duration JointLocks::time_in_queue(Progress& progress) const {
  const Time now = peer_.platform().now();
  if (std::exchange(progress.timed, progress.taken) != progress.taken) progress.since = now;
  return progress.taken == 0 || progress.taken == order_.size() ? Duration{} : now - progress.since;
}

// The columns are given by their ranks.
bool JointLocks::is_in_a_circle(LockTable& table, std::size_t wanted, std::size_t first_held,
                                std::size_t count) const {
  return holder_wants(table, order_[wanted], std::span(order_).subspan(first_held, count));
}

// If the region cannot say, the task goes by its patience.
bool JointLocks::holder_wants(LockTable& table, DomainIndex wanted, std::span<const DomainIndex> held) const {
  const Result<bool> waits = attempt_in_memory([&] {
    const ScopedDeadline bounded(table.member().fabric,
                                 peer_.platform().now() + first_patience(peer_.pool()));
    return holder_waits_for(table, wanted, held);
  });
  return waits && *waits;
}

// This is out of order, so at first the other columns get only a brief try each. No try gets past a queue, so
// from then on the task queues for them while its patience lasts.
Result<std::vector<Guard>> JointLocks::take_obstacle_first(Obstacle obstacle, const Lock& lock,
                                                           LockTable& table) {
  const auto place = std::ranges::find(domains_, order_[obstacle.rank], index_of) - domains_.begin();
  Result<std::vector<Guard>> first = lock({&domains_[place], 1}, kCloseTimeout, nullptr);
  if (!first) return first;
  obstacle_.reset();
  const Time granted_at = peer_.platform().now();
  most_patience_ = std::max(most_patience_, 2 * (granted_at - obstacle.gave_way_at));
  patience_ = std::min(2 * patience_, most_patience_);

  std::vector<Domain> others = domains_;
  others.erase(others.begin() + place);
  // A peer that has only just won one of them needs a few accesses to show that it wants this one too.
  const Duration a_try = kAccessesOfPatience * peer_.pool().costs().access;
  const Duration wait = std::exchange(has_tried_, true) ? patience_ : a_try;
  std::size_t taken = 0;
  Result<std::vector<Guard>> guards = lock(others, std::min<Duration>(wait, kCloseTimeout), &taken);
  turns_.erase(obstacle.rank);
  if (guards.is(Errc::timeout) && taken < obstacle.rank && is_in_a_circle(table, taken, obstacle.rank, 1))
    turns_[obstacle.rank] = std::min(2 * (granted_at - obstacle.met_at), most_patience_);
  if (!guards) return guards;
  if (&Access::holding(guards->front())->tenure() != &Access::holding(first->front())->tenure())
    return new_life();
  guards->insert(guards->begin() + place, std::move(first->front()));
  return guards;
}

}  // namespace fablock::detail
