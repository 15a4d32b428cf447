#include "cli/run/last_look.hpp"

#include "cli/run/folder_notebook.hpp"
#include "membership/last_look.hpp"
#include "platform/job.hpp"
#include "platform/proc.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

constexpr std::chrono::seconds kTimeToGo{1};  // For a job that has been killed.

// A job has exited only once all of it is known to have ended.
bool finish_if_exited(const PeerName& neighbour) {
  if (const std::optional<JobName> job = JobName::of_peer(neighbour))
    return has_exited(job->keeper()) && job->end(Time::clock::now() + kTimeToGo) == JobFate::gone;
  return has_exited(static_cast<pid_t>(neighbour.process.number));
}

}  // namespace

bool revoke_the_dead(Peer& peer) {
  const Result<bool> revoked = attempt([&] {
    const std::shared_ptr<Tenure> tenure = peer.tenure(peer.platform().now());
    const Member& member = *tenure->member;
    return take_last_look(member, every_seat(member.layout), FolderNotebook(member), finish_if_exited);
  });
  return revoked && *revoked;
}

}  // namespace fablock::cli
