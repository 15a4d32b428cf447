// Long reads and writes of a region's file, which keep its disk busy but never far behind.
#pragma once

#include <deque>
#include <mutex>

#include "fabric/file/medium.hpp"

namespace fablock::detail {

// Any thread may use it. The medium must outlive it.
class BulkFile {
 public:
  explicit BulkFile(const Medium& medium);

  void read(std::uint64_t offset, std::span<std::byte> into) const;
  // Only Medium::sync() makes it durable.
  void write(std::uint64_t offset, std::span<const std::byte> bytes);

 private:
  struct Written {
    std::uint64_t offset;
    std::size_t size;
  };

  void read_ahead(std::uint64_t offset, std::size_t size) const;
  void write_behind(Written last);

  const Medium& medium_;
  const Descriptor own_;  // Its advice, and the errors that it is told of, are not the medium's.
  const bool has_disk_;
  std::mutex mutex_;
  std::deque<Written> on_their_way_;
  std::size_t bytes_on_their_way_ = 0;
};

}  // namespace fablock::detail
