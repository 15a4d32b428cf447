// Memory for pages, taken from the system in huge pages: accesses are scattered, and with small ones most of
// their time went to translating addresses and to first touches.
#pragma once

#include <sys/mman.h>

#include <memory>

#include "server/core/area.hpp"

namespace fablock::detail::server {

using Page = std::array<std::uint64_t, kFanOut>;

class PagePool {
 public:
  // It may hold anything.
  Page* take() {
    if (free_.empty()) grow();
    Page* const page = free_.back();
    free_.pop_back();
    return page;
  }
  void give_back(Page* page) { free_.push_back(page); }

 private:
  static constexpr std::size_t kChunkBytes = 2 << 20;

  struct alignas(kChunkBytes) Chunk {
    std::array<Page, kChunkBytes / kPageBytes> pages;
  };

  void grow() {
    Chunk& chunk = *chunks_.emplace_back(std::make_unique_for_overwrite<Chunk>());
    // A stripe that needs only one is better off touching no more than it uses.
    if (chunks_.size() > 1) madvise(&chunk, sizeof chunk, MADV_HUGEPAGE);
    for (Page& page : chunk.pages) free_.push_back(&page);
  }

  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::vector<Page*> free_;
};

}  // namespace fablock::detail::server
