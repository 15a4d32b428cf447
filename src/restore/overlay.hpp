// A pool that keeps its writes in memory, and shows them over another pool, which it only reads.
#pragma once

#include <map>
#include <mutex>

#include "fabric/fabric.hpp"

namespace fablock::detail {

// What has been written over a region. Thread-safe.
class Patches {
 public:
  void put(Address address, std::span<const std::byte> bytes);
  void put_zeros(AddressRange range);
  // Changes bytes that were read from the region into what the patches make of them.
  void apply(Address address, std::span<std::byte> bytes) const;
  // The lines of the first patch there that is not zeros. If there is none, it is at the range's end.
  AddressRange next_written(AddressRange within) const;

 private:
  struct Patch {
    Address begin = 0;
    std::vector<std::byte> bytes{};  // Empty for zeros.
  };
  void replace(Address end, Patch patch);
  void split_at(Address address);

  mutable std::mutex mutex_;
  std::map<Address, Patch> by_end_;  // No two overlap.
};

// It has no seats.
class OverlayPool final : public Pool {
 public:
  explicit OverlayPool(Pool& under) : under_(under) {}

  const PoolSpec& spec() const override { return under_.spec(); }
  Costs costs() const override { return under_.costs(); }
  std::unique_ptr<Fabric> attach(Seat /*seat*/, Life /*life*/) override { return nullptr; }
  std::unique_ptr<Fabric> observe() override { return administer(); }
  std::unique_ptr<Fabric> administer() override;
  AddressRange next_written(AddressRange within) override;
  void revoke(Seat seat, Revocation revocation) override;
  void read_revocations(Seat first, std::span<Revocation> into) override {
    under_.read_revocations(first, into);
  }

 private:
  Pool& under_;
  Patches patches_;
};

}  // namespace fablock::detail
