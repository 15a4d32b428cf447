// The marks that are not on the file's disk. No call fails: a user may have no state folder, or may be unable
// to write it.
#pragma once

#include "fabric/file/mark.hpp"
#include "platform/disk_use.hpp"

namespace fablock::detail {

// It is named after the path of the mark beside the file and a key, such as its Marks::place(). So the files
// of machines and containers that share a home never share a mark, and a snapshot that takes a file's place
// meets that file's.
class DistantMark {
 public:
  // A folder that is away looks deleted, so a mark that is about what may come back is kept for good.
  enum class Kept : std::uint8_t { with_its_region, for_good };

  // In that state folder, which is empty if the user has none.
  DistantMark(const std::filesystem::path& folder, std::string beside, std::uint64_t key,
              Kept kept = Kept::with_its_region);
  // Its twin in the machine's memory, where no store waits for a disk or fails with one.
  DistantMark in_memory() const;

  // Empty if there is nowhere to keep it.
  const std::string& path() const { return path_; }

  // Empty if it is missing or damaged.
  std::optional<Mark> read() const;
  // Gives the file, or nothing if it could not be written. Making one deletes those of regions that have
  // gone.
  Descriptor write(const Mark& mark) const;

 private:
  void create() const;

  std::string beside_;
  std::string path_;
  Kept kept_;
};

// For this user. It is unknown for one who may not write the file, and so keeps no marks.
SecondMark second_mark_of(const Medium& medium);

}  // namespace fablock::detail
