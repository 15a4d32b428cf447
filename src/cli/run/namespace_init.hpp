// The first process of the PID namespace that `run --pid-namespace` makes. It dies with the keeper, and the
// kernel then kills every other process in there. The command is its child, since a first process ignores
// most signals. It exits once the command and all its orphans have.
#pragma once

#include <sys/types.h>

#include <optional>

#include "cli/run/socket_pair.hpp"

namespace fablock::cli {

// The keeper makes one before it forks that process, and each then uses its own copy.
class NamespaceInit {
 public:
  NamespaceInit();
  static std::uint64_t clone_flags();

  // For the first process. It returns only in the command's, and closes `commands_own` in this one.
  void fork_command(detail::Descriptor& commands_own);

  // For the keeper. Gives the command's number, as the keeper sees it.
  pid_t await_command(pid_t init);
  pid_t id() const { return id_; }
  // What its processes have as ProcessId::kernel. No other namespace gets that name while this object lives.
  std::optional<std::uint64_t> kernel() const;
  // As a shell would give it. The keeper is sent SIGCHLD when there is one.
  std::optional<int> status_of_command() const;

 private:
  void furnish() const;

  const uid_t user_ = geteuid();
  const gid_t group_ = getegid();
  SocketPair ends_;
  pid_t id_ = 0;
  detail::Descriptor space_;
};

}  // namespace fablock::cli
