// Decides how long a store's log should be, and fills the space for it with zeros while the store serves.
//
// A checkpoint costs a few scattered writes for each column in use, however little that has grown. So the log
// grows when checkpoints come too often for their size, and ahead of need where a stripe has many columns.
// It never shrinks. journal/many-stripes.md has the figures.
#pragma once

#include "server/core/area.hpp"
#include "server/core/block_buffer.hpp"
#include "server/core/log_shape.hpp"
#include "server/core/pages.hpp"
#include "server/core/store.hpp"

namespace fablock::detail::server {

class LogGrowth {
 public:
  // `ready` is called once to_record() has more to give.
  LogGrowth(EventLoop& loop, Disk& disk, const Area& area, const StoreOptions& options, Step ready)
      : loop_(loop), disk_(disk), area_(area), options_(options), ready_(std::move(ready)) {}

  // At the store's start, and after each checkpoint.
  void look(const LogShape& shape);
  // Now and then. It looks only at the pages beyond those that it has counted.
  void count_columns(Pages& pages);
  // The load has made a checkpoint of so many pages necessary.
  void note_checkpoint(std::size_t pages);
  // A checkpoint has fallen so far behind that the writers may soon have to wait.
  void note_haste();
  // The length, in blocks, for which there is now space, if the log lacks it.
  std::optional<std::uint64_t> to_record() const;

  bool is_under_way() const { return goal_ != length_; }
  std::uint64_t columns() const {
    return pages_of_columns_ * kPageBytes / options_.column_lines.bytes_of_a_column;
  }
  // Its region is so large that it is worth much disk and memory to be ready for a load.
  bool expects_heavy_load() const;
  // However small the disk is.
  std::size_t wanted_bytes() const { return wanted_ * kBlockBytes; }
  // Of the disk, which it has yet to take.
  std::uint64_t owed_blocks() const { return goal_ - filled_; }

 private:
  void want(std::uint64_t blocks);
  void consider_filling();
  void fill_some();
  void give_up();
  // It blocks.
  void write_zeros(std::uint64_t first, std::uint64_t end);

  EventLoop& loop_;
  Disk& disk_;
  const Area& area_;
  const StoreOptions& options_;
  const Step ready_;
  const std::uint64_t most_ = longest_log_bytes(options_.label.spec) / kBlockBytes;

  // In blocks. Each is at least the one before, while the log may grow.
  std::uint64_t length_ = 0, filled_ = 0, goal_ = 0, wanted_ = 0;
  bool may_grow_ = false;
  bool filling_ = false;
  bool hurries_ = false;  // Until the log has grown.
  PageNumber uncounted_ = options_.column_lines.range.begin / kPageBytes;
  std::uint64_t pages_of_columns_ = 0;
  std::optional<Time> last_checkpoint_;
  BlockBuffer zeros_;
};

}  // namespace fablock::detail::server
