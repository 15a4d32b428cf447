// Following many columns and datasets as they grow. docs/following.md is the manual.
//
// A follower gives each committed row once and in order, and never one that is not committed. It takes no
// lock, writes nothing, and goes on through a revocation or a change of a server's leader.
//
// Threads. It is a cheap handle that any number of threads may copy and use. Each row goes to one of them.
#pragma once

#include "fablock/dataset.hpp"

namespace fablock {

namespace detail {
class Following;
}  // namespace detail

// Where to go on in a column or a dataset.
struct Cursor {
  std::string name;
  std::uint64_t next = 0;  // A row's position, or in a dataset its number. 0 stands for the very first.
};

// What has happened to one of them. Save `next` once it has been dealt with.
struct Update : Cursor {
  Rows rows{};                         // Of a column.
  std::optional<Snapshot> snapshot{};  // Of a dataset.
  // In place of those. After Errc::truncated the rows before `next` are gone, and the follower goes on from
  // there. After any other error it no longer follows that name.
  std::optional<Error> error{};
};

class Follower {
 public:
  // These fail with Errc::not_found if a name has no domain.
  static Result<Follower> open(const Table& table, std::span<const Cursor> cursors,
                               Deadline deadline = Deadline::never());
  // From a process that has no seat.
  static Result<Follower> open(const std::string& region, std::span<const Cursor> cursors,
                               const OpenOptions& options = {}, Deadline deadline = Deadline::never());

  // Adds all or none. A name that is followed already goes on from its new cursor.
  Result<> add(std::span<const Cursor> cursors, Deadline deadline = Deadline::never()) const;
  // Fails with Errc::not_found unless that name is followed.
  Result<> remove(std::string_view name) const;

  // Waits for news, and gives at most one update for each name, with about 16 MiB of a stripe's rows in all.
  // It is empty at the deadline, but only after one look, for which a silent server gets 250 ms.
  Result<std::vector<Update>> read(Deadline deadline = Deadline::never()) const;
  // For an event loop: it is readable while read() has something to give. Do not read or close it. From the
  // first call on a thread does the looking, and read() waits for nothing past its deadline.
  Result<int> descriptor() const;

 private:
  friend class detail::Following;
  explicit Follower(std::shared_ptr<detail::Following> following) : following_(std::move(following)) {}

  std::shared_ptr<detail::Following> following_;
};

}  // namespace fablock
