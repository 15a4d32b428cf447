// Following one leader through one term: takes its entries or its copy, and answers.
#pragma once

#include "server/mirror/links.hpp"
#include "server/mirror/raft.hpp"
#include "server/mirror/replica.hpp"

namespace fablock::detail::server::mirror {

class Follower {
 public:
  Follower(Number leader, Term term, Replica& replica, Links& links, const Tuning& tuning)
      : leader_(leader), term_(term), replica_(replica), links_(links), tuning_(tuning) {}

  Number leader() const { return leader_; }
  // All three have the log up to here.
  Index shared() const { return std::min(shared_, matched_); }

  void hear(Raft& raft, const Append& append, View payload);
  // Whether it has any use for the copy. If so, the caller wipes the replica.
  bool hear(const CopyBegin& begin);
  // Whether that was the copy's last part.
  bool hear(const CopyPart& part, View body);

  // Answers if there is news. A new round is news, so a slow disk does not look like silence.
  void answer(const MachineLoad& load);

 private:
  bool can_take_entries() const;
  Ack ack() const;

  const Number leader_;
  const Term term_;
  Replica& replica_;
  Links& links_;
  const Tuning& tuning_;
  std::uint64_t round_ = 0;
  std::uint32_t attempt_ = 0;
  Index matched_ = 0, shared_ = 0;
  std::optional<std::uint32_t> copy_attempt_;
  bool copied_ = false;
  std::uint64_t taken_copy_bytes_ = 0;
  Ack sent_;
};

}  // namespace fablock::detail::server::mirror
