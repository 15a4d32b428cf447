// Which users of this machine may serve a pool that has no secret. Anybody can listen on a port that a server
// has left, and repeat what a client tells it. So once a pool has been welcomed, it deals only with the users
// who serve its stripes, and with those who may write the servers' files anyway. Thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "platform/file_access.hpp"

namespace fablock::detail::word {

class ServerUsers {
 public:
  // For a welcome that the pool believes. Until the first, every user passes.
  void note(std::uint32_t stripe, uid_t user, FileAccess file);
  // Fails with Errc::unavailable, since the right server may come back to that port.
  void require_allowed(uid_t user) const;

 private:
  struct Server {
    uid_t user;
    FileAccess file;
  };

  mutable std::mutex mutex_;
  std::map<std::uint32_t, Server> latest_;  // Of each stripe.
};

}  // namespace fablock::detail::word
