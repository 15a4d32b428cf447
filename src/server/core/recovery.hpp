// What a stripe's area holds after a stop or a crash. It is only read here.
#pragma once

#include "server/core/ledger.hpp"
#include "server/core/state_machine.hpp"
#include "server/core/store.hpp"

namespace fablock::detail::server {

struct Recovery {
  Ledger ledger;
  State state;
  Carry carried_directories{CarryOf::directories}, carried_pages{CarryOf::pages};
  std::vector<Flush> flushes;
  BlockNumber unused_block = 0;
  bool written = false;  // As Store::written().

  std::vector<Entry> unwritten;  // Up to the ledger's position. The state has them, and the pages may not.
  std::vector<Entry> unapplied;  // The rest of the log.
  std::vector<Entry> stranded;   // Beyond a gap.

  std::optional<Fault> fault;       // The first that was found.
  std::vector<std::string> losses;  // All of them that cost anything.
  std::vector<std::string> damage;  // Those that leave less than the stripe as it once was.

  BlockNumber log_end() const { return flushes.empty() ? ledger.log_first : flushes.back().end(); }
};

// Of any version. Empty if both copies are lost.
std::optional<Ledger> load_ledger(TwinRecord& record);
// Whatever cannot be read is blank.
Recovery recover(Disk& disk, const Area& area, TwinRecord& ledger, const StoreOptions& options);

State blank_state(const Label& label);

}  // namespace fablock::detail::server
