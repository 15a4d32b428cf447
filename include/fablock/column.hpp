// Append-only columns of rows. A column takes the whole extent of one domain, so it and Guard::write()
// refuse each other's domains with Errc::invalid_argument. docs/columns.md is the manual.
//
// Commits. A committed row is in the column once and intact. A row whose writer crashed is there whole or not
// at all, and a row for several columns is in all of them or in none.
//
// Repair. Every call that holds the lock first finishes what a crashed writer left, even if other owners came
// in between and marked the domain clean. Repair leaves the dirty notice alone: see OnDirty.
//
// Threads. Column and ColumnReader are cheap handles that any number of threads may copy and use.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "fablock/table.hpp"

namespace fablock {

namespace detail {
class Peer;
class SeatlessDomain;
class Tie;
class TiedCall;
struct ColumnAccess;

// What a submitted row needs of its domain. A handle carries it, since a domain that seldom has a row has
// long left the processor's cache.
struct Route {
  Peer* peer = nullptr;
  std::uint64_t generation = 0;
  std::uint64_t origin = 0;
  std::uint32_t index = 0;
  bool dataset = false;
  bool dense = false;  // Its framing.
};
}  // namespace detail

class Submission;
struct SubmitOptions;

using Bytes = std::span<const std::byte>;

// Where a row starts. Positions only grow, through truncations and restores too. A new column's begin where
// the furthest deleted one ended, so a position that was saved for that one never skips this one's rows.
using Position = std::uint64_t;

inline constexpr std::size_t kMaxRowBytes = std::size_t{1} << 30;
inline constexpr std::size_t kMaxColumnsPerRow = 256;
inline constexpr std::size_t kMaxSources =
    4096;  // Of one column or dataset. A small region has room for fewer.
inline constexpr std::size_t kMaxSourceNameBytes = 96;
inline constexpr std::size_t kMaxSourceRowBytes = std::size_t{256} << 20;

// Names one attempt to append. It is plain data, and any peer of the table can settle it. Its fields mean
// nothing to a caller: the receipt has the row's epoch and position.
struct Token {
  std::uint64_t table = 0;
  std::uint64_t domain = 0;
  std::uint64_t generation = 0;
  std::uint64_t epoch = 0;
  Position position = 0;

  // One word of letters, digits and dashes.
  std::string to_string() const;
  static Result<Token> parse(std::string_view text);
  bool operator==(const Token&) const = default;
};

enum class Outcome : std::uint8_t {
  committed,
  not_committed,  // And it never will be, so it is safe to append the row again.
  unknown,        // The commit was cut short. Give the token to settle().
};

// How an append ended. With several columns, `position` and `epoch` are those of the first.
struct [[nodiscard]] Receipt {
  Outcome outcome = Outcome::not_committed;
  std::optional<Error> error{};  // Why, unless it was committed.
  Token token{};                 // Set unless it was not committed.
  Position position = 0;
  std::uint64_t epoch = 0;
  bool dirty = false;  // A grant was dirty. The column has been repaired.

  explicit operator bool() const noexcept { return outcome == Outcome::committed; }
  bool is(Errc code) const noexcept { return error && error->code() == code; }
  // Throws the error unless the row was committed.
  void value() const {
    if (error) throw Error(*error);
  }
};

// The rows of a column are those from `head` up to `tail`.
struct Bounds {
  Position head = 0;
  Position tail = 0;

  bool operator==(const Bounds&) const = default;
};

struct Row {
  Position position = 0;
  std::uint64_t epoch = 0;  // Of the grant that wrote it.
  std::size_t offset = 0;   // In Rows::bytes.
  std::size_t size = 0;
};

// A copy of consecutive committed rows, with their checksums verified.
struct Rows {
  std::vector<Row> rows{};         // Empty at the end of the column.
  std::vector<std::byte> bytes{};  // Their contents, end to end.
  Position next = 0;               // Where to go on reading.
  std::vector<Bounds> skipped{};   // Damage that lay before them. See Range::skip_damage.

  Bytes operator[](std::size_t row) const { return Bytes(bytes).subspan(rows[row].offset, rows[row].size); }
};

// Which rows to read. A read fails with Errc::truncated if `from` has been dropped, even while it ran, or was
// lost in a restore, and with Errc::invalid_argument if it is inside a row.
struct Range {
  std::optional<Position>
      from{};  // A row's position, the tail, or 0 for the very first. By default the head.
  std::size_t max_bytes = std::size_t{1} << 24;  // Of the extent. One row is read whatever its size.
  std::optional<Position> to{};                  // Rows that start here or later are left out.
  // Go on after a damaged row, and do not fail with Errc::corrupt. There is no gain in speed to measure. It
  // is off so that no reader misses a row unawares. Turn it on to save what is left. See journal/switches.md.
  bool skip_damage = false;
};

// What a call that takes the lock by itself does with the dirty notice, once it has repaired the column.
// Clearing it spares later owners a needless recovery, which was not measured. That is off because it would
// hide a crash from whoever keeps other state under the lock. Turn it on where nobody does. See
// journal/columns.md.
enum class OnDirty : std::uint8_t {
  keep,        // The lock may guard more than the rows, so later owners are told too.
  mark_clean,  // The lock guards only the rows.
};

struct SourceInfo {
  std::string name;
  std::uint64_t offset = 0;

  bool operator==(const SourceInfo&) const = default;
};

// The rows that a column or a dataset keeps. Older ones are dropped. docs/retention.md is the manual.
struct Retention {
  // With this, a row that finds the column full takes the place of the oldest, even if the column is smaller.
  std::optional<std::uint64_t> bytes{};
  // Rows go once they are this old, and never sooner, as long as any peer of the region runs.
  // The peers' own clocks measure the age.
  std::optional<std::chrono::nanoseconds> age{};

  bool operator==(const Retention&) const = default;
};

class Column {
 public:
  class Source;

  explicit Column(Domain domain, OnDirty on_dirty = OnDirty::keep);

  // As Table::domains(), and then keep() for each column that has other limits. A new column gets them as it
  // is created, which takes no lock, so this is the quick way to make thousands.
  static Result<std::vector<Column>> open_all(const Table& table, std::span<const std::string> names,
                                              std::uint64_t size, const Retention& retention,
                                              Deadline deadline = Deadline::never());

  const Domain& domain() const noexcept { return domain_; }
  OnDirty on_dirty() const noexcept { return on_dirty_; }
  // The most bytes of the extent that a row of this size takes, when it is appended to one column. It takes
  // fewer in a column that was made through servers.
  static std::uint64_t footprint(std::size_t row_bytes) noexcept;
  // How far the next row's position is from that of such a row, in this column.
  std::uint64_t positions_for(std::size_t row_bytes) const noexcept;

  // The same column, tied to a guard of another domain: no append, submit or truncation through it lands once
  // another owner has that domain. They fail with Errc::revoked after the guard's life, and Errc::not_held
  // after its unlock, which first sees through those that are committing and ends the rest as
  // Errc::cancelled. The guard may move meanwhile. Calls through a column that is tied to a second guard
  // fail with Errc::invalid_argument. docs/leaders.md is the manual.
  Column under(const Guard& guard) const;
  // The same column, for work that relies on no lock. Its changes are not bound to the guards that this
  // process has open, so they go on while one of those is dead. A tie still holds.
  Column independent() const;

  // Waits until the row is committed, under this peer's grant or by the column's holder. At the deadline the
  // outcome is `unknown` if a holder may still commit it. This peer's own commit is seen through once begun.
  // A row that does not fit fails with Errc::column_full, or with Errc::invalid_argument if no truncation can
  // make room for it.
  Receipt append(Bytes row, Deadline deadline = Deadline::never()) const;

  // Copies the row, and returns without depending on another peer. On memory it may first try a busy column's
  // lock for up to 0.3 ms. See fablock/submit.hpp.
  Result<Submission> submit(Bytes row) const;
  Result<Submission> submit(Bytes row, const SubmitOptions& options) const;
  // The same for rows that are committed side by side, or not at all. The receipt has the first's position.
  Result<Submission> submit(std::span<const Bytes> rows) const;
  Result<Submission> submit(std::span<const Bytes> rows, const SubmitOptions& options) const;

  // Opens a source, creating it if need be, and shuts out its earlier openings. See fablock/source.hpp.
  Result<Source> source(std::string_view name, Deadline deadline = Deadline::never()) const;
  // All of them in order of name, with their committed offsets. It takes no lock, and closes none.
  Result<std::vector<SourceInfo>> sources(Deadline deadline = Deadline::never()) const;
  // Closes one and forgets its offset, or fails with Errc::not_found. Its rows stay.
  Result<> remove_source(std::string_view name, Deadline deadline = Deadline::never()) const;

  // Takes the lock, and stores both limits in the region in place of the last. Even with neither, the times
  // of commits are recorded from now on. Rows from before the first call count as committed by it.
  Result<> keep(const Retention& retention, Deadline deadline = Deadline::never()) const;

  // These take no lock and never delay a writer. They see committed rows only.
  Result<Bounds> bounds(Deadline deadline = Deadline::never()) const;
  Result<Rows> read(const Range& range = {}, Deadline deadline = Deadline::never()) const;
  Result<Retention> retention(Deadline deadline = Deadline::never()) const;
  // Where to read from for the rows that were committed at that time or later. Times are coarse, so a few
  // earlier rows may come too. It fails with Errc::invalid_argument if keep() has never been called.
  Result<Position> position_at(std::chrono::system_clock::time_point time,
                               Deadline deadline = Deadline::never()) const;

 private:
  friend class detail::TiedCall;
  friend struct detail::ColumnAccess;

  Domain domain_;
  OnDirty on_dirty_;
  bool independent_ = false;
  std::shared_ptr<detail::Tie> tie_;
  detail::Route route_;
};

// Locks all the columns, appends to all or none, and unlocks. `rows` has one row for each column.
Receipt append_all(std::span<const Column> columns, std::span<const Bytes> rows,
                   Deadline deadline = Deadline::never());
// The same, with the same bytes for each.
Receipt append_all(std::span<const Column> columns, Bytes row, Deadline deadline = Deadline::never());

// The bounds of all the columns at one moment, for which it locks them. Reading each within its bounds then
// gives every row for several of them in all or in none, or fails with Errc::truncated.
Result<std::vector<Bounds>> bounds_all(std::span<const Column> columns,
                                       Deadline deadline = Deadline::never());
// All their rows at one such moment. It starts again if a truncation overtakes it.
Result<std::vector<Rows>> read_all(std::span<const Column> columns, Deadline deadline = Deadline::never());
// For truncate_all(): the column's tail once it is locked.
inline constexpr Position kEveryRow = ~Position{0} - 1;
// Locks the columns, and drops the rows before its own position from each, or from none, through any crash.
// With no positions it drops every row.
Result<> truncate_all(std::span<const Column> columns, std::span<const Position> positions = {},
                      Deadline deadline = Deadline::never());

// Whether the append was committed. It may wait for the lock of one of its columns, so hold none of them.
// It never guesses. It fails with Errc::deleted once the column is gone, or of several the one whose epoch
// was lowest. For a dropped row it may fail with Errc::truncated, past the horizons of docs/columns.md.
Result<Outcome> settle(const Table& table, const Token& token, Deadline deadline = Deadline::never());

// Reads a column as Column does, from a process that has no seat.
class ColumnReader {
 public:
  static Result<ColumnReader> open(const std::string& region, std::string_view name,
                                   const OpenOptions& options = {});

  Result<Bounds> bounds() const;
  Result<Rows> read(const Range& range = {}) const;
  Result<Position> position_at(std::chrono::system_clock::time_point time) const;

 private:
  explicit ColumnReader(std::shared_ptr<detail::SeatlessDomain> column) : column_(std::move(column)) {}

  std::shared_ptr<detail::SeatlessDomain> column_;
};

// The rest is for a caller that holds the lock already.

// A row that has been written to the column of each guard, and that nobody can see until it is committed.
// Dropping it abandons the row. The guards must stay where they are, and append nothing else, until then.
class [[nodiscard]] Draft {
 public:
  // One access to each column. If that fails, error() says why and so does the commit.
  Draft(Guard& guard, Bytes row);
  Draft(std::span<Guard> guards, Bytes row);
  Draft(std::span<Guard> guards, std::span<const Bytes> rows);
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() = default;

  const std::optional<Error>& error() const noexcept { return receipt_.error; }

  // Keeps the guards, unless anything but a revocation cuts the commit short. A second commit only repeats
  // the receipt.
  Receipt commit();
  // The unlock is the commit, so for one column it costs nothing more. It unlocks whatever the outcome.
  Receipt commit_and_unlock();

 private:
  Draft(std::span<Guard> guards, std::span<const Bytes> rows, bool same_row);
  Receipt finish(bool unlock);
  void decide(bool unlock);

  std::span<Guard> guards_;
  Receipt receipt_;
  std::uint64_t serial_ = 0;
};

// Appends and commits, and keeps the lock.
inline Receipt append(Guard& guard, Bytes row) { return Draft(guard, row).commit(); }

Result<Bounds> bounds(Guard& guard);
Result<Rows> read_rows(Guard& guard, const Range& range = {});
// Copies the last bytes of the rows' contents to the start of `into`. Gives how many there were.
Result<std::size_t> read_last(Guard& guard, std::span<std::byte> into);
// Drops the rows before `position`, erases them, and gives their space back. If others wait for the column,
// the guard's unlock does most of the erasing, in turn with them.
Result<> truncate(Guard& guard, Position position);
// Drops every row.
Result<> truncate(Guard& guard);

}  // namespace fablock
