#include "submit/paths/tick.hpp"

#include <cmath>

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortest = 20us, kLongest = 50ms;
// Beyond twice this, the wait is likely a queue at the server, and the tick grows faster.
constexpr Duration kQuickWait = 6ms;
constexpr Duration kLongestInAStall = 8ms;
constexpr int kSharesInAStall = 4, kWaitsOfAStall = 4;
// A packet waits for no disk and no steward, so a late answer shows a shortage of cores or of bandwidth.
constexpr int kTimesTheDelay = 4;
constexpr Duration kLongestShare = 100ms;
// A packet that comes alone has a server's threads woken for it. In a crowd they share that cost.
constexpr Duration kServerTimeForALonePacket = 94us, kShareInACrowd = 177us;
constexpr double kGrowthOfTheShare = 0.75;
// So a link that was quiet has a row sent and polled for with no wait.
constexpr int kSharesSaved = 3;

// One stall counts for little. A long tick brings few samples, so a far lower one counts for much.
void average(Duration& usual, Duration sample, Duration most) {
  usual += (std::min(sample, most) - usual) / (sample < usual * 2 / 3 ? 2 : 8);
}

void average(Duration& usual, Duration sample) { average(usual, sample, 2 * usual + kShortest); }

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
  // All the parcels that one stall has held up count as one.
  if (sent < stall_ended_) return;
  if (heard - sent > kWaitsOfAStall * until_heard_ + kLongestInAStall) stall_ended_ = heard;
  average(until_sealed_, asked - sent);
  average(until_heard_, heard - sent);
}

void Tick::note_answer(Duration round_trip) {
  quickest_answer_ = std::min(quickest_answer_, round_trip);
  average(usual_delay_, round_trip - quickest_answer_, 2 * share());
}

Duration Tick::share() const {
  return std::max(fair_share_, std::min(kTimesTheDelay * usual_delay_, kLongestShare));
}

void Tick::note_packet(Time now, bool has_rows, SharedDeparture& others) {
  last_packet_ = now;
  allowed_at_ = std::max(allowed_at_, now - kSharesSaved * fair_share_) + share();
  if (allowed_at_ > now + pace()) {
    allowed_at_ = others.near(allowed_at_, share() / 2, now);
  } else if (has_rows) {
    next_rows_ = others.near(now + pace(), pace() / 2, now);
  }
}

Duration Tick::pace() const {
  return std::clamp(std::max(until_heard_ / 4, (until_heard_ - kQuickWait) / 2), kShortest, kLongest);
}

Time Tick::next_packet(Time sent) const {
  const Duration overdue = last_packet_ - sent - until_sealed_;
  const Duration in_a_stall =
      std::min(overdue / 4, std::max(kLongestInAStall, kSharesInAStall * fair_share_));
  return std::max(allowed_at_, last_packet_ + std::max(pace() / 2, in_a_stall));
}

}  // namespace fablock::detail
