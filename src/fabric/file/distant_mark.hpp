// The marks that are not on the file's disk. No call fails: a user may have no state folder, or may be unable
// to write it.
#pragma once

#include "fabric/file/mark.hpp"
#include "platform/disk_use.hpp"

namespace fablock::detail {

class DistantMark {
 public:
  // What a mark is named after, besides its key.
  enum class Of : std::uint8_t {
    // The path of the mark beside the file. The key is its Marks::place(). So the files of machines and
    // containers that share a home never share a mark, and a snapshot that takes a file's place meets that
    // file's.
    place,
    // That path too. A folder that is away looks deleted, so this mark is kept for good.
    path,
    // Nothing else, so it follows the file through a rename. Its twin has the file's access, and everybody
    // who may write the file hears it.
    file,
  };

  // In that state folder, which is empty if the user has none. `beside` is the path of the file's own mark.
  DistantMark(const std::filesystem::path& folder, std::string beside, std::uint64_t key, Of subject);
  // Its twin in the machine's memory, where no store waits for a disk or fails with one.
  DistantMark in_memory(const FileAccess& region) const;
  // The twins that other users may keep of a file's mark.
  std::vector<DistantMark> in_others_memory(const FileAccess& region) const;
  // A twin of a file's mark that outlasts a restart, and those that any user may keep.
  DistantMark lasting(const FileAccess& region) const;
  std::vector<DistantMark> all_lasting(const FileAccess& region) const;

  // Empty if there is nowhere to keep it.
  const std::string& path() const { return path_; }

  // Nothing if it is missing, or was left by a user who may not write the region.
  Descriptor open() const;
  // Empty in those cases, and if it is damaged.
  std::optional<Mark> read() const;
  // Gives the file, or nothing if it could not be written. Making one deletes those of regions that have
  // gone.
  Descriptor write(const Mark& mark) const;

 private:
  bool is_shared() const { return access_.mode() != 0; }
  DistantMark shared_in(const std::filesystem::path& folder, const FileAccess& region) const;
  void make_room() const;

  std::string beside_;
  Of subject_;
  std::string name_;
  std::string path_;
  FileAccess access_;  // Of no file, if the mark is private.
};

struct FoundMark {
  Mark mark;
  std::string path;
  std::optional<std::uint32_t> stripe;  // If it is a server's.
};

// The pool's marks in `folders` and in the state folder, whichever copy they are about. `region` is the
// access to the copy that asks.
std::vector<FoundMark> find_marks_of_pool(std::uint64_t pool_id, const FileAccess& region,
                                          std::vector<std::filesystem::path> folders);

// For this user. It is unknown for one who may not write the file, and so keeps no marks.
SecondMark second_mark_of(const Medium& medium);

}  // namespace fablock::detail
