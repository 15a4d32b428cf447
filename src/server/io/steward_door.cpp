#include "server/io/steward_door.hpp"

#include "platform/passed_socket.hpp"
#include "server/io/tcp.hpp"

namespace fablock::detail::server {
namespace {

constexpr std::size_t kFirstReadBytes = 4 << 10, kLargestReadBytes = 256 << 10;
// A sender that has queued this much may be waiting to hear that it has gone.
constexpr std::size_t kBacklogBytes = 64 << 10;

[[noreturn]] void fail_broken() { throw broken({errno, std::system_category()}); }

}  // namespace

LocalPipe::LocalPipe(ThreadedLoop& loop, asio::io_context& context, const Descriptor& socket, Events events)
    : loop_(loop), events_(std::move(events)), socket_(context), input_(kFirstReadBytes) {
  assign_copy(socket_, socket.get());
}

std::optional<View> LocalPipe::take_message() try {
  std::optional<View> message = framing_.take_message();
  for (; !message && !awaits_bytes_ && socket_.is_open(); message = framing_.take_message()) read();
  return message;
} catch (const Error& error) {
  end(error);
  return std::nullopt;
}

void LocalPipe::read() {
  const ssize_t size = recv(socket_.native_handle(), input_.data(), input_.size(), MSG_DONTWAIT);
  if (size == 0) throw broken(asio::error::eof);
  if (size < 0 && errno != EAGAIN) fail_broken();
  if (size > 0) framing_.receive(View(input_).first(size));
  if (size < std::ssize(input_)) return await(Wait::wait_read, &LocalPipe::awaits_bytes_, events_.arrived);
  input_.resize(std::min(4 * input_.size(), kLargestReadBytes));
}

void LocalPipe::flush() try {
  backlogged_ |= unsent_bytes() >= kBacklogBytes;
  if (awaits_room_ || !socket_.is_open()) return;
  write();
  if (unsent_bytes() != 0) {
    backlogged_ = true;
    await(Wait::wait_write, &LocalPipe::awaits_room_, [this] { flush(); });
  } else if (std::exchange(backlogged_, false)) {
    loop_.post(events_.drained);
  }
} catch (const Error& error) {
  end(error);
}

void LocalPipe::write() {
  const View output = framing_.output();
  if (output.empty()) return;
  const ssize_t size =
      ::send(socket_.native_handle(), output.data(), output.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (size < 0 && errno != EAGAIN) fail_broken();
  if (size > 0) framing_.sent(size);
}

void LocalPipe::await(Wait what, bool LocalPipe::*flag, Step then) {
  this->*flag = true;
  socket_.async_wait(what, [self = shared_from_this(), gate = loop_.gate(), flag,
                            then = std::move(then)](const std::error_code&) {
    gate->pass([&] {
      self->loop_.dispatch([self, flag, then] {
        *self.*flag = false;
        then();
      });
    });
  });
}

void LocalPipe::end(const Error& error) {
  close();
  loop_.post([broke = events_.broke, error] { broke(error); });
}

void LocalPipe::close() {
  if (socket_.is_open()) std::ignore = attempt([this] { write(); });
  std::error_code ignored;
  socket_.close(ignored);
}

StewardDoor::StewardDoor(ThreadedLoop& loop, int door, std::function<void(const Descriptor&)> take_in)
    : loop_(loop), door_(loop.own_context()), take_in_(std::move(take_in)) {
  assign_copy(door_, door);
  await_call();
}

// A call that finds the server short of descriptors is closed, and the steward makes another.
void StewardDoor::await_call() {
  door_.async_wait(asio::posix::stream_descriptor::wait_read, [this](const std::error_code& cancelled) {
    if (cancelled) return;
    const auto socket = std::make_shared<Descriptor>(take_socket(door_.native_handle()));
    await_call();
    if (*socket) loop_.dispatch([this, socket] { take_in_(*socket); });
  });
}

}  // namespace fablock::detail::server
