// Listing a folder. libstdc++'s directory_iterator aborts the program if it runs out of memory.
#pragma once

#include <filesystem>
#include <vector>

namespace fablock::detail {

// Whatever kind they are of. It gives those that it could read, and leaves errno at 0 if that was all.
std::vector<std::filesystem::path> files_in(const std::filesystem::path& folder);

// The folders on the way to a file, the outermost first.
std::vector<std::filesystem::path> folders_above(const std::filesystem::path& file);

}  // namespace fablock::detail
