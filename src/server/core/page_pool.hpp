// Memory for pages, which is taken in chunks of a huge page's size and used again and again.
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
    for (Page* const chunk : chunks_) memory_.deallocate(chunk, kChunkBytes, kChunkBytes);
    chunks_.clear();
    free_.clear();
  }

 private:
  void grow() {
    Page* const chunk = chunks_.emplace_back(static_cast<Page*>(memory_.allocate(kChunkBytes, kChunkBytes)));
    for (Page& page : std::span(chunk, kChunkBytes / kPageBytes)) free_.push_back(&page);
  }

  std::pmr::memory_resource& memory_;
  std::vector<Page*> chunks_, free_;
};

}  // namespace fablock::detail::server
