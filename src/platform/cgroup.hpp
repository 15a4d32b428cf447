// A control group of version 2, wherever that hierarchy is mounted.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "platform/descriptor.hpp"

namespace fablock::detail {

// Names a group to the other processes of this boot. Linux gives no id twice.
struct CgroupId {
  std::uint64_t group = 0;  // Zero for none.
  std::uint64_t top = 0;    // The highest group that its namer could see.

  bool operator==(const CgroupId&) const = default;
};

// It may be empty, and then its methods do nothing.
class Cgroup {
 public:
  struct Search;

  Cgroup() = default;
  static Cgroup of_this_process();
  static Cgroup of_process(pid_t process);
  static Search find(CgroupId id);

  explicit operator bool() const { return bool(folder_); }
  int descriptor() const { return folder_.get(); }
  CgroupId id() const;

  // A new group inside this one. It is empty if this user may not make one.
  Cgroup make_child() const;
  // Removes the empty groups that make_child() has left here, in processes that have all gone.
  void remove_abandoned_children() const;
  // With the groups inside it. One that still has a process stays.
  void remove() const;

  // Only the group's owner can label it.
  void set_label(std::uint64_t label) const;
  bool has_label(std::uint64_t label) const;
  bool is_within_label(std::uint64_t label) const;

  // Whether that process is in it, or in a group inside it. Empty if /proc does not show that, or the group
  // is from find().
  std::optional<bool> includes(pid_t process) const;
  // True only on the kernel's word that no process is in it, or in a group inside it.
  bool has_ended() const;
  bool is_frozen() const;
  // These reach the processes of every user. Each is false if the kernel refuses.
  bool kill() const { return write("cgroup.kill", '1'); }
  bool freeze(bool frozen) const { return write("cgroup.freeze", frozen ? '1' : '0'); }

 private:
  Cgroup(std::string path, std::uint64_t top, std::string name = {});
  bool write(const char* file, char value) const;

  std::string path_;
  std::string name_;  // As /proc shows it, with a slash at its end.
  std::uint64_t top_ = 0;
  Descriptor folder_;
};

struct Cgroup::Search {
  Cgroup group;
  bool removed = false;  // It is not where this process would have seen it. Only an empty group can go.
};

}  // namespace fablock::detail
