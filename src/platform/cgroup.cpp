#include "platform/cgroup.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "platform/fail.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kRootId = 1;
constexpr std::string_view kChildPrefix = "fablock-job-";
constexpr auto kLabel = "user.fablock.job";

struct Folder {
  std::string path;
  std::uint64_t id = 0;
};

// Empty if it cannot be listed. A group that has gone has no children.
std::optional<std::vector<Folder>> children_of(const std::string& path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opendir(path.c_str()), closedir);
  std::vector<Folder> children;
  if (!listing) return errno == ENOENT ? std::optional(children) : std::nullopt;
  struct statfs system {};
  if (fstatfs(dirfd(listing.get()), &system) != 0 || system.f_type != CGROUP2_SUPER_MAGIC)
    return std::nullopt;
  for (errno = 0; const dirent* entry = readdir(listing.get()); errno = 0) {
    const std::string_view name = entry->d_name;
    if (entry->d_type == DT_DIR && name != "." && name != "..")
      children.push_back({path + '/' + entry->d_name, entry->d_ino});
  }
  return errno == 0 || errno == ENOENT ? std::optional(children) : std::nullopt;
}

struct Place {
  Folder top;
  std::string own;  // The path of the process's group.
  std::string name;
};

// It ends with a slash. It is empty if the process does not show.
std::string name_of_group(const std::string& process) {
  const std::string groups = '\n' + file_contents("/proc/" + process + "/cgroup");
  const std::size_t line = groups.find("\n0::/");
  if (line == std::string::npos) return {};
  const std::string name = groups.substr(line + 4, groups.find('\n', line + 1) - line - 4);
  return name == "/" ? name : name + '/';
}

// A mount may show only a part of the hierarchy. Both files name groups from the cgroup namespace's root.
std::optional<Place> place_of(const std::string& process) {
  const std::string own = name_of_group(process);
  if (own.empty() || own.starts_with("/../")) return std::nullopt;
  std::istringstream mounts(file_contents("/proc/self/mountinfo"));
  for (std::string mount; std::getline(mounts, mount);) {
    if (mount.find(" - cgroup2 ") == std::string::npos) continue;
    std::string skipped, root, path;
    std::istringstream(mount) >> skipped >> skipped >> skipped >> root >> path;
    if (root == "/") root.clear();
    struct stat top {};
    struct statfs system {};
    if (own.starts_with(root + '/') && stat(path.c_str(), &top) == 0 && statfs(path.c_str(), &system) == 0 &&
        system.f_type == CGROUP2_SUPER_MAGIC) {
      std::string below = own.substr(root.size());
      while (below.ends_with('/')) below.pop_back();
      return Place{{path, top.st_ino}, path + below, own};
    }
  }
  return std::nullopt;
}

void remove_tree(const std::string& path) {
  if (rmdir(path.c_str()) == 0 || errno != EBUSY) return;
  for (const Folder& child : children_of(path).value_or(std::vector<Folder>())) remove_tree(child.path);
  rmdir(path.c_str());
}

}  // namespace

Cgroup::Cgroup(std::string path, std::uint64_t top, std::string name)
    : path_(std::move(path)),
      name_(std::move(name)),
      top_(top),
      folder_(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {}

Cgroup Cgroup::of_this_process() {
  const std::optional<Place> place = place_of("self");
  return place ? Cgroup(place->own, place->top.id, place->name) : Cgroup();
}

Cgroup Cgroup::of_process(pid_t process) {
  const std::optional<Place> place = place_of(std::to_string(process));
  return place ? Cgroup(place->own, place->top.id, place->name) : Cgroup();
}

Cgroup::Search Cgroup::find(CgroupId id) {
  const std::optional<Place> place = id.group != 0 ? place_of("self") : std::nullopt;
  if (!place) return {};
  bool in_sight = place->top.id == kRootId;
  bool whole = true;
  for (std::deque<Folder> waiting{place->top}; !waiting.empty(); waiting.pop_front()) {
    const Folder& folder = waiting.front();
    if (folder.id == id.group) {
      Cgroup group(folder.path, place->top.id);
      return {group.id().group == id.group ? std::move(group) : Cgroup()};
    }
    in_sight |= folder.id == id.top;
    const std::optional<std::vector<Folder>> children = children_of(folder.path);
    whole &= children.has_value();
    if (children) std::ranges::copy(*children, std::back_inserter(waiting));
  }
  return {Cgroup(), in_sight && whole};
}

CgroupId Cgroup::id() const {
  struct stat status {};
  return fstat(folder_.get(), &status) == 0 ? CgroupId{status.st_ino, top_} : CgroupId{};
}

// Its maker keeps it locked. Another process may take it for abandoned just before that.
Cgroup Cgroup::make_child() const {
  constexpr int kMostTries = 8;
  constexpr mode_t kAnyoneMayLook = 0755;
  for (int tries = 0; folder_ && tries < kMostTries; ++tries) {
    const std::string leaf = text(kChildPrefix, std::hex, system_platform().random());
    const std::string path = text(path_, '/', leaf);
    if (mkdir(path.c_str(), kAnyoneMayLook) != 0) break;
    Cgroup child(path, top_, text(name_, leaf, '/'));
    if (flock(child.descriptor(), LOCK_EX | LOCK_NB) == 0 && chmod(path.c_str(), kAnyoneMayLook) == 0)
      return child;
    rmdir(path.c_str());
  }
  return {};
}

void Cgroup::remove_abandoned_children() const {
  if (!folder_) return;
  for (const Folder& folder : children_of(path_).value_or(std::vector<Folder>())) {
    if (!folder.path.substr(path_.size() + 1).starts_with(kChildPrefix)) continue;
    const Cgroup child(folder.path, top_);
    if (flock(child.descriptor(), LOCK_EX | LOCK_NB) == 0) child.remove();
  }
}

void Cgroup::remove() const {
  if (has_ended()) remove_tree(path_);
}

void Cgroup::set_label(std::uint64_t label) const {
  fsetxattr(folder_.get(), kLabel, &label, sizeof label, 0);
}

bool Cgroup::has_label(std::uint64_t label) const {
  std::uint64_t found = 0;
  return fgetxattr(folder_.get(), kLabel, &found, sizeof found) == sizeof found && found == label;
}

bool Cgroup::is_within_label(std::uint64_t label) const {
  if (!folder_ || has_label(label)) return bool(folder_);
  const std::size_t slash = path_.rfind('/');
  return id().group != top_ && Cgroup(path_.substr(0, slash), top_).is_within_label(label);
}

std::optional<bool> Cgroup::includes(pid_t process) const {
  const std::string name = name_.empty() ? "" : name_of_group(std::to_string(process));
  return name.empty() ? std::nullopt : std::optional(name.starts_with(name_));
}

// The root has no such file, and nor has a group that has been removed.
bool Cgroup::has_ended() const {
  if (!folder_ || id().group == kRootId) return false;
  const Descriptor events(openat(folder_.get(), "cgroup.events", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> said{};
  if (!events || read(events.get(), said.data(), said.size() - 1) < 0)
    return errno == ENOENT || errno == ENODEV;
  return std::string_view(said.data()).find("populated 0\n") != std::string_view::npos;
}

bool Cgroup::is_frozen() const {
  return folder_ && file_contents(path_ + "/cgroup.events").find("frozen 1\n") != std::string::npos;
}

bool Cgroup::write(const char* file, char value) const {
  const Descriptor control(openat(folder_.get(), file, O_WRONLY | O_CLOEXEC));
  return control && ::write(control.get(), &value, 1) == 1;
}

}  // namespace fablock::detail
