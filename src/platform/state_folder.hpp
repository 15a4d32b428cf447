#pragma once

#include <filesystem>

namespace fablock::detail {

// $XDG_STATE_HOME/fablock, or ~/.local/state/fablock. Empty if neither variable is set.
std::filesystem::path state_folder();

}  // namespace fablock::detail
