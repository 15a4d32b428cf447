#include "platform/socket_owner.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <asio/ip/tcp.hpp>
#include <cstring>

#include "platform/descriptor.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

using asio::ip::tcp;

[[noreturn]] void fail_to_ask() {
  fail(Errc::unavailable, "cannot ask who is at the other end: ", std::system_category().message(errno));
}

// `get` is getsockname(2) or getpeername(2).
tcp::endpoint end_of(int socket, decltype(&getsockname) get) {
  tcp::endpoint end;
  auto size = static_cast<socklen_t>(end.capacity());
  if (get(socket, end.data(), &size) != 0) fail_to_ask();
  if (end.address().is_v6() && end.address().to_v6().is_v4_mapped())
    end.address(make_address_v4(asio::ip::v4_mapped, end.address().to_v6()));
  return end;
}

void put_address(const tcp::endpoint& endpoint, __be32* into) {
  const auto put = [&](const auto& bytes) { std::memcpy(into, bytes.data(), bytes.size()); };
  endpoint.address().is_v4() ? put(endpoint.address().to_v4().to_bytes())
                             : put(endpoint.address().to_v6().to_bytes());
}

}  // namespace

// It asks the kernel, as ss(8) does.
std::optional<uid_t> owner_of_other_end(int socket) {
  ucred unix_peer{};
  socklen_t size = sizeof unix_peer;
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &unix_peer, &size) == 0 && unix_peer.pid != 0)
    return unix_peer.uid;
  const tcp::endpoint ours = end_of(socket, getsockname), theirs = end_of(socket, getpeername);
  if (!ours.address().is_loopback() && !theirs.address().is_loopback()) return std::nullopt;
  struct {
    nlmsghdr head;
    inet_diag_req_v2 body;
  } request{};
  request.head = {sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0};
  request.body.sdiag_family = theirs.protocol().family();
  request.body.sdiag_protocol = IPPROTO_TCP;
  request.body.id.idiag_sport = htons(theirs.port());
  request.body.id.idiag_dport = htons(ours.port());
  put_address(theirs, request.body.id.idiag_src);
  put_address(ours, request.body.id.idiag_dst);
  std::ranges::fill(request.body.id.idiag_cookie, INET_DIAG_NOCOOKIE);

  struct {
    nlmsghdr head;
    inet_diag_msg body;
  } reply{};
  const Descriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!kernel && (errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == ENOBUFS)) fail_to_ask();
  if (!kernel || send(kernel.get(), &request, sizeof request, 0) < 0) return std::nullopt;
  const bool answered = recv(kernel.get(), &reply, sizeof reply, MSG_DONTWAIT) == sizeof reply &&
                        reply.head.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  // A socket that has been closed shows as root's.
  const bool is_open = answered && reply.body.idiag_state == TCP_ESTABLISHED && reply.body.idiag_inode != 0;
  return is_open ? reply.body.idiag_uid : kUnknownUser;
}

}  // namespace fablock::detail
