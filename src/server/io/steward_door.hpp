// How the steward beside a server connects to it, with neither TCP nor TLS. Every row passes between the two
// twice. The steward makes a pair of Unix sockets, and sends one of them through a socket that it has
// inherited from its server. Nobody else has that door, and whoever has it was given the secret too.
//
// Such a connection carries the same messages as any other, and the steward's life is revoked on it alike.
#pragma once

#include <asio/posix/stream_descriptor.hpp>

#include "platform/descriptor.hpp"
#include "server/io/pipe.hpp"
#include "server/io/threaded_loop.hpp"
#include "wire/framing.hpp"

namespace fablock::detail::server {

// The core reads and writes the socket itself, so a message needs no lock, and no other thread's turn.
class LocalPipe final : public Pipe, public std::enable_shared_from_this<LocalPipe> {
 public:
  // They are steps of the core.
  struct Events {
    Step arrived, drained;
    std::function<void(const Error&)> broke;
  };

  // `first_bytes` have been read from the socket already. It throws std::system_error if the context cannot
  // take another socket.
  LocalPipe(ThreadedLoop& loop, asio::io_context& context, const Descriptor& socket, View first_bytes,
            Events events);

  std::optional<View> take_message() override;
  void serve_first() override {}
  void send(View head, View body) override { framing_.send(head, body); }
  std::size_t unsent_bytes() const override { return framing_.unsent_bytes(); }
  void flush_here() override { flush(); }
  void flush() override;
  void close() override;

 private:
  using Wait = asio::posix::stream_descriptor::wait_type;

  // Both throw if the connection has broken.
  void read();
  void write();
  void await(Wait what, bool LocalPipe::*flag, Step then);
  void end(const Error& error);

  ThreadedLoop& loop_;
  const Events events_;
  asio::posix::stream_descriptor socket_;
  word::Framing framing_{word::Side::server, {}};
  Bytes first_bytes_, input_;
  bool awaits_bytes_ = false, awaits_room_ = false;
  bool backlogged_ = false;
};

// One door serves all of a process's stripes. It is used on one context's thread.
class StewardDoor {
 public:
  // A socket, and all that has been read from it, which is at least its first message.
  struct Call {
    Descriptor socket;
    Bytes bytes{};
  };
  // The message is empty if it is malformed.
  using TakeIn = std::function<void(std::shared_ptr<const Call> call, View first_message)>;

  // The door stays its caller's, who keeps its other end open too.
  StewardDoor(asio::io_context& context, int door, TakeIn take_in);

 private:
  struct Caller;

  void await_call();
  void listen_to(const std::shared_ptr<Caller>& caller);

  asio::posix::stream_descriptor door_;
  const TakeIn take_in_;
};

}  // namespace fablock::detail::server
