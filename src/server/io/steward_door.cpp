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

LocalPipe::LocalPipe(ThreadedLoop& loop, asio::io_context& context, const Descriptor& socket,
                     View first_bytes, Events events)
    : loop_(loop),
      events_(std::move(events)),
      socket_(context),
      first_bytes_(first_bytes.begin(), first_bytes.end()),
      input_(kFirstReadBytes) {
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
  if (!first_bytes_.empty()) return framing_.receive(std::exchange(first_bytes_, {}));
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

struct StewardDoor::Caller {
  asio::posix::stream_descriptor socket;
  Bytes bytes{}, input = Bytes(kFirstReadBytes);
  word::Framing framing{word::Side::server, {}};
};

StewardDoor::StewardDoor(asio::io_context& context, int door, TakeIn take_in)
    : door_(context), take_in_(std::move(take_in)) {
  assign_copy(door_, door);
  await_call();
}

// A call that finds the server short of descriptors is closed, and the steward makes another.
void StewardDoor::await_call() {
  door_.async_wait(asio::posix::stream_descriptor::wait_read, [this](const std::error_code& cancelled) {
    if (cancelled) return;
    const Descriptor socket = take_socket(door_.native_handle());
    await_call();
    try {
      const auto caller =
          std::make_shared<Caller>(Caller{asio::posix::stream_descriptor(door_.get_executor())});
      assign_copy(caller->socket, socket.get());
      listen_to(caller);
    } catch (const std::system_error&) {
      return;
    }
  });
}

void StewardDoor::listen_to(const std::shared_ptr<Caller>& caller) {
  const auto then = [this, caller](const std::error_code& broken, std::size_t size) {
    const View read = View(caller->input).first(size);
    word::put_bytes(caller->bytes, read);
    const auto first = attempt([&] { return caller->framing.receive(read), caller->framing.take_message(); });
    if (broken) return;
    if (first && !*first) return listen_to(caller);
    take_in_(
        std::make_shared<const Call>(Call{Descriptor(caller->socket.release()), std::move(caller->bytes)}),
        first ? **first : View());
  };
  caller->socket.async_read_some(asio::buffer(caller->input.data(), caller->input.size()), then);
}

}  // namespace fablock::detail::server
