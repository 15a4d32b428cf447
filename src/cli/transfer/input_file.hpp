// The file of an import, which is read several times.
#pragma once

#include <sys/stat.h>

#include <span>
#include <string>

#include "platform/descriptor.hpp"

namespace fablock::cli {

class InputFile {
 public:
  // "-" is standard input. What is no plain file is first copied to one that has no name.
  explicit InputFile(const std::string& path);

  // For messages.
  const std::string& name() const { return name_; }
  // Empty if it has been copied.
  const std::string& full_path() const { return full_path_; }
  int descriptor() const { return file_.get(); }
  std::uint64_t size() const { return status_.st_size; }

  // Gives how many bytes there were, which is fewer only at the end.
  std::size_t read(std::uint64_t offset, std::span<char> into) const;
  bool has_at(std::uint64_t offset, std::string_view bytes) const;
  // Of all its bytes, as 32 digits.
  std::string checksum() const;
  void require_unchanged() const;

 private:
  void copy_to_a_plain_file();

  std::string name_, full_path_;
  detail::Descriptor file_;
  struct stat status_ {};
};

// A new file in that folder, which has no name and so goes with its descriptor.
detail::Descriptor make_nameless_file(const std::string& folder);
// Gives how many bytes there were, which is fewer only at the end. `what` names the descriptor.
std::size_t read_from(int descriptor, std::span<char> into, std::string_view what);

}  // namespace fablock::cli
