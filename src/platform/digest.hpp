#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace fablock::detail {

// The start of a SHA-256. Unlike hash(), it gives nothing away, and no input can be chosen to match it.
std::uint64_t digest(std::span<const std::byte> bytes);

}  // namespace fablock::detail
