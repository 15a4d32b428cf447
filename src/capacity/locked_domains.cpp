#include "capacity/locked_domains.hpp"

#include "catalogue/side_by_side.hpp"
#include "catalogue/unsettled.hpp"
#include "platform/interruption.hpp"
#include "platform/side_by_side.hpp"
#include "restore/mend.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kTasksInAPause = 1024;
// On memory the locks are asked for one by one, unless holds are as long as this.
constexpr std::chrono::milliseconds kSlowHold{20};

}  // namespace

// Nobody can change a catalogue whose lock is damaged, or finish a change past a damaged root or entry. Such
// a change is copied half done, and the restore settles it.
void with_still_catalogue(LockTable& locks, Time deadline, const std::function<void()>& body) {
  bool began = false;
  const Result<> done = attempt([&] {
    with_catalogue(locks, deadline, [&](Hold& catalogue) {
      Member& member = locks.member();
      is_intact([&] { make_catalogue_whole(member, catalogue); });
      member.fabric.complete();
      began = true;
      body();
    });
  });
  const Member& member = locks.member();
  if (began || !done.is(Errc::corrupt) || is_intact([&] { highest_index(member.fabric, member.layout); }))
    return done.value();
  body();
}

LockedDomains::~LockedDomains() {
  std::vector<std::shared_ptr<Holding>*> left;
  for (auto& [index, holding] : held_) {
    if (holding) left.push_back(&holding);
  }
  std::ignore = attempt([&] { give_back(left); });
}

// They share one patience, so a silent stripe's locks do not hold up the others'.
void LockedDomains::give_back(const std::vector<std::shared_ptr<Holding>*>& places) const {
  const Time until = std::min(deadline_, peer_.platform().now() + Holding::kChoresPatience);
  side_by_side(*tenure_->member, places.size(), [&](std::size_t i) {
    std::ignore = attempt([&] { std::exchange(*places[i], nullptr)->give_back(until); });
  });
}

void LockedDomains::give_back(std::span<const DomainEntry* const> entries) {
  std::vector<std::shared_ptr<Holding>*> places;
  for (const DomainEntry* entry : entries) {
    if (std::shared_ptr<Holding>& place = held_[entry->index]) places.push_back(&place);
  }
  give_back(places);
}

std::shared_ptr<Holding> LockedDomains::take_one(const DomainEntry& entry, Call call) {
  call.purpose = Purpose::peruse;
  const SeenThrough seen_through(peer_.platform(), tenure_->member->fabric,
                                 end_of_a_failover(*tenure_->member));
  std::shared_ptr<Holding> holding = peer_.open(entry)->bind(tenure_, kNever);
  if (!holding->visit(call).grant) return nullptr;
  holding->hold().kept_for(kEveryStripe);
  return holding;
}

// False if one holder outlasts the patience. At most N grants pass a waiter, so the wait ends.
bool LockedDomains::take_within(const DomainEntry& entry, Duration patience) {
  Platform& platform = peer_.platform();
  const Time began = platform.now();
  int holders = 0;
  Duration hold{};
  const auto renew = [&] {
    // One holder is no queue, and the last that it sees may be this peer.
    if (++holders > 2) hold = (platform.now() - began) / (holders - 1);
    return std::min(deadline_, platform.now() + patience);
  };
  const Call call{.deadline = std::min(deadline_, began + patience), .renewed_deadline = std::cref(renew)};
  const auto holding = attempt([&] { return take_one(entry, call); });
  expect_holds_of(hold);
  return holding.is(Errc::deleted) || (held_.at(entry.index) = *holding) != nullptr;
}

// Gives the number that it has before the first that was refused. It gives back those after that one.
std::size_t LockedDomains::take_together(std::span<const DomainEntry* const> window, Duration patience) {
  std::size_t refused = window.size();
  const auto ask = [&](std::size_t i) {
    if (i < refused && !take_within(*window[i], patience)) refused = std::min(refused, i);
  };
  side_by_side(peer_.platform(), window.size(), kFarOff, ask, kTasksInAPause);
  give_back(window.subspan(refused));
  return refused;
}

// A window of locks is asked for at once, so that their holders all give way together. To wait for one while
// holding later ones could close a circle, so that wait is short, and then those are given back. By the time
// that the windows are long, most writers are waiting, and hold nothing.
const DomainEntry* LockedDomains::take(std::span<const DomainEntry* const> entries, Duration patience) {
  constexpr std::size_t kFirstWindow = 256, kWindowGrowth = 4;
  give_back(entries);
  for (std::size_t width = kFirstWindow; !entries.empty();) {
    if ((tenure_->member->pool.costs().network || usual_hold_ >= kSlowHold) && entries.size() > 1) {
      const auto window = entries.first(std::min(entries.size(), width));
      const std::size_t taken = take_together(window, std::clamp(4 * usual_hold_, patience / 3, patience));
      entries = entries.subspan(taken);
      width = taken == window.size() ? width * kWindowGrowth : kFirstWindow;
      if (taken == window.size()) continue;
    }
    if (!take_within(*entries.front(), patience)) return entries.front();
    entries = entries.subspan(1);
  }
  return nullptr;
}

bool LockedDomains::has(const DomainEntry& entry) const {
  const auto found = held_.find(entry.index);
  return found != held_.end() && found->second && found->second->entry().generation == entry.generation;
}

// The unlock proves that this life still held the domain when it was read.
void LockedDomains::release(std::span<const DomainEntry* const> entries,
                            const std::function<void(Holding&)>& last_use) {
  bool failed = false;  // The rest are then left to the destructor, which is quicker.
  const auto release_one = [&](std::size_t i) {
    std::shared_ptr<Holding>& held = held_.at(entries[i]->index);
    const SeenThrough seen_through = held->see_through(end_of_a_failover(*tenure_->member));
    last_use(*held);
    const std::shared_ptr<Holding> holding = std::move(held);
    holding->release(holding->hold().grant());
  };
  const auto unless_failed = [&](std::size_t i) {
    const Result<> released = failed ? Result<>() : attempt([&] { release_one(i); });
    failed |= !released;
    released.value();
  };
  side_by_side(peer_.platform(), tenure_->member->pool, entries.size(), unless_failed, kTasksInAPause);
}

}  // namespace fablock::detail
