// Why a store cannot be served as it is.
#pragma once

#include <cstdint>
#include <string>

namespace fablock::detail::server {

struct Fault {
  enum class Kind : std::uint8_t {
    empty = 1,   // It was wiped, and the copy into it has not finished.
    damaged,     // A checksum failed, or the log has a gap.
    lost_power,  // It ran with --memory under another boot.
    copied,      // The file is not the one that was last served.
    old_disk,
    disk_failed,  // A read, a write or a sync failed for another reason than space. Restarting may help.
    unmarked,     // Its mark is gone.
  };

  Kind kind;
  std::string detail{};

  // For an operator, of the server: "its file is a copy".
  std::string cause() const;
};

}  // namespace fablock::detail::server
