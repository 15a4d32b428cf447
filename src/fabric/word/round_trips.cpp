#include "fabric/word/round_trips.hpp"

#include <algorithm>

#include "fabric/word/silence_timer.hpp"

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;

constexpr int kTripsToConnect = 4;  // TCP, TLS and the attach, with one to spare.
constexpr Duration kSlowSync = 220ms, kSlowestFirstSync = 1s;

void lower_to(std::atomic<Duration>& least, Duration sample) {
  const Duration known = least.load(std::memory_order_relaxed);
  if (known == 0ns || sample < known) least.store(sample, std::memory_order_relaxed);
}

}  // namespace

void Average::add(Duration sample) {
  const Duration usual = value();
  value_.store(usual == 0ns ? sample : usual + (std::min(sample, 3 * usual) - usual) / 16,
               std::memory_order_relaxed);
}

void RoundTrips::add(Time sent, Time answered, bool wrote) {
  const Duration sample = answered - sent;
  usual_.add(sample);
  lower_to(shortest_, sample);
  if (wrote) lower_to(shortest_write_, sample);
  Latest& latest = latest_[wrote ? 1 : 0];
  if (sent < latest.answered.load()) return;
  latest.answered = answered;
  latest.lesser = std::min(sample, latest.last.exchange(sample));
}

Duration RoundTrips::patience() const {
  const Duration lately = std::max(latest_[0].lesser.load(), latest_[1].lesser.load());
  return kSuspectAfter + std::max(std::min<Duration>(8 * usual_.value(), 150ms), kTripsToConnect * lately);
}

Duration RoundTrips::patience_for_disk() const {
  return shortest_write() == 0ns ? patience() + kSlowestFirstSync : std::max(patience(), kSlowSync);
}

}  // namespace fablock::detail::word
