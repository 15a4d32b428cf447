#pragma once

#include <filesystem>
#include <vector>

namespace fablock::detail {

// $XDG_STATE_HOME/fablock, or ~/.local/state/fablock. Empty if neither variable is set.
std::filesystem::path state_folder();

// /dev/shm/fablock-PURPOSE-UID, for what must outlast a process and wait for no disk. It is made if need be.
// Empty if that fails, or another user has taken the name.
std::filesystem::path memory_folder(std::string_view purpose);
// Those of the machine's other users. Anybody can have made one of such a name.
std::vector<std::filesystem::path> others_memory_folders(std::string_view purpose);

// As memory_folder(), but in /var/tmp, for what other users must find after a restart.
std::filesystem::path lasting_folder(std::string_view purpose);
// Every user's, with the same warning. It makes none.
std::vector<std::filesystem::path> all_lasting_folders(std::string_view purpose);

}  // namespace fablock::detail
