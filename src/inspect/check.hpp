// Verifies a region while it is in use. What a crash leaves for the next peer to repair is no fault.
#pragma once

#include "inspect/region.hpp"

namespace fablock::inspect {

struct Fault {
  std::string part;    // "header", "seat", "catalogue", "extent", "lock" or "column".
  std::string domain;  // Empty if it is not one domain's.
  std::string message;
};

struct Verdict {
  std::vector<Fault> faults;
  std::uint64_t domains = 0;
  std::uint64_t rows = 0;
  std::uint64_t row_bytes = 0;
  bool backup = false;  // Nobody can join it before a restore, which is no fault in a backup.
};

enum class Scope { table, table_and_rows };

// Throws if the region cannot be reached. If it cannot be understood, that is a fault of the header.
Verdict check_region(const std::string& name, const OpenOptions& options, Scope scope);

}  // namespace fablock::inspect
