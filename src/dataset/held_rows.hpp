// A snapshot's hold on its rows, from its holder's side. See packed/holds.hpp.
#pragma once

#include "packed/holds.hpp"

namespace fablock::detail {

// While it lives, the holds that the calling thread or task takes are for an event loop. Their release does
// not wait for another holder of the dataset's lock.
class ForAnEventLoop {
 public:
  explicit ForAnEventLoop(Platform& platform) : active_(is_active(platform)) { active_ = true; }
  ForAnEventLoop(const ForAnEventLoop&) = delete;
  ~ForAnEventLoop() { active_ = false; }

  static bool& is_active(Platform& platform);

 private:
  bool& active_;
};

// Thread-safe.
class HeldRows {
 public:
  // Takes the dataset's lock for a moment. By default it holds all the rows that there are.
  static std::shared_ptr<HeldRows> take(const Domain& dataset, std::optional<RowNumber> from, Duration length,
                                        Time deadline);
  ~HeldRows() {
    if (!progress_->released) release();
  }

  // For once the snapshot has been taken. Until then a release does not wait, so a failing call keeps its
  // deadline.
  void hand_over() { handed_over_ = true; }
  // It waits for the hold to be cleared, for at most a second, or 10 ms if that stops an event loop. A task
  // then goes on trying.
  void release();

 private:
  // Shared with that task.
  struct Progress {
    explicit Progress(Platform& platform) : changed(platform) {}

    Signal changed;
    std::atomic<bool> landed{false}, released{false}, cleared{false};
    std::atomic<bool> put_off{false};  // An event loop's release has met another holder.
  };

  explicit HeldRows(Domain dataset);

  const Domain dataset_;  // It keeps the peer, and so the life.
  const std::shared_ptr<Progress> progress_;
  PlacedHold placed_;
  bool for_a_loop_ = false;
  bool handed_over_ = false;
};

}  // namespace fablock::detail
