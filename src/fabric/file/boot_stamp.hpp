// Peers do not sync their writes to a file that they map, so what a disk holds after a restart may be old, or
// a mix of old and new pages. Before a file is first written, it is stamped with its own identity and the
// kernel's boot, and with the mounting of its disk, which ends the kernel's cache too.
//
// A copy has another identity, and a snapshot another volume. It is taken as it is only if nobody had joined
// the original, which may since have granted further epochs. A device, which hosts share, has no stamp.
//
// The stamp also has the file's side of the rule in latest.hpp.
#pragma once

#include "fablock/error.hpp"
#include "fabric/file/mark.hpp"

namespace fablock::detail {

// True if the stamp is another file's. Then nobody has joined through this one.
bool is_copy(const Medium& medium);
// True if it is this very file's, but was made on another volume.
bool is_snapshot(const Medium& medium);
// True for a copy of a file that a peer had joined.
bool may_be_backup(const Medium& medium);
// The same, and no flipped bit of the stamp explains it.
bool is_surely_a_copy(const Medium& medium);
[[noreturn]] void fail_copied(const Medium& medium, std::string_view other_remedy = "");
[[noreturn]] void fail_unsaved(const Medium& medium, Errc code = Errc::bad_region);
// True for a file that a backup made, until its first restore.
bool is_backup(const Medium& medium);
// Whether a restore of the file was cut short.
bool is_half_restored(const Medium& medium);
// Fails with Errc::bad_region if so.
void refuse_half_restored(const Medium& medium);

// Fails with Errc::bad_region if it is a backup, a restore of it was cut short, its disk has refused a write,
// or this very file was written under another boot or mounting and not `closed`, as closing.hpp has it. Ask
// that first. Nothing can vouch for such a file.
void require_every_write(const Medium& medium, bool closed);
// Stamps the file, unless that has been done. Call it before joining.
void stamp_once(const Medium& medium);
// The same for a closed file, which may have been stamped under another boot or mounting.
void stamp_if_remounted(const Medium& medium);
std::uint64_t stamped_boot(const Medium& medium);
// As Pool::start_name(). It changes with the boot, the mounting, and each stamp_new_start().
std::uint64_t stamped_start(const Medium& medium);
void stamp_new_start(const Medium& medium);
// The Medium::identity() of the file that was first joined, or last restored. 0 if there is none.
std::uint64_t stamped_identity(const Medium& medium);
// Whether a peer has joined this file, or the one that it was copied from.
bool was_joined(const Medium& medium);

// Declares that the file's contents are sound.
void stamp_this_boot(const Medium& medium);
// Has a new file refused until it is restored.
void stamp_as_backup(const Medium& medium);
// Has the file refused under every boot, until it is stamped again.
void stamp_no_boot(const Medium& medium, bool has_all_writes);
// For a file that is half restored. Its restore has synced those writes, so this holds under any boot.
bool had_all_writes(const Medium& medium);

// Whether the disk has refused a write since the file was last restored.
bool has_unsaved_pages(const Medium& medium);
void stamp_unsaved_pages(const Medium& medium, bool unsaved);

// None of these syncs.
// The Medium::warnings() up to which some peer would have heard of a failed write-back.
std::uint64_t stamped_warnings(const Medium& medium);
void stamp_warnings(const Medium& medium, std::uint64_t warnings);
std::uint64_t restore_number(const Medium& medium);
void stamp_restore_number(const Medium& medium, std::uint64_t number);
// As Claim::marked_at.
std::uint64_t mark_place(const Medium& medium);
void stamp_mark_place(const Medium& medium, std::uint64_t place);
// Zeros if the file has never been restored, or they are damaged.
RestoredTo restored_to(const Medium& medium);
void stamp_restored_to(const Medium& medium, const RestoredTo& floors);
// The id of its table, which its backups share. It is 0 in a file of format 2 until that is migrated by path,
// served or restored.
std::uint64_t stamped_table_id(const Medium& medium);
void stamp_table_id(const Medium& medium, std::uint64_t id);
// Whether a lone server has served this very file on this volume since the machine started. That stays so if
// the disk goes back, but a snapshot that is mounted beside it or in its place has another volume.
bool was_served_here(const Medium& medium);
void stamp_served_here(const Medium& medium);
// What a backup was taken through, until its first restore.
enum class BackupSource : std::uint64_t { path, mirrors, lone_servers };
BackupSource backup_source(const Medium& medium);
void stamp_backup_source(const Medium& medium, BackupSource source);
// Names the list that the last restore with losses made of them. 0 if there has been none.
std::uint64_t stamped_losses_name(const Medium& medium);
void stamp_losses_name(const Medium& medium, std::uint64_t name);
// Whether a client has written to any stripe that is served from this file.
bool has_taken_writes(const Medium& medium);
// Where a server writes a word that is not 0 to say so.
std::uint64_t taken_writes_offset();

}  // namespace fablock::detail
