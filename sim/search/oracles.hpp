// What the data must be, going by what clients were told. Each reports to the Checker.
#pragma once

#include "fablock/column.hpp"
#include "sim/check/checker.hpp"

namespace fablock::sim {

// Tells apart all domains that have ever existed.
using DomainId = std::pair<DomainIndex, std::uint64_t>;
DomainId id_of(const Domain& domain);
// Whether the life behind a guard still has access.
bool has_access(const World& world, const Guard& guard);

// The first words of each domain that is not a column. An owner must find there every write that an earlier
// one was told had succeeded, and nothing that a revoked life wrote.
class Witness {
 public:
  Witness(World& world, Checker& checker) : world_(world), checker_(checker) {}

  // Reads and writes at random through a guard that has not been used yet. A shared one only reads.
  void exercise(const Domain& domain, Guard& guard);

  using Words = std::array<std::uint64_t, 32>;
  // Counts the owners so far, in all domains.
  std::size_t now() const { return found_.size(); }
  // Some owner after `since` must find what a backup has.
  void backed_up(DomainId domain, const Words& words, std::size_t since) {
    copies_.emplace_back(domain, words, since);
  }
  // Once every lasting domain has had a last owner.
  void audit();

 private:
  struct Shadow {
    Epoch epoch = 0;
    Words certain{};
    Words possible{};  // Differs where a write is in doubt.
  };

  Words enter(const Domain& domain, const Guard& guard);
  void write(const Domain& domain, Guard& guard, Words& expected);
  bool read(const Domain& domain, Guard& guard, const Words& expected);

  World& world_;
  Checker& checker_;
  std::map<DomainId, Shadow> shadows_;
  std::vector<std::pair<DomainId, Words>> found_;
  std::vector<std::tuple<DomainId, Words, std::size_t>> copies_;
  std::uint64_t writes_ = 0;
};

// Every row that anyone has tried to append, and every place where one has been seen.
class RowBook {
 public:
  using RowId = std::uint64_t;
  using ColumnId = std::uint32_t;

  // One Table::open call, whose submits and appends keep their order.
  using Sender = std::pair<std::uint32_t, std::uint32_t>;  // The process, and its count of such calls.

  explicit RowBook(Checker& checker) : checker_(checker) {}

  // There is a sender if the row goes through its peer's queue. One that `follows` is submitted with the
  // last.
  RowId begin(std::vector<ColumnId> columns, std::optional<Sender> sender = {}, bool follows = false);
  // Its call has returned, so it must come before every row that its sender begins from now on.
  void handed_over(RowId row) { attempts_[row].precedes = attempts_.size(); }
  // A caller has a guard of that epoch, so no queued row may be committed in it.
  void held(ColumnId column, Epoch epoch) { guarded_.emplace(column, epoch); }
  // Every life of the process was swept when the column had this tail. Only the first such call counts.
  void swept(std::uint32_t process, ColumnId column, Position tail) {
    last_chances_.try_emplace({process, column}, tail);
  }
  // Its retention makes room, so no row for it alone that is begun from now on may find it full.
  void must_have_room(ColumnId column) { room_from_.try_emplace(column, attempts_.size()); }
  static std::vector<std::byte> contents(RowId row);
  void acknowledge(RowId row, const Receipt& receipt);
  void settle(RowId row, Outcome outcome);

  // Where it has been seen.
  const std::map<ColumnId, Position>& places(RowId row) const { return attempts_[row].places; }
  // A read that starts now and goes to the end must get at least this far.
  Position known_tail(ColumnId column) const;
  void observe(ColumnId column, const Rows& rows, Position known_tail);
  // A backup has these rows of every column, which must be as they all were at one moment.
  void backed_up(const std::vector<Rows>& columns);
  // Once every column has been read to its end, with nobody appending.
  void audit();

 private:
  struct Attempt {
    std::vector<ColumnId> columns;
    std::optional<Sender> sender;
    bool follows;
    RowId precedes = ~RowId{0};
    RowId known_before = ~RowId{0};  // The first row that was begun after its outcome was known.
    Outcome outcome = Outcome::unknown;
    std::map<ColumnId, Position> places{};
    std::map<ColumnId, Epoch> epochs{};
    std::set<ColumnId> read_in{};
  };

  void place(RowId row, ColumnId column, Position position, Epoch epoch);
  void audit_backups();
  void audit_order(ColumnId column, const std::map<Position, RowId>& rows);

  Checker& checker_;
  std::vector<Attempt> attempts_;
  std::map<ColumnId, std::map<Position, RowId>> columns_;
  struct Backup {
    std::vector<Position> tails;
    std::set<RowId> rows;
  };
  std::vector<Backup> backups_;
  std::map<ColumnId, RowId> room_from_;
  std::set<std::pair<ColumnId, Epoch>> guarded_;
  std::map<std::pair<std::uint32_t, ColumnId>, Position> last_chances_;
};

// Which domain each name stands for. It may change only through a removal.
class NameBook {
 public:
  explicit NameBook(Checker& checker) : checker_(checker) {}

  // A life that still has access holds this domain.
  void locked(const Domain& domain);
  // Gives what to pass to removed().
  std::optional<DomainId> removing(const std::string& name);
  // `done` says that the name was removed, or was not there.
  void removed(const std::string& name, std::optional<DomainId> known_before, bool done);
  void found_deleted(const Domain& domain);

 private:
  struct Name {
    std::optional<DomainId> domain;
    unsigned removals_running = 0;
    bool removal_since_lock = false;
    bool ever_removed = false;
  };

  Checker& checker_;
  std::map<std::string, Name> names_;
  std::set<DomainId> gone_;
};

}  // namespace fablock::sim
