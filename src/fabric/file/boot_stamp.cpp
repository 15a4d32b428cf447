#include "fabric/file/boot_stamp.hpp"

#include "fabric/fabric.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

// The words after the label. They are written in this order and read in the reverse, so no lock is needed.
enum Word : std::uint8_t {
  kBoot,
  kFile,
  kSyncedFile,  // The same once it is on disk. A stamper may die before then.
  kJoined,      // Not 0 once a peer has joined this file, or the one that it was copied from.
  kVolume,      // Written first. It is 0 in a stamp of format 1.
};

constexpr std::uint64_t kNoBoot = 0;

off_t offset_of(Word word) { return static_cast<off_t>(kLineBytes + word * sizeof(std::uint64_t)); }

std::uint64_t get(const Medium& medium, Word word) {
  std::uint64_t value = 0;
  if (pread(medium.descriptor(), &value, sizeof value, offset_of(word)) < 0) fail_errno(medium.path());
  return value;
}

void put(const Medium& medium, Word word, std::uint64_t value) {
  if (pwrite(medium.descriptor(), &value, sizeof value, offset_of(word)) < 0) fail_errno(medium.path());
}

void stamp(const Medium& medium, std::uint64_t boot) {
  if (medium.is_device()) return;
  const std::uint64_t file = medium.identity();
  put(medium, kVolume, medium.volume());
  put(medium, kBoot, boot);
  put(medium, kFile, file);
  put(medium, kJoined, 1);
  medium.sync();
  put(medium, kSyncedFile, file);
}

// Some containers make up a boot id of their own, and they can still share a file in memory.
std::uint64_t boot_for(const Medium& medium) { return medium.in_memory() ? 1 : this_boot(); }

}  // namespace

bool is_copy(const Medium& medium) {
  if (medium.is_device()) return false;
  if (get(medium, kFile) != medium.identity()) return true;
  // Under another boot the volumes cannot be compared, and the file is refused for that.
  const std::uint64_t volume = get(medium, kVolume);
  return volume != 0 && volume != medium.volume() && get(medium, kBoot) == boot_for(medium);
}

// kJoined is read first: whoever sets it has stamped this file before.
bool may_be_backup(const Medium& medium) {
  return !medium.is_device() && get(medium, kJoined) != 0 && is_copy(medium);
}

void fail_copied(const Medium& medium, std::string_view other_remedy) {
  fail(Errc::bad_region, medium.path(), " is a copy of a region that was in use, and may lack later writes",
       ": run `fablock restore` on the copy", other_remedy);
}

void require_this_boot(const Medium& medium) {
  if (medium.is_device() || is_copy(medium)) return;
  const std::uint64_t boot = get(medium, kBoot);
  if (boot == boot_for(medium)) return;
  fail(Errc::bad_region, medium.path(),
       boot == kNoBoot ? " is half restored"
                       : " was in use before the machine restarted, and may have lost writes",
       ": run `fablock restore` on it");
}

void stamp_once(const Medium& medium) {
  const bool whole = get(medium, kJoined) != 0 && get(medium, kVolume) != 0;
  if (!whole || get(medium, kSyncedFile) != medium.identity()) stamp_this_boot(medium);
}

void stamp_this_boot(const Medium& medium) { stamp(medium, boot_for(medium)); }

void stamp_as_backup(const Medium& medium) { put(medium, kJoined, 1); }

void stamp_no_boot(const Medium& medium) { stamp(medium, kNoBoot); }

}  // namespace fablock::detail
