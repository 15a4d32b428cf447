// The key that a region's clients, servers and mirrors share.
#pragma once

#include <array>
#include <optional>
#include <string>

namespace fablock::detail::word {

using Key = std::array<unsigned char, 32>;
using Secret = std::optional<Key>;

// An empty `path` means $FABLOCK_SECRET_FILE, and with neither there is no secret.
Secret read_secret(const std::string& path);

}  // namespace fablock::detail::word
