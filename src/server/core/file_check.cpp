#include "server/core/file_check.hpp"

#include <algorithm>

namespace fablock::detail::server {

FileCheck::FileCheck(Pages& pages, const Area& area, PageNumber first, std::size_t count)
    : area_(area), next_(pages.next_stored({first, area.pages()})) {
  for (; count > 0 && next_ < area.pages(); --count, next_ = pages.next_stored({next_ + 1, area.pages()}))
    pages.list_stored(next_, nodes_);
  std::ranges::sort(nodes_, {}, [&](const StoredNode& node) { return node.offset(area); });
  nodes_.erase(std::unique(nodes_.begin(), nodes_.end()), nodes_.end());
}

void FileCheck::run(Disk& disk) {
  const auto apart = [&](const StoredNode& one, const StoredNode& next) {
    return one.offset(area_) + kPageBytes != next.offset(area_);
  };
  for (auto first = nodes_.begin(); first != nodes_.end() && !damage_;) {
    auto end = std::adjacent_find(first, nodes_.end(), apart);
    if (end != nodes_.end()) ++end;
    check(disk, {first, end});
    first = end;
  }
}

void FileCheck::check(Disk& disk, std::span<const StoredNode> neighbours) {
  struct alignas(kPageBytes) Aligned {
    Page page;
  };
  std::vector<Aligned> found(neighbours.size());
  const Result<> read = attempt(
      [&] { disk.read_uncached(neighbours[0].offset(area_), std::as_writable_bytes(std::span(found))); });
  for (std::size_t at = 0; at < neighbours.size() && !damage_; ++at) {
    if (!read || !neighbours[at].matches(found[at].page, area_)) damage_ = neighbours[at].damage(area_, read);
  }
}

}  // namespace fablock::detail::server
