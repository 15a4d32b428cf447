// A stripe's replicated state, and what each command does to it. It depends on the entries alone.
#pragma once

#include <utility>

#include "server/core/access_control.hpp"
#include "server/core/lineage.hpp"
#include "server/core/streams.hpp"
#include "server/core/words.hpp"

namespace fablock::detail::server {

// All of it but the words.
struct State {
  AccessControl access;
  std::uint64_t first_served = 0;  // Seconds since 1970.
  Streams streams{};
  Lineage lineage{};
  WriteId last_write{};

  // Brings the lineage and the last write up to the next entry.
  void note(const Entry& entry);

  Bytes save() const;
  // `applied` is the entry that it was saved at.
  static State load(View bytes, Index applied);
};

class StateMachine {
 public:
  StateMachine(Pages& pages, const Label& label, std::uint32_t stripe, State state)
      : words_(pages, label, stripe), state_(std::move(state)) {}

  const Words& words() const { return words_; }
  const State& state() const { return state_; }
  void replace(State state) { state_ = std::move(state); }

  void apply(const Entry& entry);
  // Changes only the words, for an entry that the state already has.
  void redo(const Entry& entry);

  // Has a step called after each command, which may read but not change anything.
  void after_each_command(Step step) { after_command_ = std::move(step); }
  // Whether any bytes were discarded since the last call.
  bool take_discarded() { return std::exchange(discarded_, false); }

 private:
  void carry_out(const RunCommand& run, Bytes* answer);

  Words words_;
  State state_;
  Step after_command_;
  std::vector<word::Access> accesses_;
  Bytes answer_;
  bool discarded_ = false;
};

}  // namespace fablock::detail::server
