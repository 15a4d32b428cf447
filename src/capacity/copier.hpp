// Copies a table's domains to the same addresses of another region. It takes no lock.
//
// Committed rows never change, so a column is copied a part at a time while its writers run, and a later
// copy adds only what is new. A copy is exact if the domain stood still while it was made.
//
// A column's head and tail only grow, so they show whether it did. Plain bytes can change and change back, so
// they have a Version, and a count of rewrites in the head's line. A transaction that is committed and not
// finished goes into the copy as a redo in force. A damaged domain goes into it whole and as it is, for the
// restore to mend or name.
#pragma once

#include <map>

#include "capacity/mended_entries.hpp"
#include "column/redo.hpp"

namespace fablock::detail {

class Copier {
 public:
  struct Lines {
    Record record;
    Line head{};
    Line deliveries{};
    Line dataset_heads{};
  };

  // The target has an empty table of the same layout, and zeros for data.
  Copier(Pool& pool, MendedEntries& source, const Layout& layout, Pool& target_pool, Fabric& target);

  // Makes ready for just these domains, and erases what was copied of any other.
  void track(std::span<const DomainEntry> entries);

  // These may run side by side, for different tracked domains.

  // `grant` is the caller's last. Plain bytes are not copied again if nobody else has had one since.
  // A holder saves most round trips by giving the record, if that has no phase.
  void copy(DomainIndex index, std::optional<Epoch> grant, const Record* as_of = nullptr);
  // The same, for a copy that writers may spoil.
  void copy_ahead(DomainIndex index, std::optional<Epoch> grant);
  // For a column whose record had no phase. False if it has since had more done to it than appends.
  bool copy_as_it_was(DomainIndex index, const Lines& then);
  Lines read_column_lines(const DomainEntry& entry, const Record& record);
  // At most so many bytes of rows up to that tail have yet to be copied.
  std::uint64_t bytes_behind(DomainIndex index, Position tail) const;
  // Of all rows and blocks so far.
  std::uint64_t bytes_copied() const { return bytes_copied_; }
  const Record& record(DomainIndex index) const { return progress_.at(index).lines.record; }
  std::uint64_t plain_bytes(DomainIndex index) const { return progress_.at(index).plain_bytes; }
  bool is_plain(DomainIndex index) const {
    return progress_.at(index).tail <= progress_.at(index).entry.origin;
  }
  enum class Change : std::uint8_t { none, appended, other };
  // What has happened to the domain since it was copied.
  Change change_since_copy(DomainIndex index);

  // These come last. The first gives false unless the catalogue, and its copy, have just the tracked domains,
  // where they were.
  bool copy_catalogue();
  void write_locks();

 private:
  // Every hold that writes changes the record's line, and no two transactions start the redo area alike.
  struct Version {
    Line record{};
    Line redo{};

    bool operator==(const Version&) const = default;
  };
  // What has been dropped is erased only while no writer waits.
  struct CopiedRing {
    Bounds bounds{};  // As if it had no gaps.
    bool has_dropped = false;
    std::vector<AddressRange> rest{};  // If so, where that may lie.
  };
  struct Progress {
    DomainEntry entry;
    Lines lines{};
    Position tail = 0;
    AddressRange annex{};
    CopiedRing rows{};
    CopiedRing blocks{};
    std::uint64_t plain_bytes = 0;
    std::optional<Epoch> plain_in{};  // The grant whose bytes those are.
    Version version{};                // Just before they were copied, if that was under no grant.
    std::optional<Redo> redo{};
    bool damaged = false;
    std::optional<Line> raw_record{};  // If damage hides what it stands for.
    Epoch last_changed_in = 0;         // The epoch of its redo then, if that is known to be its last change.
  };

  void copy_intact(Progress& progress, std::optional<Epoch> grant, const Record* as_of = nullptr);
  void copy_damaged(Progress& progress);
  void read_outcome(Progress& progress, const Ring& ring);
  Lines read_lines(const DomainEntry& entry);
  Version read_version(const DomainEntry& entry);
  void copy_annex(Progress& progress, const Ring& ring);
  void copy_rows(Progress& progress, const Ring& ring, Position head);
  void copy_blocks(Progress& progress, const Ring& ring);
  void copy_plain_bytes(Progress& progress, const Ring& ring, std::optional<Epoch> grant);
  template <class Ranges>
  void catch_up(CopiedRing& ring, const Bounds& now, std::uint64_t capacity, Ranges&& ranges);
  void erase_dropped(Progress& progress);
  void post_committed_redo(Progress& progress);
  void erase_from_copy(AddressRange range);
  void start_again(Progress& progress);

  Pool& pool_;
  MendedEntries& source_;
  const Layout& layout_;
  Fabric& target_;
  std::map<DomainIndex, Progress> progress_;
  DomainIndex highest_ = 0;
  std::uint64_t bytes_copied_ = 0;
};

}  // namespace fablock::detail
