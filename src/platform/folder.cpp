#include "platform/folder.hpp"

#include <dirent.h>

#include <cerrno>
#include <memory>

namespace fablock::detail {

std::vector<std::filesystem::path> files_in(const std::filesystem::path& folder) {
  const auto close = [](DIR* open) {
    const int error = errno;
    closedir(open);
    errno = error;
  };
  std::vector<std::filesystem::path> files;
  const std::unique_ptr<DIR, decltype(close)> listing(opendir(folder.c_str()));
  while (listing) {
    errno = 0;
    const dirent* const entry = readdir(listing.get());
    if (entry == nullptr) break;
    if (const std::string_view name = entry->d_name; name != "." && name != "..")
      files.push_back(folder / name);
  }
  return files;
}

std::vector<std::filesystem::path> folders_above(const std::filesystem::path& file) {
  std::vector<std::filesystem::path> folders;
  for (const std::filesystem::path& part : file.parent_path())
    folders.push_back(folders.empty() ? part : folders.back() / part);
  return folders;
}

}  // namespace fablock::detail
