// `fablock run` is several processes, so that the lock's holder can outlast any one blow and end the command
// before anybody else is granted the lock:
//
//   front    the process that the user started. It passes signals on, and exits with the keeper's status.
//   reaper   its child, in a session of its own. It mostly waits, and a kill of every `fablock` misses it.
//   keeper   the reaper's child, in another session. It is the peer: it holds the lock and watches the job.
//   command  the keeper's child, in the front's process group, so that the terminal treats it as usual.
//
// Each of the first three adopts orphans, so no work can leave the job while one of them lives. The exception
// is a front that has children already, as after `helper & exec fablock run`. It could not tell their orphans
// from the job's, and so adopts none.
//
// If the front is killed or stopped, the keeper ends the command and only then gives up the lock. If the
// keeper or the reaper is killed, its parent ends the command and only then revokes the keeper's life. If all
// are stopped, the keeper continues itself. If all are killed, a peer on this host ends the command, and
// revokes the keeper only with proof: see platform/job_proof.hpp. `fablock revoke` asks the keeper: see
// fabric/job_line.hpp.
#pragma once

#include <csignal>
#include <span>

#include "cli/command.hpp"
#include "fabric/fabric.hpp"
#include "platform/cgroup.hpp"

namespace fablock::cli {

struct Job {
  RegionArguments region;
  std::string domain;
  std::span<char* const> words;
  std::uint64_t size = 0;
  Patience patience;
  int conflict_status = 1;
  bool verbose = false;
  bool shared = false;
  // Later owners need not recover again; that saving is the command's own, and was not measured. It is off
  // because a command's success does not show that it recovered. Turn it on for one that does. See
  // journal/switches.md.
  bool mark_clean = false;
  // The kernel kills the whole job with its keeper, so no peer need do it and nothing can escape. It is off
  // because the command then sees other process numbers, cannot signal other programs or join a `direct`
  // region, and unless it is root's cannot use sudo. Turn it on for any command that needs none of those. See
  // journal/outliving-the-keeper.md.
  bool pid_namespace = false;
  // An ordinary user's command may gain privileges, as through sudo. It is off because the keeper cannot
  // freeze such work, so the lock of a dead machine must wait for an operator. Turn it on for a command that
  // needs a setuid or setgid program. See journal/proving-that-a-job-ended.md.
  bool allow_sudo = false;

  detail::Duration lease() const { return region.options.lease; }
};

// What the front tells the keeper, through a pipe whose end says that the front has gone.
struct Notice {
  int signal = 0;
  bool to_group = false;  // It went to the front's whole process group.
};

inline bool is_job_control_stop(int signal) {
  return signal == SIGTSTP || signal == SIGTTIN || signal == SIGTTOU;
}

// What tells this job's seat from the others.
struct JobOwner {
  detail::ProcessId process;  // The front. The seat shows it, since its number is the one that users know.
  std::uint32_t token = 0;    // See JobRecord.
};

// What the keeper knows of the front.
struct Front {
  JobOwner owner;
  pid_t group;
  detail::Descriptor notices;
  sigset_t original_mask;
  detail::Cgroup home;    // Where `run` started.
  detail::Cgroup cgroup;  // The job's own, if one could be made.
};

// Each gives its process's exit status.
int run_front(const Job& job);
// The reaper sends one message on that socket, once it is ready.
int run_keeper(const Job& job, const Front& front, const detail::Descriptor& reaper);

void report_loss(const Job& job, std::string_view why);

}  // namespace fablock::cli
