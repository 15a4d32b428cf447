#include "server/io/local_user.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <cstring>

#include "platform/fail.hpp"

namespace fablock::detail::server {
namespace {

using asio::ip::tcp;

void put_address(const tcp::endpoint& endpoint, __be32* into) {
  const auto put = [&](const auto& bytes) { std::memcpy(into, bytes.data(), bytes.size()); };
  endpoint.address().is_v4() ? put(endpoint.address().to_v4().to_bytes())
                             : put(endpoint.address().to_v6().to_bytes());
}

// Asks the kernel, as ss(8) does.
uid_t owner_of_other_end(const tcp::socket& socket) {
  const tcp::endpoint ours = socket.local_endpoint(), theirs = socket.remote_endpoint();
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
  if (!kernel && errno != EAFNOSUPPORT && errno != EPROTONOSUPPORT)
    fail_errno("cannot ask who has connected");
  const bool answered = kernel && send(kernel.get(), &request, sizeof request, 0) > 0 &&
                        recv(kernel.get(), &reply, sizeof reply, MSG_DONTWAIT) == sizeof reply &&
                        reply.head.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  // A socket that has been closed shows as root's.
  if (!answered || reply.body.idiag_state != TCP_ESTABLISHED || reply.body.idiag_inode == 0) {
    fail(Errc::refused, "it cannot tell which user has connected, so both ends need --secret-file");
  }
  return reply.body.idiag_uid;
}

}  // namespace

Intent local_access(const tcp::socket& socket, const Medium& file) {
  const uid_t user = owner_of_other_end(socket);
  if (const FileAccess::Rights rights = file.access().rights_of(user); rights.read)
    return rights.write ? Intent::write : Intent::read;
  fail(Errc::refused, "user ", user,
       " may not read and write its file: share a secret with --secret-file, or widen the file's mode");
}

word::Bytes as_readers(word::View message) {
  word::Reader reader(message);
  const auto verb = reader.take<word::Verb>();
  if (verb == word::Verb::mirror) fail(Errc::refused, "a user who may only read its file cannot be a mirror");
  if (verb != word::Verb::attach) return {message.begin(), message.end()};
  auto [attach] = reader.take_last<word::Attach>();
  attach.read_only = 1;
  attach.urgent = 0;
  return word::message(verb, attach);
}

word::Bytes describe_access(const Medium& file) {
  const FileAccess access = file.access();
  word::Bytes described;
  described.reserve(kLineBytes + access.list().size());
  word::put(described, access.owner(), access.group(), access.mode());
  word::put_bytes(described, std::as_bytes(std::span(access.list())));
  return described;
}

// While the file is private, only root, its owner and this user can be the other mirror.
void take_access(const Medium& file, word::View described) {
  if (described.empty() || (file.status().st_mode & ACCESSPERMS) != kNewFileMode) return;
  word::Reader reader(described);
  const auto owner = reader.take<uid_t>();
  const auto group = reader.take<gid_t>();
  const auto mode = reader.take<mode_t>();
  const auto* const list = reinterpret_cast<const char*>(reader.rest().data());
  FileAccess(owner, group, mode, {list, list + reader.rest().size()}).give_to(file.descriptor());
}

}  // namespace fablock::detail::server
