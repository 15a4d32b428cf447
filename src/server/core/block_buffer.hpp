// Memory that a disk can take with no copy, since it begins at a multiple of a block's size. It keeps its
// room.
#pragma once

#include <memory>

#include "server/core/block.hpp"

namespace fablock::detail::server {

class BlockBuffer {
 public:
  // They may hold anything, and what it gave before is lost.
  std::span<std::byte> take(std::size_t bytes) {
    if (const std::size_t wanted = (bytes + kBlockBytes - 1) / kBlockBytes; wanted > count_) {
      blocks_ = std::make_unique_for_overwrite<Block[]>(std::bit_ceil(wanted));
      count_ = std::bit_ceil(wanted);
    }
    return std::as_writable_bytes(std::span(blocks_.get(), count_)).first(bytes);
  }

 private:
  struct alignas(kBlockBytes) Block {
    std::array<std::byte, kBlockBytes> bytes;
  };

  std::unique_ptr<Block[]> blocks_;
  std::size_t count_ = 0;
};

}  // namespace fablock::detail::server
