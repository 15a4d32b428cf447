// A snapshot's hold on its rows, from its holder's side. See packed/holds.hpp.
#pragma once

#include "packed/holds.hpp"

namespace fablock::detail {

// Thread-safe.
class HeldRows {
 public:
  // Takes the dataset's lock for a moment. By default it holds all the rows that there are.
  static std::shared_ptr<HeldRows> take(const Domain& dataset, std::optional<RowNumber> from, Duration length,
                                        Time deadline);
  ~HeldRows() { release(); }

  // For once the snapshot has been taken. Until then a release does not wait, so a failing call keeps its
  // deadline.
  void hand_over() { handed_over_ = true; }
  // It waits for the hold to be cleared, unless a server is silent. A task then goes on trying.
  void release();

 private:
  // Shared with that task.
  struct Progress {
    explicit Progress(Platform& platform) : changed(platform) {}

    Signal changed;
    std::atomic<bool> released{false}, cleared{false};
  };

  explicit HeldRows(Domain dataset);

  const Domain dataset_;  // It keeps the peer, and so the life.
  const std::shared_ptr<Progress> progress_;
  PlacedHold placed_;
  bool handed_over_ = false;
};

}  // namespace fablock::detail
