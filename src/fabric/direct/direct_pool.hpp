// Real fabric memory, or a plain file, with no shim. Seats belong to hosts, and revocation ends the process.
#pragma once

#include "fabric/direct/host_fence.hpp"
#include "fabric/file/holes.hpp"

namespace fablock::detail {

class DirectPool final : public Pool {
 public:
  DirectPool(Medium medium, const Label& label, const OpenOptions& options);
  ~DirectPool() override;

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

 private:
  bool take_seat(Seat seat, Life life);
  bool vacated(Seat seat, const Attachment& occupant, Life through) const;
  bool taken_in_original(Seat seat) const;
  bool fence_process(Seat seat, const Attachment& occupant, Cause cause) const;
  void start_fencer();
  void serve_requests();

  PoolFile file_;
  HostBoard board_;
  const ForkCheck fork_check_;
  std::unique_ptr<HostFence> host_fence_;
  // While this process has a seat, a thread carries out what other hosts ask of this one.
  std::once_flag fencer_started_;
  std::atomic<std::uint32_t> stopping_{0};
  std::unique_ptr<Activity> fencer_;
};

}  // namespace fablock::detail
