// How much room a region has left, in its pool and on its disks.
#pragma once

#include "catalogue/catalogue.hpp"
#include "inspect/region.hpp"

namespace fablock::inspect {

struct Space {
  std::uint64_t free_bytes = 0;
  std::uint64_t largest_free_bytes = 0;  // In one piece, on any stripe. A domain grows only within its own.
  std::vector<DiskUse> disks{};          // A file's, or that of each stripe's present server.
};

Space measure_space(const Region& region, std::span<const DomainEntry> entries);

}  // namespace fablock::inspect
