#include "catalogue/writer.hpp"

#include "fabric/silence_limit.hpp"
#include "platform/interruption.hpp"

namespace fablock::detail {
namespace {

[[noreturn]] void fail_late() { fail(Errc::timeout, "the deadline passed while waiting for the catalogue"); }

bool may_be_repeated(std::span<const Creation> /*creations*/) { return true; }
bool may_be_repeated(std::span<const Deletion> deletions) {
  return std::ranges::none_of(deletions, &Deletion::begun);
}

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

// The lives whose catalogue's lock this thread holds or waits for. Python runs signal handlers meanwhile.
struct Entered : std::vector<const LockTable*> {};

Entered& entered_by_thread(const LockTable& locks) { return locks.member().platform.locals().get<Entered>(); }

void require_no_wait_for_self(const LockTable& locks, Time deadline) {
  if (std::ranges::count(entered_by_thread(locks), &locks) == 0 || locks.member().platform.expired(deadline))
    return;
  fail(Errc::invalid_argument,
       "this thread has interrupted a call that needs the catalogue, so it would wait for itself: make this "
       "call outside the signal handler");
}

}  // namespace

Hold acquire_for_catalogue(LockTable& locks, DomainIndex index, Time deadline) {
  const ScopedDeadline bounded(locks.member().fabric, deadline);
  std::optional<Hold> hold = locks.acquire(locks.open(index), std::min(deadline, kFarOff));
  if (!hold) fail_late();
  return std::move(*hold);
}

// The root says whether a change was cut short, so the dirty notice is not needed.
void with_catalogue(LockTable& locks, Time deadline, const std::function<void(Hold&)>& body) {
  require_no_wait_for_self(locks, deadline);
  Entered& entered = entered_by_thread(locks);
  entered.push_back(&locks);
  const Finally leave([&] { entered.pop_back(); });
  Hold hold = acquire_for_catalogue(locks, kCatalogueIndex, deadline);
  hold.kept_for(kEveryStripe);
  const SeenThrough seen_through(locks.member().platform, locks.member().fabric, deadline);
  const Result<> done = attempt([&] { body(hold); });
  hold.release({.epoch = hold.grant().epoch, .cargo = hold.grant().cargo});
  done.value();
}

void CatalogueWriter::create(std::span<Creation> creations, Time deadline) {
  share_grant(creations_, creations, deadline, [&](Hold& hold, std::span<Creation* const> all) {
    create_domains(locks_, hold, all, deadline);
  });
}

void CatalogueWriter::remove(std::span<Deletion> deletions, Time deadline) {
  share_grant(deletions_, deletions, deadline,
              [&](Hold& hold, std::span<Deletion* const> all) { delete_domains(locks_, hold, all); });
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
  std::vector<std::shared_ptr<Caller<Item>>> batch{leader};
  Result<> outcome = Error(Errc::system, "the thread that was changing the catalogue gave up");
  const Finally answer([&] {
    {
      const std::lock_guard lock(mutex_);
      for (const auto& caller : batch) {
        // The deadline was the leader's own.
        caller->taken = caller == leader || !outcome.is(Errc::timeout) || !may_be_repeated(caller->items);
        if (caller->taken) caller->outcome = outcome;
      }
      queue.led = false;
    }
    changed_.raise();
  });
  const auto take_items = [&] {
    std::vector<Item*> items;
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
  outcome =
      attempt([&] { with_catalogue(locks_, deadline, [&](Hold& hold) { apply(hold, take_items()); }); });
}

}  // namespace fablock::detail
