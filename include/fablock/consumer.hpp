// A follower with a name, whose cursors are kept in the region. docs/consumers.md is the manual.
//
// Openings. An opening goes on from the last commit of that name. Once open() has returned, no commit of an
// earlier opening lands, whether its process is dead, paused or still running.
//
// Restores. The cursors are those of the last commit that the restored region has. One whose rows were lost
// gets Errc::truncated, as a Follower's does.
//
// Threads. It is a cheap handle that any number of threads may copy and use.
#pragma once

#include "fablock/follow.hpp"

namespace fablock {

namespace detail {
class Consuming;
}  // namespace detail

// A consumer keeps its cursors in the domain that has this before its name. Removing that forgets them.
inline constexpr std::string_view kConsumerPrefix = ".consumer/";

class Consumer {
 public:
  // Creates the consumer if need be. A column or dataset that is new to it starts at its first row that is
  // kept. One that is left out keeps its cursor for a later opening. If one does not exist, it fails with
  // Errc::not_found and shuts nobody out. `name` is like a domain's, with up to 38 characters.
  static Result<Consumer> open(const Table& table, std::string_view name,
                               std::span<const std::string> columns, Deadline deadline = Deadline::never());

  const std::string& name() const noexcept;
  // As those of Follower. Once a commit has failed with Errc::source_closed, so does read().
  Result<std::vector<Update>> read(Deadline deadline = Deadline::never()) const;
  Result<int> descriptor() const;
  // Has some of its columns go on from other places. It commits nothing.
  Result<> seek(std::span<const Cursor> cursors, Deadline deadline = Deadline::never()) const;

  // Stores the cursors that read() and seek() have moved, all or none. It fails with Errc::source_closed if
  // the name has been opened again. After any other failure it may be repeated.
  Result<> commit(Deadline deadline = Deadline::never()) const;
  // The same for only these, if the rest of what has been read is not yet dealt with. It refuses a cursor
  // that is further than read() has come.
  Result<> commit(std::span<const Cursor> cursors, Deadline deadline = Deadline::never()) const;
  // Where its columns would go on after a crash, in the order in which they were named.
  std::vector<Cursor> committed() const;

 private:
  friend class detail::Consuming;
  explicit Consumer(std::shared_ptr<detail::Consuming> consuming) : consuming_(std::move(consuming)) {}

  std::shared_ptr<detail::Consuming> consuming_;
};

}  // namespace fablock
