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
std::string lasting_prefix(std::string_view purpose) { return text("/var/tmp/fablock-", purpose, '-'); }

fs::path own_folder(const std::string& prefix) {
  const fs::path folder = text(prefix, geteuid());
  // mkdir() locks all of the folder above, even if this one exists.
  if (access(folder.c_str(), F_OK) != 0) mkdir(folder.c_str(), S_IRWXU);
  struct stat found {};
  const bool own = lstat(folder.c_str(), &found) == 0 && S_ISDIR(found.st_mode) && found.st_uid == geteuid();
  return own ? folder : fs::path();
}

std::vector<fs::path> all_folders(const std::string& prefix) {
  std::vector<fs::path> folders = files_in(fs::path(prefix).parent_path());
  std::erase_if(folders, [&](const fs::path& next) { return !next.native().starts_with(prefix); });
  return folders;
}

}  // namespace

fs::path state_folder() {
  if (const char* state = secure_getenv("XDG_STATE_HOME"); state != nullptr && *state != '\0')
    return fs::path(state) / "fablock";
  const char* home = secure_getenv("HOME");
  return home != nullptr && *home != '\0' ? fs::path(home) / ".local/state/fablock" : fs::path();
}

fs::path memory_folder(std::string_view purpose) { return own_folder(memory_prefix(purpose)); }

std::vector<fs::path> others_memory_folders(std::string_view purpose) {
  const std::string prefix = memory_prefix(purpose);
  std::vector<fs::path> folders = all_folders(prefix);
  std::erase(folders, fs::path(text(prefix, geteuid())));
  return folders;
}

fs::path lasting_folder(std::string_view purpose) { return own_folder(lasting_prefix(purpose)); }

std::vector<fs::path> all_lasting_folders(std::string_view purpose) {
  return all_folders(lasting_prefix(purpose));
}

}  // namespace fablock::detail
