// When a sender's next packet leaves for a stripe. Packets, not rows, fill a server. So each link has a share
// of them, which shrinks when their answers come late, and a busy one sends only a few in the time that a
// parcel takes. A server that falls behind makes that time longer, and so gets fewer packets. None of it
// bears on safety. journal/tick.md has the measurements.
#pragma once

#include <atomic>

#include "submit/pacing.hpp"

namespace fablock::detail {

// Has a peer's links send together, since waking a thread costs more than a packet does.
class SharedDeparture {
 public:
  // The departure that another link has planned, if that is within `slack` of the one that is wanted.
  Time near(Time wanted, Duration slack, Time now);

 private:
  std::atomic<Time> planned_{};
};

class Tick {
 public:
  explicit Tick(Duration round_trip = {}) : until_sealed_(round_trip), until_heard_(2 * round_trip) {}

  // The least time between one link's packets, on average, while so many are sending to its server.
  static Duration share_among(std::uint32_t senders);

  // A poll that left at `asked` has brought the verdicts of a parcel.
  void note_verdict(Time sent, Time asked, Time heard);
  // Any packet has been answered.
  void note_answer(Duration round_trip);
  void note_packet(Time now, bool has_rows, SharedDeparture& others);
  void note_senders(std::uint32_t senders) { fair_share_ = share_among(senders); }

  // The usual time from a parcel's departure to its receipts.
  Duration usual_wait() const { return until_heard_; }
  // Between the parcels of a busy link.
  Duration length() const { return std::max(pace(), share()); }

  // For a link with no undecided parcel. It has passed, unless the link has used up its share.
  Time next_send() const { return allowed_at_; }
  // These two are for a link with some. The oldest left at `sent`.
  Time next_send(Time sent) const { return std::max(next_rows_, next_packet(sent)); }
  // If no rows wait.
  Time next_poll(Time sent) const { return std::max(sent + until_sealed_ * 7 / 8, next_packet(sent)); }

 private:
  Duration pace() const;
  Duration share() const;
  Time next_packet(Time sent) const;

  Duration until_sealed_;
  Duration until_heard_;
  Duration fair_share_{};
  Duration quickest_answer_ = Duration::max(), usual_delay_{};
  Time last_packet_{}, next_rows_{}, allowed_at_{}, stall_ended_{};
};

}  // namespace fablock::detail
