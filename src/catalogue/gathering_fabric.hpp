#pragma once

#include <vector>

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Holds one thread's stores back, joins those that follow each other in memory, and hands them over as a
// batch. Every store is flushed. Whatever it still holds when it is destroyed is never written, as if the
// thread had been cut short sooner.
class GatheringFabric final : public Fabric {
 public:
  explicit GatheringFabric(Fabric& fabric) : fabric_(fabric) {}

  void store(Address address, std::span<const std::byte> bytes) override;
  void flush(Address /*address*/, std::size_t /*size*/) override {}

  void load(Address address, std::span<std::byte> into) override { handed_over().load(address, into); }
  void invalidate(Address address, std::size_t size) override { handed_over().invalidate(address, size); }
  void fence() override { handed_over().fence(); }
  void complete() override { handed_over().complete(); }
  void secure(Address line) override { handed_over().secure(line); }

 private:
  Fabric& handed_over();

  Fabric& fabric_;
  std::vector<AddressRange> ranges_;
  std::vector<std::byte> bytes_;
};

}  // namespace fablock::detail
