#include "fabric/file/boot_stamp.hpp"

#include <bit>

#include "fabric/fabric.hpp"
#include "platform/hash.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

// The words after the label. The first five are written in this order and read in the reverse, so no lock is
// needed.
enum Word : std::uint8_t {
  kBoot,
  kFile,
  kSyncedFile,  // The same once it is on disk. A stamper may die before then.
  kJoined,      // Not 0 once a peer has joined this file, or the one that it was copied from.
  kVolume,      // Written first. It is 0 in a stamp of format 1.

  // These are 0 in a stamp of format 2.
  kRestore,
  kMarkPlace,
  kUnsavedPages,
  kEpochFloor,
  kPositionFloor,
  kFloorsSum,
  kTakenWrites,
  kTableId,
  kMounting,  // It is written before kBoot.
  kWarnings,
  kBackupSource,

  // These are 0 in a stamp of format 3.
  kStart,
  kLossesName,
  kMountCount,  // Not every program of format 4 keeps it up.

  // This is 0 in a stamp of format 4.
  kWholeFile,  // As kFile, if the file had every write when its last restore began.

  // This is 0 in a stamp of format 5.
  kServedAt,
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

// Above the count is a hash of the stamp that it belongs to. 0 if there is no count.
constexpr unsigned kMountCountBits = 16;
std::uint64_t mount_count_word(const Medium& medium, std::uint64_t boot) {
  const std::optional<std::uint16_t> count = medium.mount_count();
  const std::array words{boot, get(medium, kMounting), get(medium, kRestore)};
  return count ? hash(std::span(words)) << kMountCountBits | *count : 0;
}

bool was_mounted_again(const Medium& medium) {
  const std::uint64_t then = get(medium, kMounting), now = medium.mounting();
  if (then != 0 && now != 0) return then != now;
  const std::uint64_t change = get(medium, kMountCount) ^ mount_count_word(medium, get(medium, kBoot));
  return change != 0 && change >> kMountCountBits == 0 && medium.mount_count();
}

void stamp(const Medium& medium, std::uint64_t boot) {
  if (medium.is_device()) return;
  const std::uint64_t file = medium.identity();
  put(medium, kVolume, medium.volume());
  put(medium, kMounting, medium.mounting());
  put(medium, kMountCount, mount_count_word(medium, boot));
  put(medium, kBoot, boot);
  put(medium, kFile, file);
  put(medium, kJoined, 1);
  medium.sync();
  put(medium, kSyncedFile, file);
}

// Some containers make up a boot id of their own, and they can still share a file in memory.
std::uint64_t boot_for(const Medium& medium) { return medium.in_memory() ? 1 : this_boot(); }

std::uint64_t site_of(const Medium& medium) {
  const std::array words{medium.identity(), medium.volume(), this_boot()};
  return hash(std::span(words)) | 1;
}

}  // namespace

bool is_copy(const Medium& medium) {
  if (medium.is_device()) return false;
  if (get(medium, kFile) != medium.identity()) return true;
  // Under another boot the volumes cannot be compared, and the file is refused for that.
  const std::uint64_t volume = get(medium, kVolume);
  return volume != 0 && volume != medium.volume() && get(medium, kBoot) == boot_for(medium);
}

bool is_snapshot(const Medium& medium) { return is_copy(medium) && get(medium, kFile) == medium.identity(); }

// kJoined is read first: whoever sets it has stamped this file before.
bool may_be_backup(const Medium& medium) {
  return !medium.is_device() && get(medium, kJoined) != 0 && is_copy(medium);
}

bool is_surely_a_copy(const Medium& medium) {
  return may_be_backup(medium) && std::popcount(get(medium, kFile) ^ medium.identity()) > 1;
}

void fail_copied(const Medium& medium, std::string_view other_remedy) {
  fail(Errc::bad_region, medium.path(), " is a copy of a region that was in use, and may lack later writes",
       ": run `fablock restore` on the copy", other_remedy);
}

void fail_unsaved(const Medium& medium, Errc code) {
  fail(code, medium.path(), " may have lost writes that its disk refused: run `fablock restore` on it");
}

// Only a backup says that it was joined, and names no file that was.
bool is_backup(const Medium& medium) { return get(medium, kJoined) != 0 && get(medium, kFile) == 0; }

bool is_half_restored(const Medium& medium) {
  return get(medium, kFile) != 0 && get(medium, kBoot) == kNoBoot;
}

void refuse_half_restored(const Medium& medium) {
  if (is_half_restored(medium))
    fail(Errc::bad_region, medium.path(), " is half restored: run `fablock restore` on it");
}

void require_every_write(const Medium& medium, bool closed) {
  if (medium.is_device()) return;
  const auto refuse = [&](std::string_view why) {
    fail(Errc::bad_region, medium.path(), why, ": run `fablock restore` on it");
  };
  if (has_unsaved_pages(medium)) fail_unsaved(medium);
  if (is_backup(medium)) refuse(" is a copy that a backup made, and lacks later writes");
  const bool original = !is_copy(medium);
  const std::uint64_t boot = get(medium, kBoot);
  refuse_half_restored(medium);
  // A snapshot of a closed file is closed too, and under another boot only its volume shows it.
  if (!original || (closed && get(medium, kVolume) == medium.volume())) return;
  if (boot != boot_for(medium)) refuse(" was in use before the machine restarted, and may have lost writes");
  if (was_mounted_again(medium))
    refuse(" was in use before its disk was mounted again, and may have lost writes");
}

void stamp_if_remounted(const Medium& medium) {
  const std::uint64_t boot = boot_for(medium);
  if (get(medium, kBoot) != boot || get(medium, kMounting) != medium.mounting() ||
      get(medium, kMountCount) != mount_count_word(medium, boot))
    stamp_this_boot(medium);
}

std::uint64_t stamped_boot(const Medium& medium) { return get(medium, kBoot); }

std::uint64_t stamped_start(const Medium& medium) {
  if (medium.is_device() || medium.in_memory()) return 0;
  const std::array words{get(medium, kBoot), get(medium, kMounting), get(medium, kStart)};
  return hash(std::span(words)) | 1;
}

void stamp_new_start(const Medium& medium) { put(medium, kStart, system_platform().random()); }

std::uint64_t stamped_identity(const Medium& medium) { return get(medium, kFile); }

bool was_joined(const Medium& medium) { return get(medium, kJoined) != 0; }

void stamp_once(const Medium& medium) {
  const bool whole = get(medium, kJoined) != 0 && get(medium, kVolume) != 0;
  // A peer with no /sys may have been the first.
  const bool lacks_mounting = get(medium, kMounting) == 0 && medium.mounting() != 0;
  if (!whole || lacks_mounting || get(medium, kSyncedFile) != medium.identity()) stamp_this_boot(medium);
}

void stamp_this_boot(const Medium& medium) { stamp(medium, boot_for(medium)); }

void stamp_as_backup(const Medium& medium) { put(medium, kJoined, 1); }

BackupSource backup_source(const Medium& medium) { return BackupSource{get(medium, kBackupSource)}; }

void stamp_backup_source(const Medium& medium, BackupSource source) {
  put(medium, kBackupSource, static_cast<std::uint64_t>(source));
}

void stamp_no_boot(const Medium& medium, bool has_all_writes) {
  put(medium, kWholeFile, has_all_writes ? medium.identity() : 0);
  stamp(medium, kNoBoot);
}

bool had_all_writes(const Medium& medium) {
  return get(medium, kWholeFile) == medium.identity() && !has_unsaved_pages(medium);
}

bool has_unsaved_pages(const Medium& medium) { return get(medium, kUnsavedPages) != 0; }

void stamp_unsaved_pages(const Medium& medium, bool unsaved) { put(medium, kUnsavedPages, unsaved ? 1 : 0); }

std::uint64_t stamped_warnings(const Medium& medium) { return get(medium, kWarnings); }

void stamp_warnings(const Medium& medium, std::uint64_t warnings) { put(medium, kWarnings, warnings); }

std::uint64_t restore_number(const Medium& medium) { return get(medium, kRestore); }

void stamp_restore_number(const Medium& medium, std::uint64_t number) { put(medium, kRestore, number); }

std::uint64_t mark_place(const Medium& medium) { return get(medium, kMarkPlace); }

void stamp_mark_place(const Medium& medium, std::uint64_t place) { put(medium, kMarkPlace, place); }

RestoredTo restored_to(const Medium& medium) {
  const RestoredTo floors{get(medium, kEpochFloor), get(medium, kPositionFloor)};
  return get(medium, kFloorsSum) == hash(std::span(&floors, 1)) ? floors : RestoredTo{};
}

void stamp_restored_to(const Medium& medium, const RestoredTo& floors) {
  const std::array words{floors.epoch, floors.position, hash(std::span(&floors, 1))};
  if (pwrite(medium.descriptor(), words.data(), sizeof words, offset_of(kEpochFloor)) < 0)
    fail_errno(medium.path());
}

std::uint64_t stamped_table_id(const Medium& medium) { return get(medium, kTableId); }

void stamp_table_id(const Medium& medium, std::uint64_t id) { put(medium, kTableId, id); }

bool was_served_here(const Medium& medium) { return get(medium, kServedAt) == site_of(medium); }

void stamp_served_here(const Medium& medium) {
  if (!medium.is_device() && !was_served_here(medium)) put(medium, kServedAt, site_of(medium));
}

std::uint64_t stamped_losses_name(const Medium& medium) { return get(medium, kLossesName); }

void stamp_losses_name(const Medium& medium, std::uint64_t name) { put(medium, kLossesName, name); }

bool has_taken_writes(const Medium& medium) { return get(medium, kTakenWrites) != 0; }

std::uint64_t taken_writes_offset() { return offset_of(kTakenWrites); }

}  // namespace fablock::detail
