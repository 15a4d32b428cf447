// Picks one of a host's processes to write a seat's occupant.
//
// It is a word of the memory itself, since a kernel's lock belongs to one node of a device, of which a
// container may have its own, and any reader can deny it. Only the seat's host writes it, so atomics work.
// The word names its holder. It is taken from none but one that has exited, since a paused one would go on
// to write. Other PID namespaces can tell that only by the holder's presence.
//
// Its place is the same in every pool. So a joiner that was paused during a format does no harm in taking it.
#pragma once

#include <atomic>

#include "fabric/direct/process.hpp"
#include "fabric/file/presence.hpp"

namespace fablock::detail {

class SeatLatch {
 public:
  static constexpr std::uint64_t kOffset = kPunchesOffset - kMaxPeers * kLineBytes;

  // What the last holder left beside the latch, for the rest of its host.
  struct Note {
    std::uint64_t presence;
    std::uint64_t program;
  };

  SeatLatch(const PoolFile& file, Seat seat);
  SeatLatch(const SeatLatch&) = delete;
  ~SeatLatch();

  // Holds it until it is destroyed. False if another has it.
  bool try_take(const ProcessName& self = this_process());
  // Whether anybody has it. Any host may ask.
  bool taken() const;
  // From the seat's own host: frees it if its holder has exited, or does so once it is killed. A holder that
  // does not wear the badge is not killed, and nor is this process.
  void end_holder(const std::string& badge);
  Note note() const { return {line_[kPresence], line_[kProgram]}; }
  void leave_note(const Note& note);
  // For a restore, while nobody else has the file open.
  void reset() { exchange(word_, 0); }

 private:
  // kNode says, of the holder's word, on which node of the medium its presence is.
  enum Word : std::uint8_t { kHolder, kPresence, kProgram, kNode, kWords };

  std::uint64_t node_of(std::uint64_t holder) const;
  void free_if_abandoned(const std::function<ProcessFate(const ProcessName&)>& fate);
  bool exchange(std::uint64_t from, std::uint64_t to);

  const Medium& medium_;
  const Seat seat_;
  std::span<std::atomic<std::uint64_t>> line_;
  std::atomic<std::uint64_t>& word_ = line_[kHolder];
  std::uint64_t held_as_ = 0;
  std::optional<Presence> presence_;
};

}  // namespace fablock::detail
