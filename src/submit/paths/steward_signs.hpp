// What a sender's polls show of the steward, at no cost in packets: its heartbeat, how many send to it, and
// whether it lacks a parcel. Only speed rests on it.
#pragma once

#include "fabric/batch.hpp"
#include "lock/office/load.hpp"
#include "lock/office/term_lines.hpp"
#include "steward/outbox.hpp"

namespace fablock::detail {

class StewardSigns {
 public:
  // For a crowd of so many whose steward stands by. Nobody then looks at the office before a poll has come
  // back, and only a few at first.
  void expect_steward(std::uint32_t senders);
  bool expects_steward() const { return look_from_ == kNever; }

  static ReadSlot add_read(AccessBatch& batch, const OfficeMap& map);
  // While verdicts come, the signs are news only now and then. Otherwise this reads nothing.
  ReadSlot add_read_if_due(AccessBatch& batch, const OfficeMap& map, Time now, bool verdicts_come);
  // That read left at `asked`.
  void see(const OfficeMap& map, std::span<const std::byte> bytes, Time asked, Platform& platform);

  // Empty until a steward has said.
  std::optional<std::uint32_t> senders() const { return senders_; }
  StewardTimes times() const { return times_; }
  // Whether a sender that gets no verdicts should look at the office. A steward that beats is only slow, and
  // a crowd of watchers would make it slower. When one falls silent, a few senders look at once, and their
  // number doubles until all do.
  bool call_for_a_look(Time now) const { return now >= look_from_; }
  // What the steward has made of that sender's ring.
  RingReport report_for(Seat sender) const;
  // The bytes that a sender may have undecided, if its parcels wait that long.
  std::size_t credit(Duration waited) const;

 private:
  Beat beat_;
  Time beat_since_{};
  bool beats_ = false;
  Time look_from_{}, next_read_ = Time::min();
  std::optional<std::uint32_t> senders_;
  RingHoles holes_;
  StewardTimes times_;
};

}  // namespace fablock::detail
