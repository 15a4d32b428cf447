// What a sender's polls show of the steward, at no cost in packets: its heartbeat, and how many send to it.
// Only speed rests on it.
#pragma once

#include "fabric/batch.hpp"
#include "lock/office/term_lines.hpp"

namespace fablock::detail {

class StewardSigns {
 public:
  static ReadSlot add_read(AccessBatch& batch, const OfficeMap& map);
  // That read left at `asked`.
  void see(const OfficeMap& map, std::span<const std::byte> bytes, Time asked, Platform& platform);

  // Empty until a steward has said.
  std::optional<std::uint32_t> senders() const { return senders_; }
  // Whether a sender that gets no verdicts should look at the office. A steward that beats is only slow, and
  // a crowd of watchers would make it slower. When one falls silent, a few senders look at once, and their
  // number doubles until all do.
  bool call_for_a_look(Time now) const { return now >= look_from_; }

 private:
  Beat beat_;
  Time beat_since_{};
  Time look_from_{};
  std::optional<std::uint32_t> senders_;
};

}  // namespace fablock::detail
