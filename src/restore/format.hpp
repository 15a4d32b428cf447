// Formatting a region. It belongs to this layer, since a table that replaces another must start above it.
#pragma once

#include "restore/old_jobs.hpp"
#include "restore/restore.hpp"

namespace fablock::detail {

struct OldTable {
  std::uint64_t id = 0;
  FoundFloors floors{};
  bool latest = false;   // It is no older copy, and has lost nothing in a restart.
  bool own_job = false;  // This process is under one of its `fablock run`s.
};

// Fails if the table cannot be read.
OldTable read_old_table(const std::string& region);

// How a format reads what it replaces. A stopped server's file is one that it cannot open by itself.
struct OldReader {
  std::function<OldTable(const std::string&)> table = read_old_table;
  std::function<std::vector<OldJob>(const std::string&)> jobs_of_stopped_server{};
};

// Table::format(), for a caller that may have other ways. Servers that run keep their kind of layout.
void format_region(const std::string& region, const FormatOptions& options, const OldReader& read_old = {},
                   bool for_servers = false);

}  // namespace fablock::detail
