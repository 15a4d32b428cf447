#include "run/machine.hpp"

#include <mntent.h>

#include <filesystem>
#include <fstream>

namespace fablock::bench {
namespace {

constexpr double kShareOfTheRoom = 0.4;

std::uint64_t number_listed(const char* path, std::string_view title) {
  std::ifstream file(path);
  std::uint64_t number = 0;
  for (std::string word; file >> word;) {
    if (word == title) file >> number;
  }
  return number;
}

// The kernel lists memory in KiB.
std::uint64_t bytes_listed(const char* path, std::string_view title) {
  return number_listed(path, title) * 1024;
}

}  // namespace

Duration own_processor_time() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::uint64_t own_private_bytes() { return bytes_listed("/proc/self/status", "RssAnon:"); }

std::uint64_t own_bytes_written_to_disks() { return number_listed("/proc/self/io", "write_bytes:"); }

// A later mount hides an earlier one.
std::string file_system_of(const std::string& folder) {
  std::error_code missing;
  const std::string path = std::filesystem::canonical(folder, missing).string() + "/";
  const std::unique_ptr<FILE, int (*)(FILE*)> mounts(setmntent("/proc/self/mounts", "re"), endmntent);
  std::string type;
  if (missing || !mounts) return type;
  while (const mntent* mount = getmntent(mounts.get())) {
    if (path.starts_with((std::filesystem::path(mount->mnt_dir) / "").string())) type = mount->mnt_type;
  }
  return type;
}

bool is_in_memory(const std::string& folder) {
  const std::string type = file_system_of(folder);
  return type == "tmpfs" || type == "ramfs";
}

// On a disk too the rows pass through memory.
double spare_bytes_in(const std::string& folder) {
  std::error_code missing;
  const auto free = static_cast<double>(std::filesystem::space(folder, missing).available);
  return kShareOfTheRoom * std::min<double>(free, bytes_listed("/proc/meminfo", "MemAvailable:"));
}

}  // namespace fablock::bench
