// Looking at a column in a region's file, with no seat.
#pragma once

#include "tests/restore/rig.hpp"
#include "tests/source/feeding.hpp"

namespace fablock::test {

template <class Look>
auto in_file(const Rig& rig, const std::string& name, Look&& look) {
  const inspect::Region region(rig.path());
  const detail::DomainEntry entry = rig.entry(name);
  return look(detail::Ring{*region.fabric, rig.layout, entry, &*region.pool});
}

inline void drop_all(const Column& column) { truncate_all({&column, 1}).value(); }

}  // namespace fablock::test
