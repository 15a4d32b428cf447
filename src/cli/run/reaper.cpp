#include "cli/run/reaper.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <sysexits.h>

#include "cli/run/alias.hpp"
#include "cli/run/own_seat.hpp"
#include "cli/run/process_tree.hpp"
#include "cli/run/socket_pair.hpp"
#include "platform/run_names.hpp"

namespace fablock::cli {
namespace {

// What the reaper must still know once it has restarted under its own name.
struct Charge {
  Job job;
  JobOwner owner;
  detail::CgroupId cgroup;
  pid_t keeper = 0;
  int socket = -1;  // The keeper waits for a message on it.

  void for_each_field(const auto& visit) {
    OpenOptions& options = job.region.options;
    std::apply([&](auto&... field) { (visit(field), ...); },
               std::tie(job.region.path, options.secret_file, options.host, options.fence_command, job.domain,
                        owner.process.kernel, owner.process.number, owner.token, cgroup.group, cgroup.top,
                        keeper, socket));
  }
};

// A killed keeper stays uncollected until its job has ended. Peers of this host wait for that.
int reap(const Charge& charge) {
  send(charge.socket, "", 1, MSG_NOSIGNAL);
  close(charge.socket);
  siginfo_t end{};
  while (waitid(P_PID, charge.keeper, &end, WEXITED | WSTOPPED | WNOWAIT) == 0 && end.si_code == CLD_STOPPED)
    kill(charge.keeper, SIGCONT);  // A stopped keeper would lose the lock under a running command.
  if (end.si_pid == 0) detail::fail_errno("cannot wait for the keeper");
  if (end.si_code != CLD_EXITED) {
    return end_adopted_job(charge.job, charge.owner, detail::Cgroup::find(charge.cgroup).group,
                           "the process that held it was killed");
  }
  waitpid(charge.keeper, nullptr, 0);
  return end.si_status;
}

}  // namespace

int run_reaper(const Job& job, const Front& front) {
  adopt_orphans();
  SocketPair ends;
  const pid_t keeper = fork();
  if (keeper < 0) detail::fail_errno("fork");
  if (keeper == 0) {
    ends.near = detail::Descriptor();
    return run_keeper(job, front, ends.far);
  }
  setsid();                          // Out of reach of what is sent to the front's process group.
  prctl(PR_SET_PDEATHSIG, SIGCONT);  // A front that has died cannot continue a stopped reaper.
  Charge charge{job, front.owner, front.cgroup.id(), keeper, dup(ends.near.get())};
  if (charge.socket < 0) detail::fail_errno("dup");
  std::vector<std::string> arguments;
  charge.for_each_field([&](const auto& field) { arguments.push_back(detail::text(field)); });
  restart_as(detail::kReaperName, job.words, arguments);
  return reap(charge);
}

std::optional<int> act_if_reaper(std::span<char* const> arguments) {
  const std::optional<std::vector<std::string>> given = restarted_as(detail::kReaperName, arguments);
  if (!given) return std::nullopt;
  Charge charge;
  std::size_t next = 0;
  charge.for_each_field([&]<class Field>(Field& field) {
    if constexpr (std::is_integral_v<Field>) {
      field = static_cast<Field>(std::stoull(given->at(next++)));
    } else {
      field = given->at(next++);
    }
  });
  return reap(charge);
}

int end_adopted_job(const Job& job, const JobOwner& owner, const detail::Cgroup& cgroup,
                    std::string_view why) {
  ProcessTree(cgroup).kill();
  give_up_seat(job, owner, detail::Cause::exited);
  report_loss(job, why);
  return EX_TEMPFAIL;
}

}  // namespace fablock::cli
