// A file that many processes of one machine map, each through the cache shim.
#pragma once

#include "fabric/file/file_pool.hpp"
#include "fabric/mapped/control.hpp"
#include "fabric/rseq/visitor.hpp"

namespace fablock::detail {

class MappedPool final : public FilePool {
 public:
  MappedPool(Medium medium, const Label& label, Use use = Use::shared)
      : FilePool(std::move(medium), label, use), control_(file_) {
    file_.before_raising_label([this] { add_checks_to(office_controls(file_)); });
  }

  Costs costs() const override;

  bool has_office_seats(std::uint32_t /*stripe*/) const override { return file_.has_office_seats(); }
  std::unique_ptr<Fabric> attach(Seat seat, Life life) override;
  std::unique_ptr<Fabric> observe() override;
  std::unique_ptr<Fabric> administer() override;

  void revoke(Seat seat, Revocation revocation) override;
  void read_revocations(Seat first, std::span<Revocation> into) override;
  std::string revocation_obstacle(Seat seat) override;
  void require_sound_revocations() override;
  void end_every_life() override;

  // Takes now the page faults that this process's first writes to the range would take.
  void populate(Address address, std::size_t size) const { file_.region(address, size, Intent::write); }

  // How often each hazard has struck the peers of this pool, in every process, since it was formatted.
  HazardCounts hazard_counts() const;

 private:
  void upgrade();
  SeatControl& control_of(Seat seat) const;
  bool is_deserted(Seat seat, Life completed) const;

  ControlPlane control_;
  Visitor visitor_{[this] { vacate(control_.processors); }};
};

}  // namespace fablock::detail
