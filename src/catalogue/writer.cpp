#include "catalogue/writer.hpp"

#include "catalogue/unsettled.hpp"
#include "fabric/silence_limit.hpp"
#include "platform/interruption.hpp"
#include "platform/memory.hpp"

namespace fablock::detail {
namespace {

[[noreturn]] void fail_late() { fail(Errc::timeout, "the deadline passed while waiting for the catalogue"); }

// Inlined, it draws a false warning from GCC 12.
[[gnu::noinline]] Result<> gave_up() {
  return Error(Errc::system, "the thread that was changing the catalogue gave up");
}

bool may_be_repeated(std::span<const Creation> /*creations*/) { return true; }
bool may_be_repeated(std::span<const Deletion> deletions) {
  return std::ranges::none_of(deletions, &Deletion::begun);
}

InAnOutage way_of(std::span<const Creation> /*creations*/) { return InAnOutage::waits; }
InAnOutage way_of(std::span<const Deletion> /*deletions*/) { return InAnOutage::gives_up; }

// Runs a function however its scope is left.
template <class Function>
class Finally {
 public:
  explicit Finally(Function function) : function_(std::move(function)) {}
  Finally(const Finally&) = delete;
  ~Finally() { function_(); }

 private:
  Function function_;
};

// The tables, by salt, whose catalogue's lock this thread holds or waits for through any peer. Python runs
// signal handlers meanwhile.
struct Entered : std::vector<std::uint64_t> {};

Entered& entered_by_thread(const LockTable& locks) { return locks.member().platform.locals().get<Entered>(); }

class Entering {
 public:
  explicit Entering(const LockTable& locks) : entered_(entered_by_thread(locks)) {
    entered_.push_back(locks.member().layout.salt());
  }
  Entering(const Entering&) = delete;
  ~Entering() { entered_.pop_back(); }

 private:
  Entered& entered_;
};

void require_no_wait_for_self(const LockTable& locks, Time deadline) {
  if (std::ranges::count(entered_by_thread(locks), locks.member().layout.salt()) == 0 ||
      locks.member().platform.expired(deadline))
    return;
  fail(Errc::invalid_argument,
       "this thread has interrupted a call that needs the catalogue, so it would wait for itself: make this "
       "call outside the signal handler");
}

void require_answer_of_catalogue(const Member& member) {
  const UnlessSilent briefly(member.platform, member.fabric);
  read_line(member.fabric, kRootLine);
}

// It leaves the queue only for a moment, after each span that would have outlasted a failover.
Hold acquire_unless_silent(LockTable& locks, Time deadline) {
  const Member& member = locks.member();
  for (;;) {
    std::optional<Hold> hold;
    const Time until = std::min(deadline, member.platform.now() + kLongestSilence);
    const Result<> asked =
        attempt([&] { hold.emplace(acquire_for_catalogue(locks, kCatalogueIndex, until)); });
    if (hold) return *std::move(hold);
    if (!gave_up_early(member.platform, asked, deadline)) asked.value();
    require_answer_of_catalogue(member);
  }
}

// False if `body` must run again. The root says whether a change was cut short, so the dirty notice is not
// needed.
bool run_in_one_hold(LockTable& locks, Time deadline, const std::function<void(Hold&)>& body, bool gives_up) {
  Hold hold = gives_up ? acquire_unless_silent(locks, deadline)
                       : acquire_for_catalogue(locks, kCatalogueIndex, deadline);
  hold.kept_for(kEveryStripe);
  const SeenThrough seen_through(locks.member().platform, locks.member().fabric, deadline);
  const Result<bool> done = attempt([&] {
    try {
      body(hold);
      return true;
    } catch (const StripeNotReady&) {
      return false;
    }
  });
  std::optional<SeenThrough> through_a_failover;  // After that the sweeper finishes the release.
  if (gives_up && done && !*done)
    through_a_failover.emplace(locks.member().platform, locks.member().fabric,
                               end_of_a_failover(locks.member()));
  hold.release({.epoch = hold.grant().epoch, .cargo = hold.grant().cargo});
  return done.value();
}

}  // namespace

Hold acquire_for_catalogue(LockTable& locks, DomainIndex index, Time deadline) {
  const ScopedDeadline bounded(locks.member().fabric, deadline);
  const Stripes followed = locks.member().fabric.followed();
  auto hold = attempt([&] { return locks.acquire(locks.open(index), std::min(deadline, kFarOff)); });
  // Nothing rests on a claim that was given up, so the caller's own locks need not wait for it.
  if (!hold || !*hold) locks.member().fabric.follow(followed);
  if (!*hold) fail_late();
  return std::move(**hold);
}

bool gave_up_early(Platform& platform, const Result<>& ending, Time deadline) {
  return ending.is(Errc::timeout) && !platform.expired(std::min(deadline, kFarOff));
}

void with_catalogue(LockTable& locks, Time deadline, const std::function<void(Hold&)>& body,
                    InAnOutage outage) {
  require_no_wait_for_self(locks, deadline);
  const Entering entering(locks);
  constexpr std::chrono::milliseconds kBetweenTries{50};
  Platform& platform = locks.member().platform;
  const bool gives_up = outage == InAnOutage::gives_up && can_lose_one_stripe(locks.member());
  while (!run_in_one_hold(locks, deadline, body, gives_up)) {
    if (gives_up) require_answer_of_catalogue(locks.member());
    platform.sleep_until(std::min(deadline, platform.now() + kBetweenTries));
    if (!gives_up && !platform.expired(std::min(deadline, kFarOff))) continue;
    const std::string trouble = locks.member().fabric.trouble();
    fail(Errc::timeout, "the change of the catalogue waits for a stripe: ",
         trouble.empty() ? "another peer has writes on their way there" : trouble);
  }
}

void CatalogueWriter::create(std::span<Creation> creations, Time deadline) {
  share_grant(creations_, creations, deadline, [&](const auto& take_all) {
    const Finally leave([&] { desk_.give_up_running(); });
    if (const Entering entering(locks_); desk_.look(deadline) && desk_.wait_for(take_all(), deadline)) return;
    with_catalogue(locks_, deadline,
                   [&](Hold& hold) { create_domains(locks_, hold, desk_, take_all(), deadline); });
  });
}

void CatalogueWriter::remove(std::span<Deletion> deletions, Time deadline) {
  share_grant(deletions_, deletions, deadline, [&](const auto& take_all) {
    with_catalogue(
        locks_, deadline, [&](Hold& hold) { delete_domains(locks_, hold, take_all()); }, way_of(deletions));
  });
}

template <class Item, class Apply>
void CatalogueWriter::share_grant(Queue<Item>& queue, std::span<Item> items, Time deadline, Apply&& apply) {
  if (items.empty()) return;
  require_no_wait_for_self(locks_, deadline);
  const auto me = std::make_shared<Caller<Item>>();
  me->items.assign(items.begin(), items.end());
  me->deadline = deadline;
  const Finally leave([&] {
    const std::lock_guard lock(mutex_);
    queue.callers.remove(me);
  });
  std::unique_lock lock(mutex_);
  queue.callers.push_back(me);
  while (!me->outcome) {
    const std::uint32_t ticket = changed_.ticket();
    const bool leads = !std::exchange(queue.led, true);
    const Time until = me->taken ? kNever : deadline;
    lock.unlock();
    leads ? lead(queue, me, deadline, apply) : changed_.wait(ticket, until);
    const bool late = locks_.member().platform.expired(deadline);
    lock.lock();
    if (late && !me->taken) {
      queue.callers.remove(me);
      me->outcome = attempt(fail_late);
    }
  }
  lock.unlock();
  std::ranges::move(me->items, items.begin());
  me->outcome->value();
}

template <class Item, class Apply>
void CatalogueWriter::lead(Queue<Item>& queue, const std::shared_ptr<Caller<Item>>& leader, Time deadline,
                           Apply&& apply) {
  // Nothing may allocate until `answer` exists, since only that gives up the lead.
  std::vector<std::shared_ptr<Caller<Item>>> batch;
  Result<> outcome;
  const Finally answer([&] {
    const bool in_outage = way_of(leader->items) == InAnOutage::gives_up &&
                           gave_up_early(locks_.member().platform, outcome, deadline);
    {
      const std::lock_guard lock(mutex_);
      for (const auto& caller : batch) {
        // The deadline was the leader's own.
        caller->taken = caller == leader || !outcome.is(Errc::timeout) || !may_be_repeated(caller->items);
        if (caller->taken) caller->outcome = outcome;
      }
      // Or each would keep its domains while it found the same silence in its turn.
      for (const auto& caller : queue.callers) {
        if (in_outage && !std::exchange(caller->taken, true)) caller->outcome = outcome;
      }
      queue.led = false;
    }
    changed_.raise();
  });
  outcome = gave_up();
  batch.push_back(leader);
  std::vector<Item*> items;
  const auto take_items = [&] {
    if (!items.empty()) return items;  // It is a later try.
    for (Item& item : leader->items) items.push_back(&item);
    const std::lock_guard lock(mutex_);
    for (const auto& caller : queue.callers) {
      if (caller == leader || caller->taken || items.size() + caller->items.size() > kMostAtOnce) continue;
      if (caller->deadline < deadline) continue;  // Once it is taken, it must wait for the leader.
      caller->taken = true;
      batch.push_back(caller);
      for (Item& item : caller->items) items.push_back(&item);
    }
    return items;
  };
  outcome = attempt_in_memory([&] { apply(take_items); });
}

}  // namespace fablock::detail
