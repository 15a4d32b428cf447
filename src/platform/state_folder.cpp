#include "platform/state_folder.hpp"

#include <cstdlib>

namespace fablock::detail {

namespace fs = std::filesystem;

fs::path state_folder() {
  if (const char* state = secure_getenv("XDG_STATE_HOME"); state != nullptr && *state != '\0')
    return fs::path(state) / "fablock";
  const char* home = secure_getenv("HOME");
  return home != nullptr && *home != '\0' ? fs::path(home) / ".local/state/fablock" : fs::path();
}

}  // namespace fablock::detail
