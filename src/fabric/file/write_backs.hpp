// Hears of the writes that a file's disk refuses. The kernel takes such a page for clean, and may drop it. It
// tells each descriptor that was open at the time, and a later one only if no program has asked before.
//
// So a peer is *informed* only if it knows that no refusal from before its time has gone unheard:
//   - the file was closed or unused, or its disk's count of warnings is the one that was last vouched for; or
//   - an informed peer has asked the kernel since this one joined; or
//   - it has had every cached page written again, which saves whatever was refused and is still cached.
// Only an informed peer declares the file saved. journal/refused-writes.md has the options.
#pragma once

#include <atomic>
#include <mutex>

#include "fabric/file/closing.hpp"
#include "fabric/file/visits.hpp"

namespace fablock::detail {

class WriteBacks {
 public:
  static constexpr std::chrono::milliseconds kTendPeriod{100};

  // For a file on a disk that is open to be written. All four must outlive it.
  WriteBacks(const Medium& medium, const Mapping& mapping, const Closing& closing, const Visits& visits);

  // For a peer that has yet to stamp or reopen the file. `alone` says that no other can inform it.
  void join(bool alone);
  // If so, a thread that may wait for the disk must call tend() once in each kTendPeriod. If not, tend() does
  // not wait, and twice a second is enough.
  bool needs_a_thread() const { return overlaid_ || !informed_; }

  // Each of these is false if the disk has refused a write, after which the file needs a restore.

  // It never waits, and so on an overlay it knows only what has been heard.
  bool glance() const;
  bool ask() const;
  // The same, but it is also false if an earlier question has had the answer.
  bool has_lost_nothing() const { return ask() && !has_heard_refusal_; }
  // Asks if that is due, informs those who have joined, and goes on with writing pages again.
  bool tend();
  // Asks, and informs those who have joined. A peer calls it as it joins and as it closes.
  bool vouch();
  // Syncs the file.
  bool save();

 private:
  // They are in the file, and wrap.
  struct Counts {
    std::atomic<std::uint32_t> joined;
    std::atomic<std::uint32_t> informed;  // Of those.
    std::atomic<std::uint32_t> questions;
    std::atomic<std::uint32_t> rewrites;
  };

  static Counts& counts_in(const Mapping& mapping);
  bool has_nothing_unheard() const;
  bool was_informed();
  bool ask_and_vouch();
  void rewrite_until(Time deadline);
  bool note(int outcome) const;

  const Medium& medium_;
  const Closing& closing_;
  const Visits& visits_;
  Counts& counts_;
  const Descriptor descriptor_;  // Nothing else syncs through it.
  const bool overlaid_;

  mutable std::mutex asking_;  // So that no question comes between another's answer and its note.
  mutable std::atomic<bool> has_heard_refusal_ = false;
  std::mutex mutex_;
  std::atomic<bool> informed_ = false;
  std::optional<std::uint32_t> ticket_;
  std::uint32_t questions_seen_ = 0, rewrites_seen_ = 0;
  int patience_ = 0;                              // Rounds of tend() before it writes pages again.
  std::uint64_t rewritten_to_ = 0, hole_at_ = 0;  // Offsets in the file.
};

}  // namespace fablock::detail
