// How a link's task finds a server, moves to another, and hangs up.
#include <algorithm>
#include <utility>

#include "fabric/word/dialler.hpp"
#include "fabric/word/stripe_link.hpp"

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;

// Each move to another connection that brings no answer doubles kSuspectAfter, so a run gets through even the
// slowest network in the end.
constexpr unsigned kMostDoublings = 6;
constexpr Duration kLongestBetweenSearches = 80ms;  // While no connection brings an answer.

}  // namespace

// A mirror's name for another may mean nothing on this machine.
void StripeLink::note_successor(const std::string& address) {
  if (std::ranges::count(remote_.heard_mirrors(attach_.stripe), address) == 0) return;
  const Time now = platform_.now();
  search_.emplace(remote_, attach_, route_, ready_, LeaderSearch::Reason::lost, now)
      .await_successor(address, now);
}

// It moves between two requests, so that none is sent twice.
void StripeLink::return_to_relay(Time now) {
  if (!connection_ || connection_->is_relayed() || search_ || !remote_.dialler().relay_is_back(address_, now))
    return;
  const Lock wire(wire_mutex_), lock(mutex_);
  if (queue_.in_flight() == 0) connection_.reset();
}

// A silent server keeps its connection meanwhile, since it may be only slow.
void StripeLink::search() {
  using Reason = LeaderSearch::Reason;
  const bool deposed = connection_ && remote_.term(attach_.stripe) != term_;
  if (!successor_.empty()) note_successor(std::exchange(successor_, {}));
  if (deposed) hang_up({});
  const Time now = platform_.now();
  if (route_ == Route::relayed) return_to_relay(now);
  const bool calls_idly = idle_calls_.are_due(now);
  Lock lock(mutex_);
  const bool needs_server = connection_ ? now >= overdue_at() : wanted_ || calls_idly;
  if (!needs_server && !(search_ && search_->awaits_successor(now))) {
    if (connection_) trouble_.clear();
    lock.unlock();
    if (connection_ && search_) search_->call_off();
    return search_.reset();
  }
  lock.unlock();
  if (needs_server && search_ && search_->awaits_successor(now)) search_->expect_successor(now);
  if (!search_) {
    const Time start = std::max(now, next_search_);
    next_search_ = start + between_searches_.next(platform_, kLongestBetweenSearches);
    const bool next_is_known = remote_.term(attach_.stripe) != term_;
    const Reason reason = connection_               ? Reason::silence
                          : lost_ && !next_is_known ? Reason::lost
                                                    : Reason::first_use;
    search_.emplace(remote_, attach_, route_, ready_, reason, start);
  }
  if (std::optional<LeaderSearch::Found> found = search_->step(now)) return adopt(*std::move(found));
  std::string trouble = search_->trouble();
  lock.lock();
  if (!trouble.empty()) trouble_ = std::move(trouble);
}

void StripeLink::adopt(LeaderSearch::Found found) {
  const bool moved = connection_ != nullptr;
  search_.reset();
  if (moved) hang_up({});
  const std::vector<std::string> before = std::exchange(mirrors_, remote_.heard_mirrors(attach_.stripe));
  const bool idle = !wanted_;
  idle_calls_.note_welcome(idle && before == mirrors_ && found.welcome.term == welcome().term);
  const Duration settling =
      std::exchange(lost_, false) && !(idle && keeps_in_touch_)
          ? kRecoverySpread
          : std::min<Duration>(std::chrono::microseconds(found.welcome.settling_us), kRecoverySpread);
  if (settling > 0ns) remote_.recovered(platform_.now() + settling - kRecoverySpread);
  {
    const Lock wire(wire_mutex_), lock(mutex_);
    connection_ = std::move(found.connection);
    address_ = std::move(found.address);
    const bool same_server = found.welcome.term == welcome_.term;
    fruitless_moves_ = moved && same_server ? std::min(fruitless_moves_ + 1, kMostDoublings) : 0;
    welcome_ = found.welcome;
    term_ = remote_.term(attach_.stripe);
    trouble_.clear();
  }
  remote_.dialler().prepare_for_failover(attach_.stripe, mirrors_, route_);
  ready_.raise();  // Nothing listens on the connection yet.
  if (moved) platform_.mark("word.left_silent_server", attach_.seat);
}

void StripeLink::hang_up(std::string trouble) {
  if (search_ && !search_->awaits_successor(platform_.now())) search_.reset();
  if (follows_mirrors()) idle_calls_.note_loss(platform_.now());
  const Lock wire(wire_mutex_), lock(mutex_);
  lost_ = true;
  connection_.reset();
  queue_.rewind();
  wanted_ = waiting_since_.load() != kNever;
  trouble_ = std::move(trouble);
}

}  // namespace fablock::detail::word
