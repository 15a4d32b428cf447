// The library's version, as programs tell it to each other. It is only for people.
#pragma once

#include <cstdint>
#include <string>

namespace fablock::detail {

// A byte for each of the three parts. Programs before 0.4 did not tell theirs, and count as 0.
using ProgramVersion = std::uint32_t;

ProgramVersion this_version();
std::string version_text(ProgramVersion version);

}  // namespace fablock::detail
