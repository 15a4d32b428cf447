// Memory for pages, which is taken in chunks and used again and again. All but a pool's first few chunks have
// a huge page's size.
#pragma once

#include <memory_resource>

#include "server/core/area.hpp"

namespace fablock::detail::server {

using Page = std::array<std::uint64_t, kFanOut>;

class PagePool {
 public:
  static constexpr std::size_t kChunkBytes = 2 << 20;

  explicit PagePool(std::pmr::memory_resource& memory) : memory_(memory) {}
  PagePool(const PagePool&) = delete;
  ~PagePool() { release(); }

  // It may hold anything.
  Page* take() {
    if (free_.empty()) grow();
    Page* const page = free_.back();
    free_.pop_back();
    return page;
  }
  void give_back(Page* page) { free_.push_back(page); }
  // No page that it has given may be used again.
  void release() {
    for (std::size_t index = 0; index < chunks_.size(); ++index)
      memory_.deallocate(chunks_[index], bytes_of_chunk(index), alignment_of_chunk(index));
    chunks_.clear();
    free_.clear();
  }

 private:
  static constexpr std::size_t kSmallChunks = 8;

  static std::size_t bytes_of_chunk(std::size_t index) {
    return index < kSmallChunks ? kChunkBytes / kSmallChunks : kChunkBytes;
  }
  static std::size_t alignment_of_chunk(std::size_t index) {
    return index < kSmallChunks ? kPageBytes : kChunkBytes;
  }

  void grow() {
    const std::size_t bytes = bytes_of_chunk(chunks_.size());
    auto* const chunk = static_cast<Page*>(memory_.allocate(bytes, alignment_of_chunk(chunks_.size())));
    chunks_.push_back(chunk);
    for (Page& page : std::span(chunk, bytes / kPageBytes)) free_.push_back(&page);
  }

  std::pmr::memory_resource& memory_;
  std::vector<Page*> chunks_, free_;
};

}  // namespace fablock::detail::server
