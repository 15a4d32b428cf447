// The control plane of a region behind word servers.
//
// A revocation goes to stripe 0 only after every other stripe has applied it. So stripe 0 alone knows which
// are complete, and reading them costs one round trip whatever the other servers are doing.
#pragma once

#include <map>

#include "fabric/word/link.hpp"

namespace fablock::detail::word {

class WordPool : public Pool {
 public:
  WordPool(const std::string& region, const OpenOptions& options, bool restoring);
  ~WordPool() override;

  const PoolSpec& spec() const override { return spec_; }
  Latency latency() const override;
  Costs costs() const override { return {true, true, kWordBytes, latency().first_line, latency().next_line}; }
  std::unique_ptr<Fabric> attach(Seat seat, Life life) override;
  std::unique_ptr<Fabric> observe() override;
  std::unique_ptr<Fabric> administer() override;
  AddressRange next_written(AddressRange within) override;
  void revoke(Seat seat, Revocation revocation) override;
  void post_revocation(Seat seat, Revocation revocation) override { start_revoking(seat, revocation); }
  void read_revocations(Seat first, std::span<Revocation> into) override;
  std::string revocation_obstacle(Seat seat) override;

  // Between these two the servers answer nobody else. The first ends every life.
  void begin_restore(Cause cause);
  void end_restore();
  std::chrono::seconds age() const;

 private:
  struct Revoking {
    Life life = 0;
    std::vector<Ticket> asked;  // For each stripe. Stripe 0's is null until the others have answered.
  };

  Welcome meet(std::uint32_t stripe);
  Ticket ask(std::uint32_t stripe, Bytes request);
  void await(std::uint32_t stripe, Exchange& exchange);
  void tell_all(const std::vector<Bytes>& requests);
  void cross_examine();
  void bear_witness();
  void keep_bearing_witness();
  bool start_revoking(Seat seat, const Revocation& revocation);
  void continue_revoking(Seat seat, const Revocation& revocation);
  void learn(Seat seat, Life revoked);

  Remote remote_;
  std::vector<std::shared_ptr<Link>> links_;
  PoolSpec spec_;
  RegionId region_;
  std::vector<std::atomic<Life>> revoked_;
  std::mutex mutex_;
  std::map<Seat, Revoking> revoking_;
  asio::steady_timer witness_timer_;
  std::vector<Ticket> testimony_;
};

}  // namespace fablock::detail::word
