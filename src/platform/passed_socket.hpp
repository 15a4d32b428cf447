// Connects two processes that already share a Unix socket for messages, which is called the door.
#pragma once

#include <fcntl.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <system_error>

#include "platform/descriptor.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {

// One byte, with room for one descriptor beside it.
struct DoorMessage {
  DoorMessage() = default;
  DoorMessage(const DoorMessage&) = delete;

  char byte = 0;
  iovec part{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr head{nullptr, 0, &part, 1, control.data(), control.size(), 0};
};

// Makes a stream, sends its other end through the door, and gives this one. It never waits, and fails with
// Errc::unavailable.
inline Descriptor pass_socket(int door) {
  const NoCancel no_cancel;
  std::array<int, 2> ends{-1, -1};
  const bool made = socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data()) == 0;
  Descriptor near(ends[0]);
  const Descriptor far(ends[1]);
  constexpr int kBufferBytes = 1 << 20;  // The kernel may allow less.
  for (const int end : ends) {
    if (made) setsockopt(end, SOL_SOCKET, SO_SNDBUF, &kBufferBytes, sizeof kBufferBytes);
  }
  DoorMessage message;
  cmsghdr* const rights = CMSG_FIRSTHDR(&message.head);
  *rights = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), &ends[1], sizeof(int));
  if (!made || sendmsg(door, &message.head, MSG_NOSIGNAL | MSG_DONTWAIT) < 0)
    fail(Errc::unavailable, std::system_category().message(errno));
  return near;
}

// The next socket that has come through the door. It is empty if there is none, or no room for it.
inline Descriptor take_socket(int door) {
  DoorMessage message;
  int socket = -1;
  if (recvmsg(door, &message.head, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) > 0) {
    const cmsghdr* const rights = CMSG_FIRSTHDR(&message.head);
    if (rights != nullptr && rights->cmsg_type == SCM_RIGHTS && rights->cmsg_len >= CMSG_LEN(sizeof socket))
      std::memcpy(&socket, CMSG_DATA(rights), sizeof socket);
  }
  return Descriptor(socket);
}

// Gives one of Asio's sockets a copy of the descriptor, or throws std::system_error.
void assign_copy(auto& socket, int descriptor, const auto&... protocol) {
  const int copy = fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  if (copy < 0) throw std::system_error(errno, std::system_category());
  if (std::error_code code; socket.assign(protocol..., copy, code)) {
    const Descriptor closed(copy);
    throw std::system_error(code);
  }
}

}  // namespace fablock::detail
