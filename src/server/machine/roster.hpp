// What a machine remembers in its file: the mirrors that it holds, those that have left, and its atlas. A
// file has none until the machine has joined, or has heard of a change that no command line shows.
#pragma once

#include <bitset>

#include "server/machine/calls.hpp"

namespace fablock::detail::server::machine {

struct Assignment {
  Holding holding;
  Addresses addresses;  // As it was given them. Its own is among them.

  const std::string& address() const { return addresses[holding.mirror]; }
};

using Assignments = std::map<std::uint32_t, Assignment>;  // By stripe.

struct Roster {
  Assignments held;
  std::bitset<word::kMaxStripes> left;      // The command line's claim to these no longer counts.
  std::bitset<word::kMaxStripes> unerased;  // They have left, and their data may still be here.
  Atlas atlas;
  std::uint64_t saves = 0;

  // Empty if the file has none that is sound, and of its region.
  static std::optional<Roster> load(const Medium& file, const Label& label);
  // The file must have been served, or be a blank one. The last roster stays sound meanwhile.
  void save(Disk& disk, const Label& label);
};

}  // namespace fablock::detail::server::machine
