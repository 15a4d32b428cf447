#include "cli/run/last_look.hpp"

#include "cli/run/folder_notebook.hpp"
#include "membership/last_look.hpp"
#include "platform/job.hpp"
#include "platform/proc.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

bool is_dead(const PeerName& neighbour) {
  const std::optional<JobName> job = JobName::of_peer(neighbour);
  return has_exited(job ? job->keeper() : static_cast<pid_t>(neighbour.process.number));
}

}  // namespace

bool revoke_the_dead(Peer& peer) {
  const Result<bool> revoked = attempt([&] {
    const std::shared_ptr<Tenure> tenure = peer.tenure(peer.platform().now());
    const Member& member = *tenure->member;
    return take_last_look(member, every_seat(member.layout), FolderNotebook(member), is_dead);
  });
  return revoked && *revoked;
}

}  // namespace fablock::cli
