// Rows for several columns of one shard, on their way to its steward. They travel as one run for each column,
// side by side in a parcel, and the steward commits all of those runs or none.
#pragma once

#include "column/sent.hpp"
#include "steward/verdict.hpp"
#include "submit/queue_lock.hpp"

namespace fablock::detail {

// The task that made it and the link share it.
struct JointRuns {
  struct Part {
    RunHeader header;
    std::vector<std::byte> rows{};  // Packed. Each part has as many.
    RunVerdict verdict{RunVerdict::send_again};
  };

  // Of a parcel's room.
  std::size_t bytes() const {
    std::size_t sum = 0;
    for (const Part& part : parts) sum += RunHeader::kMostBytes + part.rows.size();
    return sum;
  }
  // The verdicts are then final. Those of runs that were never sent say to send them again.
  void end(Lock& lock) {
    has_ended = 1;
    lock.wake(has_ended);
  }

  // The queue's mutex guards these.
  std::vector<Part> parts;
  std::optional<SentRun> first_run{};  // Once they are in a parcel.
  std::optional<Error> given_up{};     // If so, the verdicts are not known.
  bool abandoned = false;              // The task has left, with a token if they had been sent.

  std::atomic<std::uint32_t> has_ended{0};
};

}  // namespace fablock::detail
