// Formatting a region. It belongs to this layer, since a table that replaces another must start above it.
#pragma once

#include "restore/old_jobs.hpp"
#include "restore/restore.hpp"

namespace fablock::detail {

struct OldTable {
  std::uint64_t id = 0;
  FoundFloors floors{};
  bool latest = false;         // It is no older copy, and has lost nothing in a restart.
  bool own_job = false;        // This process is under one of its `fablock run`s.
  std::vector<OldJob> jobs{};  // Only for a stopped server's file, which the format itself cannot open.
};

// Fails if the table cannot be read.
OldTable read_old_table(const std::string& region);

// Table::format(), for a caller that may have another way to read what it replaces.
void format_region(const std::string& region, const FormatOptions& options,
                   const std::function<OldTable(const std::string&)>& read_old = read_old_table);

}  // namespace fablock::detail
