#include "fabric/word/searches.hpp"

namespace fablock::detail::word {
namespace {

constexpr std::chrono::milliseconds kLongestBetweenAlarms{800};
constexpr std::chrono::seconds kAlarmsAreRemembered{2};

}  // namespace

Searches::Entry::Entry(Searches& searches, bool urgent) : searches_(searches) {
  const std::lock_guard lock(searches_.mutex_);
  rank_ = {!urgent, ++searches_.begun_};
  searches_.ranks_.insert(rank_);
}

Searches::Entry::~Entry() {
  const std::lock_guard lock(searches_.mutex_);
  searches_.ranks_.erase(rank_);
}

bool Searches::Entry::is_scout() const {
  const std::lock_guard lock(searches_.mutex_);
  return *searches_.ranks_.begin() == rank_;
}

Searches::Subscription::Subscription(Searches& searches, Signal& signal) : searches_(searches) {
  const std::lock_guard lock(searches_.mutex_);
  place_ = searches_.subscribers_.insert(searches_.subscribers_.end(), &signal);
}

Searches::Subscription::~Subscription() {
  const std::lock_guard lock(searches_.mutex_);
  searches_.subscribers_.erase(place_);
}

void Searches::note_welcome(bool of_new_leader) {
  ++welcomes_;
  if (!of_new_leader) return;
  const std::lock_guard lock(mutex_);
  for (Signal* const signal : subscribers_) signal->raise();
}

// Several links raise each alarm, and it counts once. The mutex may not be held across a call of the
// platform.
void Searches::note_false_alarm(Platform& platform) {
  const Time now = platform.now();
  std::unique_lock lock(mutex_);
  if (now < next_alarm_) return;
  if (now > next_alarm_ + kAlarmsAreRemembered) between_alarms_.reset();
  Backoff backoff = between_alarms_;
  lock.unlock();
  const Duration pause = backoff.next(platform, kLongestBetweenAlarms);
  lock.lock();
  between_alarms_ = backoff;
  next_alarm_ = now + pause;
}

Time Searches::next_alarm() const {
  const std::lock_guard lock(mutex_);
  return next_alarm_;
}

}  // namespace fablock::detail::word
