// When a trunk's next packet leaves. Only speed rests on it.
//
// A packet costs both machines far more than its bytes do, so each end waits a moment for the lanes that are
// about to speak. A server waits for those that have asked it something. A relay waits for its busy lanes,
// but only while they keep speaking together, as the peers of a crowd do. journal/relay.md has the figures.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "platform/platform.hpp"

namespace fablock::detail::server {

class PacketSchedule {
 public:
  static constexpr Duration kLongestForAnswers = std::chrono::milliseconds(3);
  static constexpr std::size_t kLongQuestionBytes = 64 << 10;
  // A relay waits for longer the more lanes it has, and not at all if it has one.
  static constexpr Duration kForEachLane = std::chrono::microseconds(500);
  static constexpr Duration kLongestForRequests = std::chrono::milliseconds(4);
  // A lane is busy for this long after it has spoken.
  static constexpr Duration kBusyFor = std::chrono::milliseconds(70);

  // What the schedule knows of one lane.
  struct Speaker {
    std::uint64_t awaited_for = 0;  // The number of a packet.
    Time spoke_at = Time::min();
    std::size_t unanswered_bytes = 0;
  };

  // The time before which the next packet should not leave.
  Time due() const { return std::max(spaced_until_, awaited_ != 0 ? awaits_until_ : Time::min()); }
  // The packet leaves, and whoever has missed it is no longer awaited.
  void note_packet(Time now) {
    ++packet_;
    awaited_ = 0;
    awaits_until_ = kNever;
    spaced_until_ = now + window_;
  }
  // The lane has spoken or closed.
  void stop_awaiting(Speaker& lane) {
    if (lane.awaited_for == packet_) lane.awaited_for = 0, --awaited_;
  }

  // For a server: bytes have arrived on the lane. One that has brought many may be waiting for credit.
  void note_question(Speaker& lane, std::size_t bytes, Time now) {
    lane.unanswered_bytes += bytes;
    lane.unanswered_bytes < kLongQuestionBytes ? await(lane, now + kLongestForAnswers) : stop_awaiting(lane);
  }
  void note_answer(Speaker& lane) {
    lane.unanswered_bytes = 0;
    stop_awaiting(lane);
  }

  // For a relay: the lane has bytes to send. `speaker_of` gives the Speaker of each of `all`.
  void note_request(Speaker& lane, auto& all, auto&& speaker_of, Time now) {
    window_ = std::min(kForEachLane * (std::ssize(all) - 1), kLongestForRequests);
    if (now >= burst_began_ + window_) {
      begin_burst(now);
      for (auto& one : all) {
        Speaker& each = speaker_of(one);
        if (company_ >= kMuchCompany && each.spoke_at + kBusyFor > now) await(each, now + window_);
      }
    } else if (lane.spoke_at < burst_began_) {
      company_ = std::min(company_ + 1, 2 * kMuchCompany);
    }
    lane.spoke_at = now;
    stop_awaiting(lane);
  }

 private:
  static constexpr int kMuchCompany = 8;

  void await(Speaker& lane, Time until) {
    awaits_until_ = std::min(awaits_until_, until);
    if (std::exchange(lane.awaited_for, packet_) != packet_) ++awaited_;
  }
  void begin_burst(Time now) {
    burst_began_ = now;
    company_ = std::max(company_ - 2, 0);
  }

  std::uint64_t packet_ = 1;
  std::size_t awaited_ = 0;
  Time awaits_until_ = kNever, spaced_until_ = Time::min();

  // A burst is all that a relay's lanes say within one window.
  Duration window_{};
  Time burst_began_ = Time::min();
  int company_ = 0;  // It grows while bursts have more than three lanes, and shrinks while they have fewer.
};

}  // namespace fablock::detail::server
