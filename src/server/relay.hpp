// Carries the lanes of a host's senders to each server over one trunk, so that their requests share packets.
// It keeps nothing and decides nothing: a client that loses it connects by itself.
#pragma once

#include <functional>
#include <string>

#include "platform/signal.hpp"
#include "wire/secret.hpp"

namespace fablock::detail::word {

class Relay {
 public:
  using Report = std::function<void(const std::string&)>;

  // It serves, on tasks of its own, this user's clients that have the same secret and whose URL begins with
  // one of this one's addresses. Fails with Errc::already_exists if this user has a relay for one of them.
  Relay(
      const std::string& url, const Secret& secret, Report report = [](const std::string&) {});
  Relay(const Relay&) = delete;
  ~Relay();

 private:
  Signal signal_;
  std::atomic<bool> stopping_{false};
  std::unique_ptr<Activity> task_;
};

}  // namespace fablock::detail::word
