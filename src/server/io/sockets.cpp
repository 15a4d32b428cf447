#include "server/io/sockets.hpp"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <asio/connect.hpp>

#include "fabric/word/framing.hpp"
#include "fabric/word/url.hpp"

namespace fablock::detail::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatrolEvery = 250ms;
constexpr Duration kAcceptRetry = 10ms;
// A connection whose other end has acknowledged no packet for this long is dropped. The kernel of a paused
// process still acknowledges, but only until its buffer is full.
constexpr std::chrono::milliseconds kLinkTimeout = 3s;
constexpr std::size_t kSmallReadBytes = 4 << 10, kLargeReadBytes = 256 << 10;
constexpr std::size_t kMaxMirrorMessageBytes = 8 << 20;
// A handler that has queued this much may be waiting to hear that it has gone.
constexpr std::size_t kBacklogBytes = 64 << 10;

void configure(tcp::socket& socket) {
  const auto set = [&](int level, int option, int value) {
    setsockopt(socket.native_handle(), level, option, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(kLinkTimeout.count()));
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
}

// Asio's own messages cannot be had while the process exits.
Error broken(const std::error_code& code) {
  return {Errc::unavailable, code == asio::error::eof ? "the connection was closed"
                                                      : std::system_category().message(code.value())};
}

tcp::acceptor bind(asio::io_context& context, const tcp::endpoint& address) {
  try {
    tcp::acceptor acceptor(context, address);
    fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    return acceptor;
  } catch (const std::system_error& error) {
    fail(Errc::system, "cannot listen on ", address, ": ", error.code().message());
  }
}

}  // namespace

tcp::endpoint resolve(const std::string& address) {
  const auto [host, port] = word::split_address(address);
  asio::io_context context;
  std::error_code code;
  const auto results = tcp::resolver(context).resolve(host, port, tcp::resolver::numeric_service, code);
  if (code) fail(Errc::unavailable, "cannot find the host ", host, ": ", code.message());
  for (const auto& result : results) {
    if (result.endpoint().address().is_v4()) return result;
  }
  return *results.begin();
}

struct Sockets::Connection {
  Connection(ConnectionId id, tcp::socket socket, word::Side side, const word::Secret& secret,
             Handler& handler)
      : id(id), socket(std::move(socket)), framing(side, secret), handler(&handler) {}

  // What the socket takes at once.
  std::error_code write_some() {
    const View output = framing.output();
    if (output.empty() || !connected) return {};
    const ssize_t size =
        ::send(socket.native_handle(), output.data(), output.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (size < 0) return {errno == EAGAIN ? 0 : errno, std::system_category()};
    framing.sent(size);
    return {};
  }

  const ConnectionId id;
  tcp::socket socket;
  word::Framing framing;
  Handler* handler;
  Bytes input = Bytes(kSmallReadBytes);
  bool connected = false, closed = false, stranger = false, paused = false;
  bool reading = false, awaiting_room = false, flush_due = false, backlogged = false;
};

Sockets::Sockets(ThreadedLoop& loop, const tcp::endpoint& address, const word::Secret& secret, Screen screen)
    : loop_(loop), secret_(secret), screen_(std::move(screen)), acceptor_(bind(loop.context(), address)) {}

Sockets::~Sockets() {
  while (!connections_.empty()) close(connections_.begin()->first);
}

Sockets::Connection* Sockets::find(ConnectionId connection) {
  const auto found = connections_.find(connection);
  return found == connections_.end() ? nullptr : found->second.get();
}

void Sockets::listen(Handler& handler) {
  listener_ = &handler;
  accept();
  patrol();
}

void Sockets::accept() {
  acceptor_.async_accept([this](const std::error_code& code, tcp::socket socket) {
    if (code) {
      // The usual cause is a lack of descriptors.
      drop_strangers(loop_.now() - kPatrolEvery);
      return loop_.post_at(loop_.now() + kAcceptRetry, [this] { accept(); });
    }
    if (strangers_.size() >= kMaxStrangers) close(strangers_.begin()->first);
    const ConnectionId id = ++last_id_;
    const auto connection =
        std::make_shared<Connection>(id, std::move(socket), word::Side::server, secret_, *listener_);
    connection->stranger = true;
    connections_[id] = connection;
    strangers_[id] = loop_.now();
    begin(connection);
    accept();
  });
}

void Sockets::patrol() {
  drop_strangers(loop_.now() - kStrangerTimeout);
  loop_.post_at(loop_.now() + kPatrolEvery, [this] { patrol(); });
}

void Sockets::drop_strangers(Time arrived_before) {
  while (!strangers_.empty() && strangers_.begin()->second < arrived_before) close(strangers_.begin()->first);
}

ConnectionId Sockets::connect(const std::string& address, Handler& handler) {
  const ConnectionId id = ++last_id_;
  const auto connection =
      std::make_shared<Connection>(id, tcp::socket(loop_.context()), word::Side::client, secret_, handler);
  connection->framing.set_limit(kMaxMirrorMessageBytes);
  connections_[id] = connection;
  const auto connected = [this, connection](const std::error_code& code, const tcp::endpoint& theirs) {
    if (connection->closed) return;
    if (code) return broke(*connection, broken(code));
    std::error_code ignored;
    if (connection->socket.local_endpoint(ignored) != theirs) return begin(connection);
    broke(*connection, {Errc::unavailable, "nobody listens there"});
  };
  const Result<> begun = attempt([&] {
    const auto [host, port] = word::split_address(address);
    const auto resolver = std::make_shared<tcp::resolver>(loop_.context());
    resolver->async_resolve(
        host, port, tcp::resolver::numeric_service,
        [this, resolver, connection, connected, host = host](const std::error_code& code, const auto& found) {
          if (connection->closed) return;
          if (code) return broke(*connection, {Errc::unavailable, "cannot find the host " + host});
          asio::async_connect(connection->socket, found, connected);
        });
  });
  if (!begun) loop_.post([this, connection, begun] { broke(*connection, begun.error()); });
  return id;
}

void Sockets::begin(const Shared& connection) {
  configure(connection->socket);
  connection->connected = true;
  flush_soon(*connection);
  read(connection);
}

void Sockets::hand_over(ConnectionId connection, Handler& handler) {
  if (Connection* const found = find(connection)) {
    found->handler = &handler;
    found->framing.set_limit(kMaxMirrorMessageBytes);
  }
}

void Sockets::read(const Shared& connection) {
  if (connection->closed || connection->paused || !connection->connected ||
      std::exchange(connection->reading, true))
    return;
  Bytes& input = connection->input;
  connection->socket.async_read_some(
      asio::buffer(input.data(), input.size()),
      [this, connection, &input](const std::error_code& code, std::size_t size) {
        connection->reading = false;
        if (connection->closed) return;
        if (code) return broke(*connection, broken(code));
        const Result<> received = attempt([&] { connection->framing.receive(View(input).first(size)); });
        if (!received) return refuse(*connection, received.error());
        if (size == input.size() && !connection->stranger) input.resize(std::min(4 * size, kLargeReadBytes));
        // The handshake may have something to say.
        if (secret_ && !connection->framing.output().empty()) flush_soon(*connection);
        deliver(connection);
      });
}

void Sockets::deliver(const Shared& connection) {
  while (!connection->closed && !connection->paused && take_message(*connection)) continue;
  read(connection);
}

bool Sockets::take_message(Connection& connection) {
  const Result<std::optional<View>> message = attempt([&] {
    const std::optional<View> taken = connection.framing.take_message();
    if (taken && connection.stranger) screen_(connection.socket);
    return taken;
  });
  if (!message) refuse(connection, message.error());
  if (!message || !*message) return false;
  if (std::exchange(connection.stranger, false)) strangers_.erase(connection.id);
  connection.handler->on_message(connection.id, **message);
  return true;
}

void Sockets::set_paused(ConnectionId connection, bool paused) {
  Connection* const found = find(connection);
  if (found == nullptr || std::exchange(found->paused, paused) == paused || paused) return;
  loop_.post([this, shared = connections_.at(connection)] { deliver(shared); });
}

void Sockets::send(ConnectionId connection, View head, View body) {
  if (Connection* const found = find(connection)) {
    found->framing.send(head, body);
    flush_soon(*found);
  }
}

std::size_t Sockets::unsent_bytes(ConnectionId connection) {
  const Connection* const found = find(connection);
  return found != nullptr ? found->framing.unsent_bytes() : 0;
}

// What one turn of the loop has for a connection goes in one write.
void Sockets::flush_soon(Connection& connection) {
  if (connection.awaiting_room || std::exchange(connection.flush_due, true)) return;
  unflushed_.push_back(connections_.at(connection.id));
  if (unflushed_.size() > 1) return;
  loop_.post([this] {
    for (const Shared& due : std::exchange(unflushed_, {})) flush(due);
  });
}

void Sockets::flush(const Shared& connection) {
  connection->flush_due = false;
  if (connection->closed) return;
  connection->backlogged |= connection->framing.unsent_bytes() >= kBacklogBytes || !connection->connected;
  if (!connection->connected) return;
  if (const std::error_code code = connection->write_some()) return broke(*connection, broken(code));
  if (!connection->framing.output().empty()) {
    connection->awaiting_room = connection->backlogged = true;
    return connection->socket.async_wait(tcp::socket::wait_write, [this, connection](const std::error_code&) {
      connection->awaiting_room = false;
      flush(connection);
    });
  }
  if (connection->framing.unsent_bytes() == 0 && std::exchange(connection->backlogged, false)) {
    connection->handler->on_drained(connection->id);
  }
}

void Sockets::close(ConnectionId connection) {
  const auto taken = connections_.extract(connection);
  if (!taken) return;
  strangers_.erase(connection);
  Connection& closing = *taken.mapped();
  closing.closed = true;
  closing.write_some();
  std::error_code ignored;
  closing.socket.close(ignored);
}

// Any other error is a passing one, and the client tries again.
void Sockets::refuse(Connection& connection, const Error& error) {
  if (error.code() == Errc::refused) connection.framing.send(word::refusal(error));
  broke(connection, error);
}

void Sockets::broke(Connection& connection, const Error& error) {
  if (connection.closed) return;
  close(connection.id);
  if (!connection.stranger) connection.handler->on_closed(connection.id, error);
}

}  // namespace fablock::detail::server
