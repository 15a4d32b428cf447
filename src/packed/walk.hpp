// Reading blocks' headers in order. Each says where the next is, so one at a time would cost a wait apiece.
// Instead it finds every 32nd block by its links, and goes on from many of those at once.
#pragma once

#include <deque>

#include "packed/block.hpp"

namespace fablock::detail {

class BlockWalk {
 public:
  // `links` are those of the block at `end`, or of the manifest.
  BlockWalk(Position from, Position end, const Links& links) : unread_(from), end_(end), link_(links[1]) {}

  // Where the next block is.
  Position position() const { return read_.empty() ? unread_ : read_.front().position; }
  bool done() const { return position() >= end_; }
  // The next blocks: at least one, unless it is done. It fails with Errc::corrupt if the first is not intact.
  const std::deque<Block>& ahead(const Store& store);
  void pass(std::size_t count) { read_.erase(read_.begin(), read_.begin() + count); }
  // Passes every block before that one.
  void skip_to(Position block);

 private:
  void find_milestones(const Store& store);
  void read_on(const Store& store);

  Position unread_;
  Position end_;
  Position link_;                     // The next to follow back, until it is before `unread_`.
  std::vector<Position> milestones_;  // The last first.
  std::deque<Block> read_;
};

}  // namespace fablock::detail
