// The command's process. It is forked before the region is opened and waits to be started. So it inherits
// nothing of the region, and a signal ends the wait for the lock exactly if it would have ended the command.
#pragma once

#include <csignal>
#include <cstdint>
#include <optional>
#include <span>

#include "cli/run/job.hpp"
#include "cli/run/namespace_init.hpp"
#include "platform/descriptor.hpp"
#include "platform/job.hpp"
#include "platform/platform.hpp"

namespace fablock::cli {

class Child {
 public:
  // What the command is told of its lock.
  struct Start {
    detail::JobLock lock;
    std::uint64_t epoch;  // That of a shared job's lock names its keeper.
    std::uint64_t dirty;
    detail::JobName job;
  };

  Child(const Job& job, const Front& front);

  pid_t id() const { return id_; }
  // The first process of its PID namespace. That is 1 unless it has a namespace of its own.
  pid_t init() const { return init_ ? init_->id() : 1; }
  // The name of that namespace, if it has one of its own.
  std::optional<std::uint64_t> own_kernel() const { return init_ ? init_->kernel() : std::nullopt; }
  // Whether it is in the cgroup that the front made.
  bool has_cgroup() const { return has_cgroup_; }
  bool is_in_group(pid_t group) const { return getpgid(id_) == group; }
  void start(const Start& start) const;
  void signal(int signal) const;
  // Collects every child of this process that has exited.
  void reap();
  // Its exit status, once reap() has seen it.
  std::optional<int> status() const { return status_; }
  // Whether it was started and exited because the program could not be executed.
  bool failed_to_execute() const;

 private:
  pid_t fork_into(const detail::Cgroup& cgroup, std::uint64_t namespaces);

  pid_t id_ = 0;
  bool has_cgroup_ = false;
  std::optional<NamespaceInit> init_;
  detail::Descriptor socket_;
  std::optional<int> status_;
};

}  // namespace fablock::cli
