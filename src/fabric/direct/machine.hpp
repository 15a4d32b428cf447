// Tells a machine that has started again from another machine. A clone may have kept the original's
// /etc/machine-id and host name, but its hardware has other serial numbers.
#pragma once

#include <cstdint>
#include <string>

namespace fablock::detail {

struct Machine {
  std::string name;            // Its /etc/machine-id and its host name.
  std::string firmware_id{};   // Only root may read it. Each of these two is empty if it is unknown.
  std::string network_card{};  // The lowest address that a card came with.

  // As a seat stores it.
  std::uint64_t word() const;
  // Whether the word is this machine's, by the best sign that both this process and the word's writer knew.
  bool has_word(std::uint64_t stored) const;
};

std::string name_of_this_machine();
// Fails with Errc::system if the process is too short of descriptors to look.
Machine this_machine();

}  // namespace fablock::detail
