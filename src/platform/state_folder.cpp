#include "platform/state_folder.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

#include "platform/fail.hpp"

namespace fablock::detail {

namespace fs = std::filesystem;

fs::path state_folder() {
  if (const char* state = secure_getenv("XDG_STATE_HOME"); state != nullptr && *state != '\0')
    return fs::path(state) / "fablock";
  const char* home = secure_getenv("HOME");
  return home != nullptr && *home != '\0' ? fs::path(home) / ".local/state/fablock" : fs::path();
}

fs::path memory_folder(std::string_view purpose) {
  const fs::path folder = text("/dev/shm/fablock-", purpose, '-', geteuid());
  mkdir(folder.c_str(), S_IRWXU);
  struct stat found {};
  const bool own = lstat(folder.c_str(), &found) == 0 && S_ISDIR(found.st_mode) && found.st_uid == geteuid();
  return own ? folder : fs::path();
}

}  // namespace fablock::detail
