#include "submit/paths/tick.hpp"

#include <cmath>

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortest = 20us, kLongest = 50ms;
// Beyond twice this, the wait is likely a queue at the server, and the tick grows faster.
constexpr Duration kQuickWait = 6ms;
constexpr Duration kLongestInAStall = 8ms;
// A packet that comes alone has a server's threads woken for it. In a crowd they share that cost.
constexpr Duration kServerTimeForALonePacket = 94us, kShareInACrowd = 177us;
constexpr double kGrowthOfTheShare = 0.75;
// So a link that was quiet has a row sent and polled for with no wait.
constexpr int kSharesSaved = 3;

// One stall counts for little.
void average(Duration& usual, Duration sample) {
  usual += (std::min(sample, 2 * usual + kShortest) - usual) / 8;
}

}  // namespace

Time SharedDeparture::near(Time wanted, Duration slack, Time now) {
  const Time planned = planned_;
  if (planned <= now) return planned_ = wanted;
  return std::chrono::abs(planned - wanted) <= slack ? planned : wanted;
}

Duration Tick::share_among(std::uint32_t senders) {
  const auto in_a_crowd = kShareInACrowd * std::pow(senders, kGrowthOfTheShare);
  return std::min(senders * kServerTimeForALonePacket, std::chrono::duration_cast<Duration>(in_a_crowd));
}

void Tick::note_verdict(Time sent, Time asked, Time heard) {
  average(until_sealed_, asked - sent);
  average(until_heard_, heard - sent);
}

void Tick::note_packet(Time now, bool has_rows, SharedDeparture& others) {
  last_packet_ = now;
  allowed_at_ = std::max(allowed_at_, now - kSharesSaved * share_) + share_;
  if (allowed_at_ > now + pace()) {
    allowed_at_ = others.near(allowed_at_, share_ / 2, now);
  } else if (has_rows) {
    next_rows_ = others.near(now + pace(), pace() / 2, now);
  }
}

Duration Tick::pace() const {
  return std::clamp(std::max(until_heard_ / 4, (until_heard_ - kQuickWait) / 2), kShortest, kLongest);
}

Time Tick::next_packet(Time sent) const {
  const Duration overdue = last_packet_ - sent - until_sealed_;
  return std::max(allowed_at_, last_packet_ + std::max(pace() / 2, std::min(overdue / 4, kLongestInAStall)));
}

}  // namespace fablock::detail
