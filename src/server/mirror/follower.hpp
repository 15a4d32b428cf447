// Following one leader through one term: takes its entries or its copy, and answers. A listener follows the
// mirror that feeds it in the same way.
#pragma once

#include "server/mirror/links.hpp"
#include "server/mirror/raft.hpp"
#include "server/mirror/replica.hpp"

namespace fablock::detail::server::mirror {

class Follower {
 public:
  // Only a listener gives a connection.
  Follower(Number leader, Term term, Replica& replica, Links& links, const Tuning& tuning,
           ConnectionId connection = 0)
      : leader_(leader),
        connection_(connection),
        term_(term),
        replica_(replica),
        links_(links),
        tuning_(tuning) {}

  Number leader() const { return leader_; }
  // All three have the log up to here.
  Index shared() const { return std::min(shared_, matched_); }

  void hear(Raft& raft, const Append& append, View payload);
  // For a listener, which is sent only committed entries, and has no Raft.
  void hear_committed(const Append& append, View payload);
  // Whether it has any use for the copy. If so, the caller wipes the replica.
  bool hear(const CopyBegin& begin);
  // Whether that was the copy's last part.
  bool hear(const CopyPart& part, View body);

  // Answers if there is news. A new round is news, so a slow disk does not look like silence.
  void answer(const MachineLoad& load);

 private:
  bool can_take_entries() const;
  bool note(const Append& append, View payload);
  void settle(const Append& append, View payload, Raft::Match match);
  Ack ack() const;
  ConnectionId route() const { return connection_ != 0 ? connection_ : links_.route(leader_); }

  const Number leader_;
  const ConnectionId connection_;
  const Term term_;
  Replica& replica_;
  Links& links_;
  const Tuning& tuning_;
  std::uint64_t round_ = 0;
  std::uint32_t attempt_ = 0;
  Index matched_ = 0, shared_ = 0;
  std::optional<std::uint32_t> copy_attempt_;
  bool copied_ = false;
  bool parted_ = false;  // A listener has entries that a restore has given up.
  std::uint64_t taken_copy_bytes_ = 0;
  Ack sent_;
};

}  // namespace fablock::detail::server::mirror
