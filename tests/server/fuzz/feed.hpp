// Feeds a byte stream to a server's framing and its whole core, with no socket or file in between.
#pragma once

#include "server/core/front_end.hpp"
#include "server/core/lone.hpp"
#include "sim/fake/manual_loop.hpp"
#include "sim/fake/memory_disk.hpp"

namespace fablock::test {

class Feeder : detail::server::Network {
 public:
  using Bytes = detail::word::Bytes;
  using View = detail::word::View;

  // Whole conversations that a server accepts, to mutate.
  static std::vector<Bytes> examples();

  // Gives the number of good replies. A refusal ends the stream. Anything that is thrown is a bug.
  std::size_t feed(View stream, std::size_t chunk_bytes);

 private:
  using ConnectionId = detail::server::ConnectionId;

  struct Server {
    explicit Server(Network& network);

    detail::server::ManualLoop loop;
    detail::server::MemoryDisk disk;
    detail::server::Lone lone;
    detail::server::FrontEnd front_end;
  };

  void listen(Handler& handler) override { handler_ = &handler; }
  ConnectionId connect(const std::string& /*address*/, Handler& /*handler*/) override { return 0; }
  void hand_over(ConnectionId /*connection*/, Handler& /*handler*/) override {}
  void send(ConnectionId connection, View head, View body) override;
  std::size_t unsent_bytes(ConnectionId /*connection*/) override { return 0; }
  void set_paused(ConnectionId /*connection*/, bool /*paused*/) override {}
  void close(ConnectionId /*connection*/) override { closed_ = true; }

  std::optional<Server> server_;
  Handler* handler_ = nullptr;
  ConnectionId connection_ = 0;
  bool closed_ = false;
  std::size_t replies_ = 0;
};

}  // namespace fablock::test
