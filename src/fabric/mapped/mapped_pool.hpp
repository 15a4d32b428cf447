// A file that many processes of one machine map, each through the cache shim.
#pragma once

#include "fabric/file/holes.hpp"
#include "fabric/mapped/control.hpp"

namespace fablock::detail {

class MappedPool final : public Pool {
 public:
  MappedPool(Medium medium, const Label& label) : file_(std::move(medium), label), control_(file_) {}

  const PoolSpec& spec() const override { return file_.spec(); }
  Latency latency() const override;

  std::unique_ptr<Fabric> attach(Seat seat, Life life) override;
  std::unique_ptr<Fabric> observe() override;
  std::unique_ptr<Fabric> administer() override;
  AddressRange next_written(AddressRange within) override { return next_written_in(file_.medium(), within); }

  void revoke(Seat seat, Revocation revocation) override;
  void read_revocations(Seat first, std::span<Revocation> into) override;
  std::string revocation_obstacle(Seat seat) override;

  // For a restore, while no other process has the file open.
  void end_every_life();

  // Takes now the page faults that this process's first writes to the range would take.
  void populate(Address address, std::size_t size) const { file_.region(address, size, Intent::write); }

  // How often each hazard has struck the peers of this pool, in every process, since it was formatted.
  HazardCounts hazard_counts() const;

 private:
  std::unique_ptr<Fabric> writer(Seat seat, Life life, Profile profile);

  PoolFile file_;
  ControlPlane control_;
};

}  // namespace fablock::detail
