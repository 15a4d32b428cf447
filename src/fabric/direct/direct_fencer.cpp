#include "fabric/direct/direct_fencer.hpp"

#include "fabric/access.hpp"
#include "fabric/direct/direct_pool.hpp"
#include "fabric/direct/machine.hpp"
#include "fabric/direct/seated_fabric.hpp"
#include "fabric/job_line.hpp"
#include "fabric/lines.hpp"
#include "platform/fail.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::detail {

void DirectPool::start_fencer() {
  if (fork_check_.forked()) return;
  end_former_lives();
  std::call_once(fencer_started_, [this] {
    fencer_ = system_platform().start_thread(badge_, [this] {
      while (stopping_ == 0) {
        // What fails now is tried again in the next round.
        static_cast<void>(attempt([this] { serve_requests(); }));
        system_platform().wait(stopping_, 0, system_platform().now() + kFencerPeriod);
      }
    });
  });
}

// The host that asks cannot end what a `fablock run` has started here. False while the revocation must
// wait: for proof that the job has ended or, on an operator's word, only for what has been killed.
bool DirectPool::end_job_in(Seat seat, const Revocation& request, Time deadline) const {
  const Attacher occupant = board_.occupant(seat);
  const ProcessName& keeper = occupant.process;
  if (request.cause == Cause::left || vacated(seat, occupant, request.life) || taken_in_original(seat))
    return true;
  if (keeper.kernel != this_process().kernel) return true;
  DirectFabric unchecked(file_);  // A format has replaced the file by the time that it asks.
  const std::uint64_t table = read_word(unchecked, kTableIdAddress);
  const JobName job = JobName::of_keeper(table, {keeper.kernel, keeper.number}, keeper.started);
  const JobLine line(table, seat, occupant.life);
  const JobNews news = line.read(unchecked);
  const bool ordered = news.evicted || request.cause == Cause::by_operator ||
                       request.cause == Cause::reformatted || request.cause == Cause::restored;
  if (news.doubt && !ordered) return false;  // This host's watchers go on looking for proof.
  // Whoever may write this region can copy a seat and an order into it. A keeper of this one wears its badge.
  if (is_vouched_for(job) && !has_thread_named(job.keeper(), badge_)) return true;
  const JobFate fate = end_job(job, news.record, deadline);
  if (ordered || !news.record) return fate != JobFate::lingers;
  if (fate != JobFate::gone && !vacated(seat, board_.occupant(seat), request.life)) {
    line.post_doubt(unchecked, fate);
    unchecked.complete();
  }
  return fate == JobFate::gone;
}

Revocation DirectPool::escalated(Seat seat, const Revocation& request) {
  const Attacher occupant = board_.occupant(seat);
  const bool stuck = is_repair_life(request.life, occupant) &&
                     !SeatedFabric::is_here(file_, seat, occupant.life) &&
                     stalled_repairs_.needs_a_kill(seat, request.life);
  return stuck ? Revocation{occupant.life, request.by, Cause::silent} : request;
}

void DirectPool::serve_requests() {
  using Damage = HostBoard::Damage;
  using Stage = HostBoard::Stage;
  if (file_.mapping().lost()) return SeatedFabric::withdraw_from(file_);
  board_.beat_pulse();
  const auto [first, end] = board_.seats_of(board_.require_here());
  std::vector<Revocation> requested(end - first);
  std::vector<Revocation> completed(end - first);
  board_.read(Stage::requested, first, requested, Damage::is_skipped);
  board_.read(Stage::completed, first, completed, Damage::is_skipped);
  for (Seat seat = first; seat < end; ++seat) {
    const Revocation& asked = requested[seat - first];
    if (asked.life <= completed[seat - first].life) continue;
    if (board_.damage_here(Stage::completed, seat)) continue;  // That request may be long done.
    const Result<> served = attempt([&] {
      const Revocation request = escalated(seat, asked);
      if (end_job_in(seat, request, system_platform().now() + kFencerPeriod)) revoke(seat, request);
    });
    if (!served.is(Errc::corrupt)) served.value();
  }
}

}  // namespace fablock::detail
