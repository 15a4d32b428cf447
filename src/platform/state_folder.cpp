#include "platform/state_folder.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

#include "platform/fail.hpp"
#include "platform/folder.hpp"

namespace fablock::detail {
namespace {

namespace fs = std::filesystem;

std::string memory_prefix(std::string_view purpose) { return text("/dev/shm/fablock-", purpose, '-'); }

}  // namespace

fs::path state_folder() {
  if (const char* state = secure_getenv("XDG_STATE_HOME"); state != nullptr && *state != '\0')
    return fs::path(state) / "fablock";
  const char* home = secure_getenv("HOME");
  return home != nullptr && *home != '\0' ? fs::path(home) / ".local/state/fablock" : fs::path();
}

fs::path memory_folder(std::string_view purpose) {
  const fs::path folder = text(memory_prefix(purpose), geteuid());
  // mkdir() locks all of /dev/shm, even if the folder exists.
  if (access(folder.c_str(), F_OK) != 0) mkdir(folder.c_str(), S_IRWXU);
  struct stat found {};
  const bool own = lstat(folder.c_str(), &found) == 0 && S_ISDIR(found.st_mode) && found.st_uid == geteuid();
  return own ? folder : fs::path();
}

std::vector<fs::path> others_memory_folders(std::string_view purpose) {
  const std::string prefix = memory_prefix(purpose), own = text(prefix, geteuid());
  std::vector<fs::path> folders;
  for (const fs::path& next : files_in(fs::path(prefix).parent_path())) {
    if (next.native().starts_with(prefix) && next != own) folders.push_back(next);
  }
  return folders;
}

}  // namespace fablock::detail
