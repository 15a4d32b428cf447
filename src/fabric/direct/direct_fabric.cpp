#include "fabric/direct/direct_fabric.hpp"

#include "fabric/lines.hpp"
#include "fabric/processor.hpp"

namespace fablock::detail {

void DirectFabric::load(Address address, std::span<std::byte> into) {
  const std::uint64_t from = offset_of(address, into.size());
  check_access();
  mapping_.read(from, into.size(), [&](std::size_t offset, std::span<const std::byte> part) {
    processor_load(part.data(), into.subspan(offset, part.size()));
  });
}

void DirectFabric::store(Address address, std::span<const std::byte> bytes) {
  processor_store(reach(address, bytes.size()), bytes);
}

void DirectFabric::flush(Address address, std::size_t size) {
  mapping_.read(offset_of(address, size), size,
                [](std::size_t /*offset*/, auto part) { processor_flush(part); });
}

void DirectFabric::invalidate(Address address, std::size_t size) {
  mapping_.read(offset_of(address, size), size,
                [](std::size_t /*offset*/, auto part) { processor_invalidate(part); });
}

void DirectFabric::fence() { processor_fence(); }

void DirectFabric::complete() {
  fork_check_.require_same_process();
  fence();
  check_access();
}

std::uint64_t DirectFabric::offset_of(Address address, std::size_t size) const {
  fork_check_.require_same_process();
  require_inside(window_.size, address, size);
  return window_.offset + address;
}

std::byte* DirectFabric::reach(Address address, std::size_t size) const {
  const std::uint64_t offset = offset_of(address, size);
  mapping_.reserve(offset, size, Intent::write);
  return mapping_.data() + offset;
}

}  // namespace fablock::detail
