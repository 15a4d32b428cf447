#include "catalogue/gathering_fabric.hpp"

namespace fablock::detail {

void GatheringFabric::store(Address address, std::span<const std::byte> bytes) {
  constexpr std::size_t kMostHeldBytes = 32 << 10;
  if (bytes_.size() >= kMostHeldBytes) handed_over();
  if (ranges_.empty() || ranges_.back().end != address) ranges_.push_back({address, address});
  ranges_.back().end += bytes.size();
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
}

Fabric& GatheringFabric::handed_over() {
  if (ranges_.empty()) return fabric_;
  std::vector<Post> posts;
  posts.reserve(ranges_.size());
  std::span<const std::byte> rest = bytes_;
  for (const auto [begin, end] : ranges_) {
    posts.push_back({begin, rest.first(end - begin)});
    rest = rest.subspan(end - begin);
  }
  fabric_.post_all(posts);
  ranges_.clear();
  bytes_.clear();
  return fabric_;
}

}  // namespace fablock::detail
