// Wraps a real pool to count each thread's accesses, stop a process between two of them and time revocations.
#pragma once

#include "fabric/fabric.hpp"
#include "run/peer.hpp"

namespace fablock::bench {

class ProbedPool final : public detail::Pool {
 public:
  ProbedPool(std::shared_ptr<detail::Pool> pool, Witness& witness);

  // These two are about the calling thread.
  static std::uint64_t accesses();
  static void after_accesses(std::uint32_t count, std::function<void()> action);
  detail::Life last_seen_revoked(detail::Seat seat) const { return seats_[seat].revoked; }

  const detail::PoolSpec& spec() const override { return pool_->spec(); }
  detail::Costs costs() const override { return pool_->costs(); }
  std::uint64_t start_name() const override { return pool_->start_name(); }
  detail::Time recovered_at() const override { return pool_->recovered_at(); }
  void note_crowd(int factor) override { pool_->note_crowd(factor); }
  void note_quiet(bool quiet) override { pool_->note_quiet(quiet); }
  bool silent_for(std::uint32_t stripe, detail::Duration length) const override {
    return pool_->silent_for(stripe, length);
  }
  detail::Duration answering_for(std::uint32_t stripe) override { return pool_->answering_for(stripe); }
  detail::AddressRange next_written(detail::AddressRange within) override {
    return pool_->next_written(within);
  }
  void persist() override { pool_->persist(); }
  bool has_office_seats(std::uint32_t stripe) const override { return pool_->has_office_seats(stripe); }
  bool has_standby_steward(std::uint32_t stripe) const override { return pool_->has_standby_steward(stripe); }
  std::unique_ptr<detail::Fabric> attach(detail::Seat seat, detail::Life life) override;
  std::unique_ptr<detail::Fabric> observe() override { return pool_->observe(); }
  std::unique_ptr<detail::Fabric> administer() override { return pool_->administer(); }
  void revoke(detail::Seat seat, detail::Revocation revocation) override;
  void post_revocation(detail::Seat seat, detail::Revocation revocation) override;
  void read_revocations(detail::Seat first, std::span<detail::Revocation> into) override;
  void read_revocations_on(std::uint32_t stripe, detail::Seat first,
                           std::span<detail::Revocation> into) override {
    pool_->read_revocations_on(stripe, first, into);
  }
  std::string revocation_obstacle(detail::Seat seat) override { return pool_->revocation_obstacle(seat); }

 private:
  struct SeatView {
    std::atomic<detail::Life> revoked;
    std::atomic<detail::Life> asked;  // This process's last request, and when it made it.
    std::atomic<Time> asked_at;
  };

  void note_request(detail::Seat seat, detail::Revocation revocation);

  std::shared_ptr<detail::Pool> pool_;
  Witness& witness_;
  std::vector<SeatView> seats_;
};

}  // namespace fablock::bench
