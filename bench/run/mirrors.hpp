// The mirrored word servers that a run starts itself, and what --faults server does to them.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "settings.hpp"

namespace fablock::bench {

struct ServerFault {
  enum class Disk : std::uint8_t {
    kept,  // And copied, to be the old one of a later fault.
    old,   // As it was at the mirror's last such restart, or else before it was first served.
    empty
  };

  std::string_view name;
  bool at_leader = true;
  bool kills = true;  // Otherwise it pauses.
  Disk disk = Disk::kept;
};

// They take turns.
inline constexpr std::array<ServerFault, 5> kServerFaults{{
    {.name = "leader_killed"},
    {.name = "leader_paused", .kills = false},
    {.name = "follower_killed", .at_leader = false},
    {.name = "old_disk", .disk = ServerFault::Disk::old},
    {.name = "empty_disk", .disk = ServerFault::Disk::empty},
}};

// Long enough for the others to elect a leader.
inline constexpr Duration kServerAway = std::chrono::milliseconds(500);

class Mirrors {
 public:
  virtual ~Mirrors() = default;

  // Empty unless all of the stripe's mirrors are up and have caught up, so that it can spare one.
  virtual std::optional<std::uint32_t> leader_if_whole(std::uint32_t stripe) = 0;
  // The mirror comes back by itself, after kServerAway.
  virtual void strike(std::uint32_t stripe, std::uint32_t mirror, const ServerFault& fault) = 0;
};

}  // namespace fablock::bench
