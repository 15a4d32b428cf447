// Access through the processor's own instructions, with no shim.
#pragma once

#include "fabric/file/pool_file.hpp"

namespace fablock::detail {

// As it stands it has no seat, and nothing revokes it.
class DirectFabric : public Fabric {
 public:
  // The part of the mapping that addresses count from.
  struct Window {
    std::uint64_t offset;
    std::uint64_t size;
  };

  DirectFabric(const Mapping& mapping, Window window) : mapping_(mapping), window_(window) {}
  explicit DirectFabric(const PoolFile& file)
      : DirectFabric(file.mapping(), {kRegionOffset, file.spec().size()}) {}

  void load(Address address, std::span<std::byte> into) override;
  void store(Address address, std::span<const std::byte> bytes) override;
  void flush(Address address, std::size_t size) override;
  void invalidate(Address address, std::size_t size) override;
  void fence() override;
  void complete() override;
  void reserve(Address address, std::size_t size) override { reach(address, size); }

 protected:
  virtual void check_access() {}
  // In the mapping. It fails unless this process may use the range.
  std::uint64_t offset_of(Address address, std::size_t size) const;
  // The range, ready for a store.
  std::byte* reach(Address address, std::size_t size) const;
  // The same, once it has been reached.
  std::byte* place_of(Address address) const { return mapping_.data() + window_.offset + address; }

  const ForkCheck fork_check_;

 private:
  const Mapping& mapping_;
  const Window window_;
};

}  // namespace fablock::detail
