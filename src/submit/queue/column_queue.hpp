// The queue's own part of a column.
#pragma once

#include "submit/path.hpp"

namespace fablock::detail {

// A run that was not known to be committed, and waits for its column to be handed back.
struct ReturnedRun {
  JobRun run;
  std::optional<Token> doubt{};  // If it may have been committed.
  // What it ends with if it was not, since another try would only meet that again.
  std::optional<Error> refusal{};
};

// The queue's mutex guards it.
struct ColumnQueue : ColumnState {
  enum class Stage : std::uint8_t {
    idle,    // It has no jobs.
    parked,  // A joint job is first, and waits to be first in its other columns.
    busy,    // A path has it, or a task of the queue does.
  };

  using ColumnState::ColumnState;
  using ColumnState::waiting;

  Stage stage = Stage::idle;
  Path* path = nullptr;  // The one that has it.
  bool counted = false;  // Among the queue's busy columns.
  std::size_t charged = 0;
  std::atomic<std::uint64_t> unfinished{0};  // Jobs that have no receipt.
  std::uint64_t pending = 0;                 // Those that have outlived their calls.
  std::uint64_t left_offered = 0;            // Those of them that are appends. The rest are submissions.
  LifeId pruned_for = 0;  // The jobs that were bound to earlier lives than this one have been taken out.
  std::vector<ReturnedRun> returned;
};

}  // namespace fablock::detail
