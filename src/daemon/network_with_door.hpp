// The network of a steward, whose links to the server beside it go through that server's door.
#pragma once

#include <algorithm>

#include "platform/network.hpp"
#include "platform/passed_socket.hpp"

namespace fablock::detail {

class NetworkWithDoor final : public Network {
 public:
  // The server has those addresses, each HOST:PORT. With no door, this is the system's network.
  NetworkWithDoor(std::vector<std::string> addresses, std::optional<int> door)
      : addresses_(std::move(addresses)), way_(door) {}

  Network* private_way(const std::string& address) override {
    return way_.door && std::ranges::count(addresses_, address) != 0 ? &way_ : nullptr;
  }
  std::unique_ptr<Socket> connect(const HostAndPort& address, std::size_t choice, Signal& ready) override {
    return system_network().connect(address, choice, ready);
  }

 private:
  struct Way final : Network {
    explicit Way(std::optional<int> its_door) : door(its_door) {}

    std::unique_ptr<Socket> connect(const HostAndPort& /*address*/, std::size_t /*choice*/,
                                    Signal& ready) override {
      return adopt_socket(pass_socket(*door).get(), ready);
    }

    const std::optional<int> door;
  };

  const std::vector<std::string> addresses_;
  Way way_;
};

}  // namespace fablock::detail
