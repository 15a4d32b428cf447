// Lines that a peer reads with each of its beats, for threads that wait long for a change there. So such a
// wait costs no wake-up and no round trip of its own.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "fabric/fabric.hpp"

namespace fablock::detail {

class Lookout {
 public:
  // It is shown each reading, on the thread that beats, so it must not block or use the platform. If it gives
  // true, the roster's signal is raised.
  using Reader = std::function<bool(const Line&)>;

  // Has a line read while it lasts. A beat must wait for no server but the seats', so over a network the line
  // must be on their stripe.
  class Post {
   public:
    Post(Lookout& lookout, Address line, Reader reader);
    Post(const Post&) = delete;
    ~Post();

    // False if the lookout has too many, or the peer has stopped beating.
    bool manned() const { return manned_; }

   private:
    friend Lookout;

    Lookout& lookout_;
    const Address line_;
    const Reader reader_;
    bool manned_ = false;
  };

  // For the heartbeat. It takes a fence between the first two.
  void request(Fabric& fabric);
  bool show(Fabric& fabric);
  void close();

 private:
  static constexpr std::size_t kMostPosts = 32;

  std::vector<Address> requested_;
  std::mutex mutex_;  // Guards the rest. A beat never waits for it, since its holder may have lost its core.
  std::vector<const Post*> posts_;
  bool closed_ = false;
};

}  // namespace fablock::detail
