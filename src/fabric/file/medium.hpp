// What a pool is kept in: a regular file or a DAX device.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "platform/file_access.hpp"
#include "platform/platform.hpp"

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

enum class Intent : std::uint8_t { read, write };

class MountedFile;

class Medium {
 public:
  // Opens `path` for reading and writing, with any further flags of open(2). Refuses other kinds of file.
  explicit Medium(std::string path, int flags = 0) : Medium(std::move(path), Intent::write, flags) {}
  Medium(std::string path, Intent intent, int flags = 0);

  const std::string& path() const { return path_; }
  const std::string& absolute_path() const { return absolute_path_; }
  int descriptor() const { return descriptor_.get(); }
  bool is_device() const { return dax_.size != 0; }
  Intent intent() const { return intent_; }
  bool in_memory() const;
  // On a disk that no other kernel uses at the same time.
  bool on_local_disk() const;
  bool on_an_overlay() const;
  struct stat status() const;
  FileAccess access() const { return FileAccess(descriptor()); }
  // A rename or a new mount leaves it as it is. A copy has another.
  std::uint64_t identity() const;
  // If not, a later file may get the identity of one that was deleted.
  bool has_birth_time() const;
  // Tells the file from its snapshots, which have its identity. Never 0. It may change at a restart.
  std::uint64_t volume() const;
  // Another each time that the kernel reads its disk afresh, and the same in every container. 0 if unknown.
  std::uint64_t mounting() const;
  // How often its file system has been mounted, which needs no sysfs. A check of the disk resets it.
  std::optional<std::uint16_t> mount_count() const;
  // Grows, within one mounting, with each write that its disk refuses, and with the rare other troubles that
  // the file system tells of. Each half is a count of its own. 0 if that cannot be told.
  std::uint64_t warnings() const;
  // Whether the path that was opened still leads to this file, as far as this process can see.
  bool still_named() const;
  // A descriptor with locks of its own.
  Descriptor reopen() const;
  void sync() const;
  std::uint64_t size() const;
  // A mapping's length must be a multiple of this.
  std::uint64_t alignment() const { return dax_.alignment; }

  // The first offset from there on that is not in a hole. Past the file's end if there is none. It may miss
  // what has been written since reveal_writes().
  std::uint64_t next_data(std::uint64_t offset) const;
  // The first offset from there on that is in a hole, or at the file's end.
  std::uint64_t next_hole(std::uint64_t offset) const;
  // Syncs, unless the file system is one that is known to tell of pages that are still in the kernel's cache.
  void reveal_writes() const;
  // Writes every stored page again as it reads now, and syncs. Nobody else may be writing the file.
  void rewrite_data() const;

  // The first bytes, which are zero past the end of a short file.
  void read_start(std::span<std::byte> into) const;
  void write_start(std::span<const std::byte> bytes) const;

 private:
  std::string path_;
  std::string absolute_path_;                   // The program may change its folder.
  std::pair<dev_t, ino_t> node_;                // What it led to when it was opened.
  std::pair<dev_t, ino_t> root_;                // The folder in which that path starts.
  std::uint64_t kernels_name_ = 0;              // Of the file, when it was opened.
  std::shared_ptr<const MountedFile> mounted_;  // Null unless it is mounted by itself.
  Intent intent_;
  Descriptor descriptor_;
  DaxGeometry dax_{.size = 0, .alignment = 1};
};

// As Medium::identity(), of any file or folder.
std::uint64_t identity_of(const std::string& path);
std::uint64_t identity_of(int descriptor);

// Whether it is known to be in memory, or on a disk that no other kernel uses.
bool is_of_this_machine_alone(const std::filesystem::path& folder);

// Puts the file's name on the disk.
void sync_folder_of(const std::string& path);

// Repeats `attempt` until it succeeds, the time is up or the thread is interrupted. The kernel's own waits
// for a lock have no end, and its holder may be stopped.
bool try_for(Duration patience, const std::function<bool()>& attempt);
// `type` is F_RDLCK or F_WRLCK.
bool try_lock_byte(int descriptor, std::int64_t byte, int type);
void unlock_byte(int descriptor, std::int64_t byte);

// The kernel may let go of a killed process's locks some time after it has reported the exit.
inline constexpr std::chrono::seconds kLocksLinger{2};
[[noreturn]] void fail_being_set_up(const Medium& medium);

// A lock on one byte of a medium, among the processes of this kernel. No such lock decides who owns a domain.
class ByteLock {
 public:
  enum class Mode : std::uint8_t { exclusive, shared };
  static constexpr std::chrono::seconds kPatience{10};

  // Waits for it, and fails with Errc::timeout after kPatience. The medium must outlive the lock.
  ByteLock(const Medium& medium, std::int64_t byte, Mode mode = Mode::exclusive);
  ByteLock(const ByteLock&) = delete;
  ~ByteLock();

 private:
  int descriptor_;
  std::int64_t byte_;
};

// Whether someone else has locked any of `count` bytes from `first` on. 0 counts to the end. Any reader can
// take a shared lock, so that proves nothing.
bool locked_from(const Medium& medium, std::int64_t first, std::int64_t count = 0,
                 ByteLock::Mode weakest = ByteLock::Mode::exclusive);
bool locked_from(int descriptor, std::int64_t first, std::int64_t count, ByteLock::Mode weakest);

}  // namespace fablock::detail
