// Carries the connections of a host's senders to each server over one trunk, so that their requests share
// packets. It keeps nothing and decides nothing: a client that loses it connects by itself.
#pragma once

#include <memory>
#include <string>

namespace fablock::detail::word {

class Relay {
 public:
  // It serves on a thread of its own, for the clients that spell a server's address as the URL does. Fails
  // with Errc::already_exists if this user has a relay for one of them.
  explicit Relay(const std::string& url);
  Relay(const Relay&) = delete;
  ~Relay();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace fablock::detail::word
