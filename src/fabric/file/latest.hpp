// Which copy of a region is the latest. One rule says so for a file that is opened by path, for a lone server
// and for a mirror:
//
//   A file has a rank: its restore number, and then a count of its use. Marks outside the file remember the
//   highest rank that has been in use under its name, of whichever pool. The file is the latest if no mark
//   outranks it, it has been through all that the marks have counted, and the mark that it says it has is
//   there to be read.
//
// Counts cannot order two copies that have both been used since they parted. So a file's use is divided into
// stints, of which no two copies share one after they part, and a mark names that of the last write.
//
// Invariants:
//   1. The file's rank is raised first and a mark's second, and they are read in the reverse order. So a file
//      that is outranked is an older copy, and has not lost a race.
//   2. Nothing is confirmed before the mark beside the file has a rank that every earlier copy is below.
//   3. Whatever starts afresh takes a restore number above the file's and every mark's: a format, a restore
//      and a mirror's refill. The date only makes it likely to be above those of other folders too. Nothing
//      else may take one, since it outranks every earlier file without raising an epoch.
//   4. A file that is known to lack writes is condemned: its marks get a count that no file reaches.
//
// The mark beside the file is required. The others do not go back with the file's disk. They can only accuse,
// so where they cannot be kept, work goes on without them:
//   - the second marks, in the user's state folder. One goes by the file's place, and so meets a snapshot
//   that
//     is mounted there. The other goes by the file itself, and so follows it to another name;
//   - their twins in memory, which outlast a state folder that is on the file's disk, and in which peers
//   count
//     their writes without waiting for a disk. The file's twin speaks to the machine's other users too;
//   - the file's lasting twin, in /var/tmp, which speaks to them after a restart. A file that only root may
//     write has none, and it counts single writes only if the file's group or others may write;
//   - the path's, in the state folder too, which outlasts the file and its folder, and is never cleared
//     away. It has a table's restore number and floors, and a server's count.
//
// What counts as use is in visits.hpp, and for a server it is each block of its log. Whether the file is the
// one that was in use at all, and not a copy of it, is for boot_stamp.hpp and the server's ledger.
#pragma once

#include <vector>

#include "fablock/error.hpp"
#include "fabric/file/distant_mark.hpp"

namespace fablock::detail {

// A server begins one at each start. By path there is only one, since a copy needs a restore.
struct Stint {
  static constexpr std::size_t kRemembered = 200;
  // After so many starts with no write, the marks name the present stint in the place of the last write's.
  static constexpr std::size_t kRenewedAfter = kRemembered / 2;

  std::uint64_t name = 0;   // Not 0.
  std::uint64_t first = 0;  // The count as it began.
};

// What a file says of itself.
struct Claim {
  CopyRank rank{};
  std::uint64_t marked_at = 0;      // The Marks::place() where it last made its mark, or 0.
  std::uint64_t entry = 0;          // A server's last, which is what its marks counted in format 2.
  std::span<const Stint> stints{};  // Its latest, oldest first.
  RestoredTo floors{};              // Of its last restore, if it knows.

  // Whether the file has the mark's last write, which may be too long ago to tell.
  enum class Has : std::uint8_t { yes, no, forgotten };
  Has has_last_write(const Mark& mark) const;
};

// Why a file is not taken for the latest.
struct Doubt {
  enum class Kind : std::uint8_t { outranked, parted, repeating, condemned, damaged, unmarked };

  Kind kind;
  std::string mark;

  // If not, the mark is only missing or unreadable.
  bool shows_later_state() const { return kind != Kind::damaged && kind != Kind::unmarked; }
};

// What the marks said at one moment.
struct Testimony {
  CopyRank highest{};
  std::string highest_mark{};
  std::uint64_t entry = 0;  // As in Claim.
  RestoredTo floors{};
  std::string floors_mark{};
  std::vector<std::pair<Mark, std::string>> of_this_pool{};  // Each with its path.

  // Of the mark beside the file.
  std::string path{};
  std::uint64_t place = 0;
  std::optional<Mark> beside{};
  bool damaged = false;

  std::vector<std::pair<Mark, DistantMark>> counting{};  // Those that may have counts of writes too.
  bool has_twin_of_place =
      false;  // If not, this user's memory has been emptied since the file was used here.

  std::optional<Doubt> doubt(const Claim& file) const;
};

// The marks, open for a count that grows all the time.
struct OpenMarks {
  Descriptor beside{};
  std::vector<std::pair<DistantMark, Descriptor>> distant{};  // With no file, if it could not be written.

  // It is not synced. False, with errno set, if the one beside the file cannot be written.
  bool put(const Mark& mark) const;
  void add(const DistantMark& where, const Mark& mark) { distant.emplace_back(where, where.write(mark)); }
  // Tries again to make those that have no file.
  void make_missing(const Mark& mark);
  // These two are for what Marks::write() gave. The first needs Reach::all, and the second a file on a disk.
  SecondMark second_mark() const;
  const Descriptor& twin_of_file() const { return distant.back().second; }
};

class Marks {
 public:
  // The near ones need no disk but the file's. A peer that has joined needs all but other users' lasting
  // twins, which only a listing of /var/tmp finds.
  enum class Reach : std::uint8_t { near, joined, all };
  enum class Sync : std::uint8_t { no, yes };

  // Those of peers, or of one stripe's server: counts that grow apart need marks of their own. The medium
  // must outlive it, and may not be a device.
  Marks(const Medium& medium, std::uint64_t pool_id, std::optional<std::uint32_t> stripe = {},
        std::optional<std::uint32_t> mirror = {});

  // The path of the one beside a file.
  static std::string path_for(const std::string& file, std::optional<std::uint32_t> stripe = {});
  const std::string& path() const { return path_; }
  // Stands for this very file under this name in this folder, wherever the folder is. Never 0. Ask once the
  // mark is there: on overlayfs a folder is another after its first change.
  std::uint64_t place() const;

  // Sees to it that the mark beside the file can be written later. One that this user may not use is
  // replaced. Where only its owner may do that, the file's marks get other names from then on.
  void make_room() const;
  // These fail, and say how to get the right, if this user may not use the mark beside the file.
  void require_writable() const;
  Testimony read(Reach reach = Reach::all) const;
  // The one beside the file gets the file's access.
  OpenMarks write(const Mark& mark, Sync sync, Reach reach = Reach::all) const;
  // Those on other disks alone, as far as they can be written.
  OpenMarks write_distant(const Mark& mark) const;
  // Those of them that go by the file itself. One that cannot be opened is empty.
  std::array<Descriptor, 2> open_of_file() const;
  // The path's alone. A format gives the file that it has replaced its own rank here.
  void mark_path(const Mark& mark) const;

 private:
  [[noreturn]] void fail_unusable(const Error& why) const;
  // Empty if the table's id is not known.
  std::optional<DistantMark> of_path(std::string_view user) const;
  std::optional<DistantMark> own_of_path() const;
  std::vector<DistantMark> of_path_to_hear() const;
  bool is_shared() const;
  bool has_lasting_twin() const;
  DistantMark of_place() const { return {state_folder_, path_, place_, DistantMark::Of::place}; }
  DistantMark of_file() const { return {state_folder_, path_, file_, DistantMark::Of::file}; }

  const Medium& medium_;
  const std::uint64_t pool_id_;
  const bool of_server_;
  const std::optional<std::uint32_t> mirror_;
  const std::string path_;
  const std::uint64_t place_;
  const std::uint64_t file_;
  const std::filesystem::path
      state_folder_;  // Read once: a later getenv(3) could race with the program's setenv(3).
};

// A restore number that is above `highest`: nanoseconds since 1970, unless the clock is behind.
std::uint64_t next_restore_number(std::uint64_t highest);
// The highest that any mark of the file's name has, those of servers too.
RestoredTo highest_marked_floors(const Medium& medium, std::uint32_t stripes);
std::uint64_t highest_marked_restore(const Medium& medium, std::uint32_t stripes);
// A restore number that is above that, and above the file's own.
std::uint64_t fresh_restore_number(const Medium& medium);
// For a copy that is about to be restored: if nothing has been used where it is, has the mark say so.
void stage_marks(const Medium& medium);

}  // namespace fablock::detail
