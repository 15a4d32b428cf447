#include "tests/server/fuzz/feed.hpp"

namespace fablock::test {

using namespace detail;
using namespace detail::word;

namespace {

Bytes conversation(Role role, std::uint8_t restoring, const std::vector<Bytes>& requests) {
  Framing client(Side::client, std::nullopt);
  Bytes stream = client.greeting();
  Attach attach;
  attach.role = role;
  attach.life = ~Life{0};
  attach.restoring = restoring;
  client.wrap(message(Verb::attach, attach), stream);
  for (const Bytes& request : requests) client.wrap(request, stream);
  return stream;
}

}  // namespace

std::vector<Bytes> Feeder::examples() {
  const Bytes data(100, std::byte{7});
  Bytes reads = message(Verb::run);
  put_access(reads, {4096, 64});
  put_access(reads, {small_table().size - 9, 9});
  Bytes writes = reads;
  put_access(writes, {4099, 100, data.data()});
  return {conversation(Role::peer, 0, {writes, message(Verb::run), reads}),
          conversation(Role::observer, 0, {reads}),
          conversation(Role::control, 0,
                       {message(Verb::read_revocations, Seat{1}, Seat{7}), message(Verb::witness, Mark{}),
                        message(Verb::next_written, Address{4099}, Address{1 << 16}),
                        message(Verb::revoke, Seat{7}, Ended{.life = 1})}),
          conversation(Role::control, 1, {message(Verb::witness, Mark{}), message(Verb::end_restore)})};
}

std::size_t Feeder::feed(View stream, std::size_t chunk_bytes) {
  renew_if_spoiled();
  replies_ = 0;
  const Result<> ended = attempt([&] { converse(stream, chunk_bytes); });
  next_step_ = {};
  if (!ended.is(Errc::refused) && !ended.is(Errc::revoked)) ended.value();
  return replies_;
}

void Feeder::converse(View stream, std::size_t chunk_bytes) {
  Framing framing(Side::server, std::nullopt);
  Session session(*stripe_, *this);
  while (!stream.empty()) {
    const std::span<std::byte> space = framing.space();
    if (space.size() > 2 * kMaxMessageBytes)
      throw std::logic_error("the input buffer has outgrown its limit");
    const std::size_t size = std::min({stream.size(), space.size(), chunk_bytes});
    std::memcpy(space.data(), stream.data(), size);
    framing.received(size);
    stream = stream.subspan(size);
    if (!framing.greeted() && !framing.take_greeting()) continue;
    while (const std::optional<View> request = framing.take_message()) {
      session.handle(*request);
      if (next_step_.valid()) next_step_.get()();
    }
  }
}

void Feeder::send(View reply) {
  if (reply.size() > kMaxMessageBytes) throw std::logic_error("a reply is over the limit");
  ++replies_;
}

std::function<void()> Feeder::later(std::function<void()> step) {
  const auto ready = std::make_shared<std::promise<std::function<void()>>>();
  next_step_ = ready->get_future();
  return [ready, step = std::move(step)] { ready->set_value(step); };
}

// A client that has the secret may tell a server that its disk is old, after which it would refuse
// everything.
void Feeder::renew_if_spoiled() {
  if (stripe_ && !stripe_->warden.objection({})) return;
  stripe_.reset();
  region_.emplace();
  stripe_.emplace(ServerOptions{.region = region_->path(), .memory = true});
}

}  // namespace fablock::test
