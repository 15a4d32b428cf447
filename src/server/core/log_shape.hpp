// Which place in a log's space each block number has. The ring can be made longer while it is in use.
//
// A growth puts new places into the ring just before that of the log's first block, which is the far end of
// the free ones. So no block that the log has, or may write before its first block moves, changes its place.
// The checkpoint that next moves it can therefore record the growth, and the log never has to pause.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace fablock::detail::server {

using BlockNumber = std::uint64_t;

class LogShape {
 public:
  struct Growth {
    BlockNumber first;  // The log's first block at the time.
    std::uint64_t blocks_before;
  };
  // Enough for the shortest log to double until it is the longest. The unused ones are zeros, and come last.
  using Growths = std::array<Growth, 10>;

  struct Range {
    std::uint64_t begin = 0, end = 0;
  };

  // NOLINTNEXTLINE(google-explicit-constructor): a length says all about a log that has never grown.
  LogShape(std::uint64_t blocks = 0, const Growths& growths = {}) : blocks_(blocks), growths_(growths) {}

  std::uint64_t blocks() const { return blocks_; }
  const Growths& growths() const { return growths_; }

  bool may_grow() const { return count() < growths_.size(); }
  void grow(BlockNumber first, std::uint64_t blocks) {
    growths_.at(count()) = {first, blocks_};
    blocks_ = blocks;
  }

  // From that block's place to where the next block no longer follows.
  Range places_from(BlockNumber block) const {
    std::uint64_t blocks = blocks_, run = blocks_;
    for (std::size_t index = count(); index-- > 0;) {
      const auto [first, before] = growths_[index];
      const std::uint64_t in_lap = (block % blocks + blocks - first % blocks) % blocks;
      if (in_lap >= before) return {in_lap, in_lap + std::min(run, blocks - in_lap)};
      run = std::min(run, before - in_lap);
      block = first + in_lap;
      blocks = before;
    }
    return {block % blocks, block % blocks + std::min(run, blocks - block % blocks)};
  }

  // The next blocks, from that one on, that are the first ever to have their places. Empty if none is left.
  Range next_fresh(BlockNumber block) const {
    for (std::size_t index = 0; index <= count(); ++index) {
      const Growth last = index == 0 ? Growth{} : growths_[index - 1];
      const BlockNumber end = last.first + (index == count() ? blocks_ : growths_[index].blocks_before);
      if (block < end) return {std::max(block, last.first + last.blocks_before), end};
    }
    return {~BlockNumber{0}, ~BlockNumber{0}};
  }
  std::uint64_t count_fresh(BlockNumber block) const {
    const auto [begin, end] = next_fresh(block);
    return begin == end ? 0 : end - begin + count_fresh(end);
  }

 private:
  std::size_t count() const {
    return std::ranges::find(growths_, 0U, &Growth::blocks_before) - growths_.begin();
  }

  std::uint64_t blocks_;
  Growths growths_;
};

}  // namespace fablock::detail::server
