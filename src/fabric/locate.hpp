// From a region's name to its back end.
#pragma once

#include <functional>

#include "fabric/file/boot_stamp.hpp"
#include "fabric/file/file_pool.hpp"
#include "platform/disk_use.hpp"

namespace fablock::detail {

// Opens a path, with the back end that the pool's label records, or tcp://HOST:PORT[,HOST:PORT...].
// A missing, cut-short, foreign or newer pool is refused by name.
// To read, a file needs only that permission, and its pool may then only be observed.
std::shared_ptr<Pool> open_pool(const std::string& region, const OpenOptions& options,
                                Intent intent = Intent::write);
// The same, but it waits for word servers until `reach_by`.
std::shared_ptr<Pool> open_pool(const std::string& region, const OpenOptions& options, Time reach_by);

// Tells two pools of one region from those of a region and its copy.
bool is_same_memory(const Pool& one, const Pool& other);

// One for a file, one for each stripe's present server, and none for a device.
std::vector<DiskUse> disk_use(Pool& pool);

// For a process that is about to end with the pool in use. If that is a file whose lives can be fenced with
// no kill, it runs `fence`, and closes the file if that gives true.
void close_file_early(Pool& pool, const std::function<bool()>& fence);

// Each stripe's answer from whatever keeps the restores' notes beside its server's file. None without
// servers.
std::vector<std::vector<std::byte>> ask_note_keepers(Pool& pool, std::span<const std::byte> request);

// Makes a pool, whose memory may hold anything, and has `fill` write its table. Nobody can open it before
// `fill` has returned. Without `overwrite` it fails with Errc::already_exists rather than destroy anything.
// `look` comes before anything is changed. For a file or a device it is run again if another format or a
// restore has come between. Servers can be read by `fill` itself. `revoked` gets the file or device that is
// replaced, unless it is a copy, once its peers have been revoked.
void create_pool(
    const std::string& region, const PoolSpec& spec, bool overwrite, const std::function<void(Pool&)>& fill,
    const std::vector<std::string>& hosts = {}, const std::function<void()>& look = [] {},
    const std::function<void(Pool&)>& revoked = [](Pool&) {});

// The same for a file like `source`, which is refused until it has been restored. It takes its name, which
// must be free, only once it is whole and on disk.
void create_backup_file(const std::string& path, const Pool& source, const std::function<void(Pool&)>& fill);
// The same for a file of any shape.
void create_backup_file(const std::string& path, const PoolSpec& spec, const std::vector<std::string>& hosts,
                        BackupSource source, const std::function<void(Pool&)>& fill);
// Those to which a `direct` pool was told to give its seats.
std::vector<std::string> named_hosts(const Pool& pool);

// Runs the tests of a file or a device that a join runs, and fails as that would. It writes nothing.
void require_joinable(Pool& pool);
// True for a file that create_backup_file() made, until its restore.
bool is_unrestored_backup(const Pool& pool);

// Fails with Errc::bad_region if the pool is a copy of a file that was in use. The processes that its seats
// name are the original's.
void refuse_copy(const Pool& pool);

// False for a copy, and for a file that was in use when its machine restarted.
bool has_every_write(const Pool& pool);

// Whether a format would destroy a table, even one that cannot be read. It fails for a file that is being
// served.
bool has_had_a_table(const std::string& region);

// Whether a format of this file or device was cut short. It waits for one that is under way.
bool is_half_formatted(const std::string& region);

// What the file at a path and its marks know of restores. Whatever cannot be read is left out,
// and so is what may not be believed beside the region of `asker`.
struct RestoresAt {
  RestoredTo floors;    // The highest of that file and of all that have been used there.
  bool staged = false;  // As in Mark.
  BackupSource source = BackupSource::path;
  bool served = false;  // A server has left its mark there.
  bool used = false;    // A mark shows that a region has been formatted, joined or served there.
};
RestoresAt restores_at(const std::string& path, const FileAccess& asker);
// Has the file carry its table's id and its floors wherever it is moved.
void note_restore_in(const std::string& path, std::uint64_t table_id, const RestoredTo& floors);
// The same for a format or a migration. It does nothing unless the pool is a file.
void note_table_in(Pool& pool, std::uint64_t table_id, const RestoredTo& floors = {});
// Has the mark beside a file say that a copy was restored there, unless there is a mark.
void note_staged_at(const std::string& path);
// Says that no program of an earlier format can write the pool any more.
void note_migrated(Pool& pool);

// False once a word server has taken the file over.
bool opens_by_path(const std::string& path);

// Ends every life of a file that opens by path, which no other writer may have open, and has `rewrite` mend
// its table. If that is interrupted, the file is refused until it has been done again. `look` comes before
// anything is changed, and may fail.
void restore_file(
    const std::string& path, const OpenOptions& options, const std::function<void(Pool&)>& rewrite,
    const std::function<void(Pool&)>& look = [](Pool&) {});

// Opens such a file as restore_file() does, and keeps every other writer out, but changes nothing.
std::shared_ptr<Pool> open_file_alone(const std::string& path, const OpenOptions& options);

// What a file's stamp and marks say of its writes. Ask in restore_file()'s `look`.
struct WritesKept {
  bool all = false;  // It is the original, and has each write that landed in it.
  // A mark that remembers later state. None counts against a backup, which is restored in order to go back,
  // or against a file whose restore has begun.
  std::optional<std::string> accusing_mark{};
};
// The original of a copy is looked for in `folders` too.
WritesKept writes_kept_by(Pool& pool, const std::vector<std::string>& folders);

// Whether a server cannot take a file of an earlier format over, because a lock on it may be a peer's.
bool may_have_old_peers(const std::string& path);

// Keeps everybody out of a file that opens by path, while a word server makes it its own. It fails, having
// lost nothing, if the file is open, or may lack writes. `moved` says that a copy has the latest state.
//
// Where a reader feigns the lock by which a peer shows itself, and the writers' lock cannot tell, it goes by
// what only a writer can change: a peer notes its life and then looks at the file's length, and the server
// makes the file longer and then sees that every noted life is revoked.
class Takeover {
 public:
  Takeover(const Medium& medium, const Label& label, bool moved);

  // Ask once the file is longer. It fails if a peer has joined meanwhile.
  std::vector<Revocation> last_revocations() const;
  std::vector<Revocation> last_office_revocations(std::uint32_t stripe) const;
  // Returns once those who only look at the file would find it gone, and so cannot miss the server's writes.
  void outwait_lookers() const;
  // It is higher in a later copy, and 0 only if the file has been neither joined nor restored.
  std::uint64_t visits() const;
  // Copies that have the same one, and as many visits, have the same writes. 0 if nothing can show that.
  std::uint64_t history_name() const;

 private:
  void require_no_peer() const;

  std::unique_ptr<FilePool> pool_;
  std::optional<Error> not_alone_;
  Format1LockedOut old_programs_;
};

}  // namespace fablock::detail
