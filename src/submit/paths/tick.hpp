// When a sender's next packet leaves for a stripe. Packets, not rows, fill a server, so a busy link sends a
// fixed number of them in the time that a parcel takes. A server that falls behind makes that time longer,
// and so gets fewer packets. None of it bears on safety. journal/tick.md has the measurements.
#pragma once

#include "submit/pacing.hpp"

namespace fablock::detail {

class Tick {
 public:
  explicit Tick(Duration round_trip = {}) : until_sealed_(round_trip), until_heard_(2 * round_trip) {}

  // A poll that left at `asked` has brought the verdicts of a parcel.
  void note_verdict(Time sent, Time asked, Time heard) {
    average(until_sealed_, asked - sent);
    average(until_heard_, heard - sent);
  }
  void note_packet(Time now, bool has_rows) {
    last_packet_ = now;
    if (has_rows) last_rows_ = now;
  }

  // So many peers may be sending to the same server.
  void note_crowd(std::uint32_t peers) { share_ = std::min(peers * kServerTimeForAPacket, kLongestShare); }

  // The usual time from a parcel's departure to its receipts.
  Duration usual_wait() const { return until_heard_; }
  Duration length() const {
    return std::clamp(std::max(until_heard_ / 4, (until_heard_ - kQuickWait) / 2), kShortest, kLongest);
  }

  // These two are for a link with undecided parcels. The oldest left at `sent`. With none, it sends at once.
  Time next_send(Time sent) const {
    return std::max(last_rows_ + std::max(length(), share_), next_packet(sent));
  }
  // If no rows wait.
  Time next_poll(Time sent) const { return std::max(sent + until_sealed_ * 7 / 8, next_packet(sent)); }

 private:
  static constexpr Duration kShortest = std::chrono::microseconds(20);
  static constexpr Duration kLongest = std::chrono::milliseconds(50);
  // Beyond twice this, the wait is likely a queue at the server, and the tick grows faster.
  static constexpr Duration kQuickWait = std::chrono::milliseconds(6);
  static constexpr Duration kServerTimeForAPacket = std::chrono::microseconds(94);
  // Most of a larger crowd may be idle.
  static constexpr Duration kLongestShare = std::chrono::milliseconds(8);
  static constexpr Duration kLongestInAStall = std::chrono::milliseconds(8);

  Time next_packet(Time sent) const {
    const Duration overdue = last_packet_ - sent - until_sealed_;
    return last_packet_ + std::max(length() / 2, std::min(overdue / 4, kLongestInAStall));
  }

  // One stall counts for little.
  static void average(Duration& usual, Duration sample) {
    usual += (std::min(sample, 2 * usual + kShortest) - usual) / 8;
  }

  Duration until_sealed_;
  Duration until_heard_;
  Duration share_{};
  Time last_packet_{}, last_rows_{};
};

}  // namespace fablock::detail
