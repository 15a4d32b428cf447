// What stands behind a Consumer. journal/consumers.md has the reasons.
//
// N1. Every row of its column is appended under that column's lock, by a caller that has read all the rows
//     before it. So a commit whose outcome was unknown is settled by the next one.
// N2. An opening appends a full row with its grant's epoch, which no other has. A commit appends only if the
//     last full row has its own opening's.
// N3. The column is truncated only up to a full row that is committed.
#pragma once

#include <unordered_map>

#include "follow/cursor_log.hpp"
#include "follow/following.hpp"

namespace fablock::detail {

class CallDoubt;

class Consuming {
 public:
  static Consumer open(const Table& table, std::string_view name, std::span<const std::string> columns,
                       Time until);
  static Consuming& of(const Consumer& consumer) { return *consumer.consuming_; }
  Consuming(std::string_view its_name, Follower its_follower, Column column, CursorLog log);

  // Fails with Errc::source_closed once it knows that it has been shut out.
  void require_open() const;
  // For what the caller has been given. It needs no memory.
  void note_given(std::span<const Update> updates);
  void seek(std::span<const Cursor> cursors, Deadline deadline);

  std::vector<CursorMove> moves_so_far() const;
  std::vector<CursorMove> moves_to(std::span<const Cursor> cursors);
  Result<> commit(std::span<const CursorMove> moves, Deadline deadline);
  std::vector<Cursor> committed() const;
  const Domain& domain() const { return column_.domain(); }

  const std::string name;
  const Follower follower;

 private:
  // One of the columns that this opening follows. They have the first slots of its full rows.
  struct Slot {
    std::uint64_t given = 0;
    bool has_moved = false;  // It is in `moved_`.
  };
  // Gives the row to append, which is empty if there is none. It is called with `mutex_`.
  using Compose = std::function<std::vector<std::byte>(std::uint64_t epoch)>;

  void begin(std::span<const StoredCursor> starts, const std::vector<std::string>& gone, Time until,
             CallDoubt& doubt);
  void append_in_turn(const Compose& compose, Time until, CallDoubt& doubt);
  void append_as_owner(Guard& guard, const Compose& compose, CallDoubt& doubt, std::uint64_t& size_needed);
  void catch_up(Guard& guard, const Bounds& now);
  std::vector<std::byte> compose_commit(std::span<const CursorMove> moves);
  std::size_t slot_of(const std::string& column) const;
  void note_moved(std::size_t slot);

  const Column column_;
  std::unordered_map<std::string, std::size_t> slots_by_name_;

  mutable std::mutex mutex_;  // It guards the rest, and is never held across an access.
  CursorLog log_;
  Position head_ = 0;
  std::uint64_t opening_ = 0;
  std::vector<Slot> slots_;
  std::vector<std::size_t> moved_;
  std::vector<Cursor> last_own_;  // Its cursors, once a later opening has replaced those in `log_`.
  std::atomic<bool> is_shut_out_ = false;
};

}  // namespace fablock::detail
