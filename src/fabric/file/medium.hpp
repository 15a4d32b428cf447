// What a pool is kept in: a regular file or a DAX device.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

#include "platform/descriptor.hpp"

namespace fablock::detail {

struct DaxGeometry {
  std::uint64_t size = 0;
  std::uint64_t alignment = 0;
};

// From a device's folder in sysfs, since a mapping that is too long succeeds and faults later.
DaxGeometry read_dax_geometry(const std::filesystem::path& folder);

// A file that took the number of a closed standard stream would be overwritten by whatever the program
// prints. This fills those numbers for good, with descriptors that fail as closed ones do and that exec(2)
// closes.
void reserve_standard_streams();

class Medium {
 public:
  // Opens `path` for reading and writing, with any further flags of open(2). Refuses other kinds of file.
  explicit Medium(std::string path, int flags = 0);

  const std::string& path() const { return path_; }
  int descriptor() const { return descriptor_.get(); }
  bool is_device() const { return dax_.size != 0; }
  bool in_memory() const;
  struct stat status() const;
  // A rename or a new mount leaves it as it is. A copy has another.
  std::uint64_t identity() const;
  std::uint64_t size() const;
  // A mapping's length must be a multiple of this.
  std::uint64_t alignment() const { return dax_.alignment; }

  // The first offset from there on that is not in a hole. Past the file's end if there is none.
  std::uint64_t next_data(std::uint64_t offset) const;

  // The first bytes, which are zero past the end of a short file.
  void read_start(std::span<std::byte> into) const;
  void write_start(std::span<const std::byte> bytes) const;

 private:
  std::string path_;
  Descriptor descriptor_;
  DaxGeometry dax_{.size = 0, .alignment = 1};
};

// A lock on one byte of a medium, among the processes of this kernel. No such lock decides who owns a domain.
class ByteLock {
 public:
  enum class Mode : std::uint8_t { shared, exclusive, exclusive_if_free };

  // Waits for it, except in the last mode. The medium must outlive the lock.
  ByteLock(const Medium& medium, std::int64_t byte, Mode mode);
  ByteLock(const ByteLock&) = delete;
  ~ByteLock();

  explicit operator bool() const { return held_; }

 private:
  int descriptor_;
  std::int64_t byte_;
  bool held_ = false;
};

// Whether someone else has locked any byte from `first` on.
bool locked_from(const Medium& medium, std::int64_t first);

}  // namespace fablock::detail
