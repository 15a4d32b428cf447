// The network of a steward, whose links to the server beside it go through that server's door.
#pragma once

#include "platform/network.hpp"
#include "platform/passed_socket.hpp"

namespace fablock::detail {

class NetworkWithDoor final : public Network {
 public:
  // `server` is HOST:PORT. With no door, this is the system's network.
  NetworkWithDoor(std::string server, std::optional<int> door) : server_(std::move(server)), way_(door) {}

  Network* private_way(const std::string& address) override {
    return way_.door && address == server_ ? &way_ : nullptr;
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

  const std::string server_;
  Way way_;
};

}  // namespace fablock::detail
