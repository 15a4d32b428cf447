// How a checkpoint and the writers keep step, so that neither the disk nor the writers see a burst.
//
// A store's *load* is how much of its log, or of its memory for changed pages, is used: from 0 to 1. Only the
// end of a checkpoint lowers it. So each piece that the checkpoint writes earns the writers a share of the
// room that was left when it began, and they may run ahead of that by a margin.
#pragma once

#include <algorithm>

#include "server/core/checkpoint.hpp"

namespace fablock::detail::server {

class CheckpointPace {
 public:
  // A checkpoint that begins at this load ends about when the next is due, so the disk's work is even.
  static constexpr double kFirstLoad = 0.38;

  explicit CheckpointPace(double first_load) : first_(std::min(first_load, 0.99)) {}

  // `freed` is the share of the memory that the checkpoint's end will give back.
  void note_progress(double progress, double freed) {
    progress_ = progress;
    freed_ = freed;
  }

  // The pages that a checkpoint carries stay in memory. If it frees too little for the next one to keep step,
  // the writers must leave the rest, so this much more of the memory counts as used.
  double memory_set_aside() const { return progress_ * std::max(kRoomForTheNext - freed_, 0.0); }

  bool piece_is_due(double load) const { return lead(load) >= 0; }
  bool holds_writers(double load) const { return lead(load) > 1; }
  // Larger pieces get more out of a disk, and commits wait longer behind them.
  std::size_t piece_bytes(double load) const {
    const double haste = std::clamp(2 * lead(load) - 0.2, 0.0, 1.0);
    return std::max(Checkpoint::kSmallestPieceBytes, static_cast<std::size_t>(haste * kLargestPacedBytes));
  }

 private:
  static constexpr double kMargin = 0.4;
  static constexpr double kRoomForTheNext = 0.3;
  // A sync waits behind a piece of every server that shares the disk. journal/carries.md has the figures.
  static constexpr std::size_t kLargestPacedBytes = 1 << 20;

  // Of the writers over the checkpoint, in margins.
  double lead(double load) const {
    return ((load - first_) / (1 - first_) - progress_ * (1 - kMargin)) / kMargin;
  }

  double first_, progress_ = 0, freed_ = 0;
};

}  // namespace fablock::detail::server
