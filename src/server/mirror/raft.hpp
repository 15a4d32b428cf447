// One mirror's part in Raft, on cowsql's core: who may be elected, whether two logs match, and what is
// committed. It sees only the terms of entries, has no clock, and sends nothing. After any call, write down
// ballot() before anybody hears of the result.
#pragma once

#include <memory>
#include <optional>
#include <stdexcept>

#include "server/mirror/messages.hpp"
#include "server/mirror/tail.hpp"

struct raft;
struct raft_event;
struct raft_message;
struct raft_update;

namespace fablock::detail::server::mirror {

// The mirror's state cannot be trusted after this. A message that is merely malformed ends only its
// connection.
struct BrokenRule : std::logic_error {
  using logic_error::logic_error;
};

class Raft {
 public:
  // All of `log` must be on disk.
  Raft(Number self, Ballot ballot, const Tail& log);
  Raft(const Raft&) = delete;
  ~Raft();

  Ballot ballot() const;
  Term term() const { return ballot().term; }
  bool campaigning() const;
  bool leading() const;
  Index committed() const;

  // Follows, in a term that is higher than its own.
  void enter(Term term);
  void stored(Index index);
  // The entries up to here are committed, and no longer kept.
  void forget(Position position);

  // Gives nothing while entries are on their way to the disk.
  std::optional<VoteRequest> campaign(bool with_trial);
  Vote vote(Number candidate, const VoteRequest& request);
  // Gives the real request once a trial has succeeded. A winner's log has one more entry, which is empty.
  std::optional<VoteRequest> count(Number voter, const Vote& vote);

  // For a leader.
  void submit();
  void acknowledged(Number follower, Index stored);
  // It steps down after `patience` ticks with no word from a follower.
  void tick(unsigned patience);

  // For a follower. `taken` says that the entry is new, and replaces whatever followed `previous`.
  enum class Match { none, held, taken };
  Match append(Number leader, const Append& append);

 private:
  raft_update step(raft_event event);
  raft_update receive(Number from, raft_message message);

  std::unique_ptr<raft> raft_;
  Number self_;
  std::uint64_t ticks_ = 1;
};

}  // namespace fablock::detail::server::mirror
