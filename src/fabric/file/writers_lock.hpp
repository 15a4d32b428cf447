// Tells whether anybody can be writing a region's file, in a way that no reader can feign. It is a lock on an
// empty file beside the region, which only those who may write the region can open. Each shares it before its
// first write, and a restore that is denied the UseLock takes it alone.
//
// Two names of one region have two such files, so a word of the region records which one is in use.
// Invariants:
//   1. Whoever may write holds the UseLock, and has changed the record since it took that.
//   2. Every such writer holds the lock that the record names, or else an exclusive lock on a byte of the
//      region. One that can have neither makes the record's name 0, and then only the UseLock can tell.
//   3. So the record takes another name only from one who sees that nobody else holds the UseLock, that the
//      record is another file's, as in a copy, or that it says that every writer has such a byte.
//   4. Whoever has the lock alone says so in the record, which keeps out those who cannot reach the lock.
//      It also counts a turn as it comes and as it goes, by which those who only look know to stop.
//
// Programs of earlier formats know nothing of this, so it proves nothing while one of them may be writing.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "fablock/error.hpp"
#include "fabric/file/mapping.hpp"
#include "fabric/file/use_lock.hpp"

namespace fablock::detail {

[[noreturn]] void fail_restored(const Medium& medium, Errc code);

class WritersLock {
 public:
  // Not for a device. All three must outlive it. It takes no lock yet.
  WritersLock(const Medium& medium, const Mapping& mapping, const UseLock& use);
  WritersLock(const WritersLock&) = delete;

  static std::string path_for(const std::string& file);
  // It is made if it is missing. Its first byte is the lock, and the next are for claimed_byte.hpp.
  // Those from kFirstByteOfRuns on are for path_lock.hpp.
  static constexpr std::int64_t kFirstByteOfRuns = std::int64_t{1} << 48;
  static Descriptor open_file(const Medium& medium);
  // For a new region: gives the writers of a deleted one of the same name the time to notice and leave. It
  // fails with Errc::busy if one of their commands could run beside the new region's.
  static void outwait_forerunner(const Medium& medium);
  // For a new region, as far as it can be done.
  static void make_file(const Medium& medium);

  // Before the first write. Fails with Errc::already_exists if somebody has it alone.
  void share();
  // True if nobody else can write, until release().
  bool try_alone();
  void release();

  // Whether somebody has had it alone since this was made, and before share().
  bool overtaken() const {
    return !held_.load(std::memory_order_relaxed) && words_.turns.load(std::memory_order_acquire) != turns_;
  }

  // The version of the earlier programs that a migration has yet to fence, or 0.
  std::uint32_t unfenced_version() const { return static_cast<std::uint32_t>(words_.unfenced_version); }
  void set_unfenced_version(std::uint32_t version) const;

 private:
  struct Record;
  struct Words {
    std::atomic<std::uint64_t> record;
    std::atomic<std::uint64_t> turns;
    std::atomic<std::uint64_t> unfenced_version;
  };

  static Words& words_in(const Mapping& mapping);
  // Gives the lock's name, or 0 if its file cannot be reached. Empty if another's lock is in the way.
  std::optional<std::uint32_t> take(int type);
  bool is_of_this_file(const Record& record) const;
  bool replace(const Record& seen, std::uint32_t name, bool alone);

  const Medium& medium_;
  const UseLock& use_;
  Words& words_;
  const std::uint64_t turns_;
  const std::uint32_t file_;
  std::mutex sharing_;
  std::optional<LockDescriptor> descriptor_;
  std::atomic<bool> held_ = false;
  bool alone_ = false;
};

}  // namespace fablock::detail
