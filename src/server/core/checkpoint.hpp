// Puts a stripe's changed pages and its state into the file. After a crash at any step, the ledger names
// checksums that are whole, and the log can bring the pages up to them:
//
//   1. Write the directories and the state, each to the place that the ledger does not use.
//   2. Have the ledger name them, and still keep the log.
//   3. Overwrite the pages.
//   4. Have the ledger let go of the log.
#pragma once

#include "server/core/ledger.hpp"

namespace fablock::detail::server {

struct Checkpoint {
  PageChanges changes;
  Bytes state;
  // For steps 2 and 4. write() adds the checksums to both.
  Ledger midway, after;

  // It blocks. If it fails it may be called again, and repeats every write.
  void write(Disk& disk, const Area& area, TwinRecord& ledger);
};

// Empty if it is damaged.
std::optional<Bytes> read_state(Disk& disk, const Area& area, const Ledger& ledger);

}  // namespace fablock::detail::server
