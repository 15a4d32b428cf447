// What each domain holds, and how many rows it has refused.
#pragma once

#include "catalogue/catalogue.hpp"
#include "fablock/column.hpp"
#include "inspect/region.hpp"

namespace fablock::inspect {

struct DomainContents {
  // "dataset", "column", or "plain" for one that has never had a row.
  std::string_view kind;
  std::uint32_t stripe = 0;
  // Of its rows: positions, or a dataset's row numbers. Empty if damage hides them.
  std::optional<Bounds> bounds{};
  std::uint64_t refused_rows = 0;
};

// One for each entry, which is empty if that domain has been removed since it was listed.
using Contents = std::vector<std::optional<DomainContents>>;

Contents read_contents(const Region& region, std::span<const DomainEntry> entries);

}  // namespace fablock::inspect
