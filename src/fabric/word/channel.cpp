#include "fabric/word/channel.hpp"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <asio/post.hpp>

#include "platform/system.hpp"

namespace fablock::detail::word {

Loop::Loop(std::string_view name)
    : thread_(system_platform().start_thread(name, [this] { context.run(); })) {}

void Loop::stop() {
  context.stop();
  thread_.reset();
}

std::string reason_for(const std::error_code& code) {
  return code == asio::error::eof ? "the connection was closed"
                                  : std::system_category().message(code.value());
}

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

void Channel::start(std::weak_ptr<Listener> listener) {
  listener_ = std::move(listener);
  std::error_code code;
  socket_.non_blocking(true, code);
  if (code) return broke(code);
  pump();
}

void Channel::send(View message) {
  const std::lock_guard lock(writing_);
  if (framing_.greeted()) framing_.wrap(message, output_);
}

void Channel::flush() {
  const std::lock_guard lock(writing_);
  if (closed_) return;
  write_some();
  if (!output_.empty()) asio::post(executor(), [self = shared_from_this()] { self->pump(); });
}

std::size_t Channel::unsent_bytes() const {
  const std::lock_guard lock(writing_);
  return output_.size();
}

void Channel::pump() {
  const std::shared_ptr<Channel> self = shared_from_this();
  const std::shared_ptr<Listener> listener = listener_.lock();
  if (!listener || closed_) return;
  write();
  try {
    deliver(*listener);
  } catch (const Error& error) {
    return close(error);
  }
  if (closed_) return;
  if (destination_ != nullptr) return move();
  write();
  if (!closed_ && !reading_ && listener->wants_message()) read();
}

// Returns with the listener either sated or waiting for bytes that have not arrived.
void Channel::deliver(Listener& listener) {
  if (!framing_.greeted()) {
    if (!framing_.take_greeting()) return;
    listener.on_greeting();
  }
  while (!closed_ && destination_ == nullptr) {
    if (!listener.wants_message()) write();
    if (closed_ || !listener.wants_message()) return;
    const std::optional<View> message = framing_.take_message();
    if (!message) return;
    listener.on_message(*message);
  }
}

void Channel::write() {
  if (awaiting_room_ || closed_) return;
  std::unique_lock lock(writing_);
  const std::error_code code = write_some();
  if (output_.empty()) return;
  lock.unlock();
  if (code) return broke(code);
  awaiting_room_ = true;
  socket_.async_wait(tcp::socket::wait_write, [self = shared_from_this()](const std::error_code&) {
    self->awaiting_room_ = false;
    self->pump();
  });
}

// The caller holds the mutex. Asio's own calls on a socket are for one thread.
std::error_code Channel::write_some() {
  if (output_.empty()) return {};
  const ssize_t written =
      ::send(socket_.native_handle(), output_.data(), output_.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (written < 0) return {errno == EAGAIN ? 0 : errno, std::system_category()};
  output_.erase(output_.begin(), output_.begin() + written);
  return {};
}

void Channel::read() {
  reading_ = true;
  const std::span<std::byte> space = framing_.space();
  socket_.async_read_some(asio::buffer(space.data(), space.size()),
                          [self = shared_from_this()](const std::error_code& code, std::size_t size) {
                            self->reading_ = false;
                            if (code) return self->broke(code);
                            self->framing_.received(size);
                            self->pump();
                          });
}

void Channel::move() {
  Loop& loop = *std::exchange(destination_, nullptr);
  if (reading_ || awaiting_room_) return pump();  // A handler of this loop is still to come.
  std::error_code code;
  const tcp protocol = socket_.local_endpoint(code).protocol();
  if (code) return broke(code);
  socket_ = tcp::socket(loop.context, protocol, socket_.release());
  asio::post(loop.context, [self = shared_from_this()] { self->start(self->listener_); });
}

void Channel::broke(const std::error_code& code) { close({Errc::unavailable, reason_for(code)}); }

void Channel::close(const Error& error) {
  if (const std::lock_guard lock(writing_); std::exchange(closed_, true)) return;
  const std::shared_ptr<Channel> self = shared_from_this();
  if (const std::shared_ptr<Listener> listener = listener_.lock()) listener->on_close(error);
  const std::lock_guard lock(writing_);
  write_some();
  std::error_code ignored;
  socket_.close(ignored);
}

}  // namespace fablock::detail::word
