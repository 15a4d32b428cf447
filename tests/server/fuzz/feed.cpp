#include "tests/server/fuzz/feed.hpp"

#include "wire/framing.hpp"

namespace fablock::test {

using namespace detail;
using namespace detail::word;

namespace {

constexpr PoolSpec kSpec{.seats = 8, .stripe_bytes = 1 << 28, .table_bytes = 1 << 16};

server::StoreOptions store_options() { return {.label = {kSpec, 1, true}, .memory = true}; }

server::Disk& formatted(server::Disk& disk) {
  server::Store::create(disk, store_options(), server::kMinLogBytes);
  return disk;
}

Bytes conversation(Role role, std::uint8_t restoring, const std::vector<Bytes>& requests) {
  Framing client(Side::client, std::nullopt);
  Attach attach;
  attach.role = role;
  attach.life = ~Life{0};
  attach.restoring = restoring;
  client.send(message(Verb::attach, attach));
  for (const Bytes& request : requests) client.send(request);
  return {client.output().begin(), client.output().end()};
}

// One with no number is relaxed.
Bytes run(std::optional<std::uint64_t> number, const std::vector<word::Access>& accesses) {
  Bytes request = message(number ? Verb::run : Verb::relaxed_run);
  if (number) RunHead{*number, 0}.put(request);
  AccessWriter writer;
  for (const word::Access& access : accesses) writer.put(request, access);
  return request;
}

}  // namespace

std::vector<Bytes> Feeder::examples() {
  const Bytes data(100, std::byte{7});
  const Bytes reads = run(0, {{Operation::read, 4096, 64}, {Operation::read, kSpec.size() - 9, 9}});
  const Bytes writes = run(1, {{Operation::pinned_read, 4096, 64},
                               {Operation::write, 4099, 100, data.data()},
                               {Operation::discard, kSpec.table_bytes + 100, 10000}});
  const Bytes relaxed = run({}, {{kVolatileWrite, 8150, 100, data.data()},
                                 {kVolatileRead, 8000, 300},
                                 {kRelaxedRead, kSpec.size() - 9, 9}});
  return {conversation(Role::peer, 0, {writes, writes, reads}), conversation(Role::observer, 0, {reads}),
          conversation(Role::control, 0,
                       {message(Verb::read_revocations, Seat{1}, Seat{7}),
                        message(Verb::next_written, Address{4099}, Address{1 << 17}),
                        message(Verb::revoke, Seat{7}, Ended{.life = 1})}),
          conversation(Role::control, 1,
                       {message(Verb::find_damage, std::uint64_t{0}),
                        message(Verb::begin_restore, std::uint64_t{1}), message(Verb::end_restore)}),
          conversation(Role::peer, 0, {relaxed, writes, relaxed})};
}

Feeder::Server::Server(Network& network)
    : lone(loop, formatted(disk), store_options()), front_end(loop, network, lone, {kSpec}) {
  loop.run_until_idle();
}

std::size_t Feeder::feed(View stream, std::size_t chunk_bytes) {
  // A conversation may leave a server that refuses everybody.
  server_.emplace(static_cast<Network&>(*this));
  ++connection_;
  closed_ = false;
  replies_ = 0;
  Framing framing(Side::server, std::nullopt);
  while (!stream.empty() && !closed_) {
    const View chunk = stream.first(std::min(stream.size(), chunk_bytes));
    stream = stream.subspan(chunk.size());
    closed_ = !attempt([&] { framing.receive(chunk); });
    while (!closed_) {
      const Result<std::optional<View>> request = attempt([&] { return framing.take_message(); });
      closed_ = !request;
      if (closed_ || !*request) break;
      handler_->on_message(connection_, **request);
    }
    server_->loop.run_until_idle();
  }
  return replies_;
}

void Feeder::send(ConnectionId /*connection*/, View head, View body) {
  if (head.size() + body.size() > kMaxMessageBytes) throw std::logic_error("a reply is over the limit");
  if (static_cast<Status>(head[0]) == Status::ok) ++replies_;
}

}  // namespace fablock::test
