// Real fabric memory, or a plain file, with no shim. Seats belong to hosts, and revocation ends the process.
#pragma once

#include "fabric/direct/host_fence.hpp"
#include "fabric/direct/stalled_repairs.hpp"
#include "fabric/file/file_pool.hpp"
#include "fabric/file/presence.hpp"

namespace fablock::detail {

class DirectPool final : public FilePool {
 public:
  DirectPool(Medium medium, const Label& label, const OpenOptions& options, Use use = Use::shared);
  ~DirectPool() override;

  Costs costs() const override;

  std::unique_ptr<Fabric> attach(Seat seat, Life life) override;
  std::unique_ptr<Fabric> observe() override;
  std::unique_ptr<Fabric> administer() override;

  void revoke(Seat seat, Revocation revocation) override;
  void read_revocations(Seat first, std::span<Revocation> into) override;
  std::string revocation_obstacle(Seat seat) override;
  Life last_attached(Seat seat) override { return board_.occupant(seat).life; }
  std::vector<std::string> named_hosts() const { return board_.named_hosts(); }
  void require_sound_revocations() override;
  void end_every_life() override;

 private:
  void upgrade();
  void require_neighbours_in_reach() const;
  bool goes_soon(Seat seat, const Attacher& occupant) const;
  void require_only_machine_of_host();
  bool has_exited(ProcessFate fate) const;
  bool has_gone(Seat seat, const Attacher& occupant) const;
  bool showed_presence_here(Seat seat, const Attacher& occupant) const;
  // Null if it is taken.
  std::unique_ptr<Presence> take_seat(Seat seat, Life life);
  bool vacated(Seat seat, const Attacher& occupant, Life through) const;
  bool taken_in_original(Seat seat) const;
  bool fence_joiner(Seat seat, bool own_seat) const;
  bool fence_process(Seat seat, const Attacher& occupant, Cause cause) const;
  void end_former_lives();
  void start_fencer();
  bool end_job_in(Seat seat, const Revocation& request, Time deadline) const;
  Revocation escalated(Seat seat, const Revocation& request);
  void serve_requests();

  HostBoard board_;
  StalledRepairs stalled_repairs_{file_, board_};
  const std::string badge_;
  const ForkCheck fork_check_;
  std::unique_ptr<HostFence> host_fence_;
  std::atomic<bool> only_machine_of_host_ = false;
  // While this process has a seat, a thread carries out what other hosts ask of this one. Its name is
  // the badge.
  std::once_flag fencer_started_;
  std::atomic<std::uint32_t> stopping_{0};
  std::unique_ptr<Activity> fencer_;
};

}  // namespace fablock::detail
