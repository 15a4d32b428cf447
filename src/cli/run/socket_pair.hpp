#pragma once

#include <sys/socket.h>

#include <array>

#include "platform/descriptor.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {

// For messages between this process and a child that it is about to fork.
struct SocketPair {
  SocketPair() {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
      detail::fail_errno("socketpair");
    near = detail::Descriptor(ends[0]);
    far = detail::Descriptor(ends[1]);
  }

  detail::Descriptor near, far;
};

}  // namespace fablock::cli
