// What a machine's command line says that it holds.
#pragma once

#include "server/machine/roster.hpp"
#include "server/mirror/servers.hpp"

namespace fablock::detail::server::machine {

struct Claims {
  struct Door {
    std::string address;                  // As the others spell it.
    std::string listen;                   // What is bound.
    std::optional<std::uint32_t> stripe;  // If one has it to itself.
  };

  // Fails if they do not fit together, or fit no region of so many stripes. With no count, it goes by the
  // URL.
  Claims(const mirror::Place& place, const std::string& listen, std::optional<std::uint32_t> stripes);

  bool has_door(const std::string& address) const {
    return std::ranges::count(doors, address, &Door::address) != 0;
  }

  Assignments mirrors;
  std::vector<Door> doors;  // There is at least one.
  Atlas atlas;              // It is empty for a machine that joins.
};

}  // namespace fablock::detail::server::machine
