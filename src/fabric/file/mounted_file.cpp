#include "fabric/file/mounted_file.hpp"

#include <fcntl.h>

#include <fstream>
#include <limits>

#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kLookPeriod{250};

// The path of what is mounted, within its own file system. Empty if the list does not say.
std::string source_of(std::uint64_t mount) {
  std::ifstream list("/proc/self/mountinfo");
  std::string parent, device, source;
  for (std::uint64_t id = 0; list >> id >> parent >> device >> source;) {
    if (id == mount) return source;
    list.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return {};
}

}  // namespace

std::unique_ptr<MountedFile> MountedFile::of(int descriptor) {
  struct statx found {};
  if (statx(descriptor, "", AT_EMPTY_PATH, STATX_MNT_ID, &found) != 0 ||
      (found.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0)
    return nullptr;
  std::string source = source_of(found.stx_mnt_id);
  return source.empty() ? nullptr : std::make_unique<MountedFile>(found.stx_mnt_id, std::move(source));
}

bool MountedFile::stays(const struct stat& now) const {
  const Duration changed_at = std::chrono::seconds(now.st_ctim.tv_sec) + Duration(now.st_ctim.tv_nsec);
  const Time time = system_platform().now();
  if (changed_at == changed_at_.load() && time < next_look_.load()) return true;
  const std::string source = source_of(mount_);
  if (!source.empty() && source != source_) return false;
  changed_at_ = changed_at;
  next_look_ = time + kLookPeriod;
  return true;
}

}  // namespace fablock::detail
