#include "tests/store/rig.hpp"

namespace fablock::test {

namespace word = detail::word;

word::Attach identity(Role role, detail::Seat seat, detail::Life life) {
  word::Attach attach;
  attach.stream = std::uint64_t{seat} << 32 | life;
  attach.stripe = 1;
  attach.stripes = kSpec.stripes;
  attach.seat = seat;
  attach.life = life;
  attach.role = role;
  return attach;
}

Bytes run(std::uint64_t number, const std::vector<Access>& accesses, std::uint64_t settled) {
  Bytes request = word::message(Verb::run);
  word::RunHead{number, settled}.put(request);
  word::AccessWriter writer;
  for (const Access& access : accesses) writer.put(request, access);
  return request;
}

Access writing(Address address, View bytes) {
  return {Operation::write, address, static_cast<std::uint32_t>(bytes.size()), bytes.data()};
}

Bytes filled(std::size_t size, unsigned value) { return {size, static_cast<std::byte>(value)}; }

bool holds(MemoryDisk& disk, const Area& area, View wanted) {
  Bytes block(kBlockBytes);
  for (std::uint64_t at = disk.next_data(0); at < area.file_bytes(); at = disk.next_data(at + kBlockBytes)) {
    disk.read(at, block);
    if (std::search(block.begin(), block.end(), wanted.begin(), wanted.end()) != block.end()) return true;
  }
  return false;
}

ConnectionId FakeNetwork::dial() {
  const ConnectionId connection = lines_.size() + 1;
  lines_[connection] = {};
  return connection;
}

void FakeNetwork::say(ConnectionId connection, View message) {
  if (!line(connection).closed) handler_->on_message(connection, message);
}

void FakeNetwork::hang_up(ConnectionId connection) {
  if (!std::exchange(line(connection).closed, true))
    handler_->on_closed(connection, {Errc::unavailable, "gone"});
}

void FakeNetwork::send(ConnectionId connection, View head, View /*body*/) {
  word::Reader reader(head);
  const auto status = reader.take<Status>();
  reader.take<std::uint64_t>();
  if (status == Status::working) return void(++line(connection).working);
  if (!line(connection).closed)
    line(connection).replies.push_back({status, {reader.rest().begin(), reader.rest().end()}});
}

Rig::Rig(std::uint64_t seed) : disk(seed) { Store::create(disk, options, kMinLogBytes); }

void Rig::restart() {
  const LoneOptions lone{.report = [this](const std::string& news) { reports.push_back(news); }};
  marks_.recall();
  options.marks = marked ? &marks_ : nullptr;
  process_.emplace(disk, options, lone);
  loop().run_until_idle();
}

void Rig::lose_power() {
  kill();
  disk.lose_power();
  ++options.boot;
}

Result<> Rig::stop() {
  std::optional<Result<>> stopped;
  process_->lone.stop([&](const Result<>& outcome) { stopped = outcome; });
  loop().run_until_idle();
  kill();
  return stopped.value();
}

ConnectionId Rig::attach(const word::Attach& client) {
  const ConnectionId connection = network().dial();
  network().say(connection, word::message(Verb::attach, client));
  while (loop().run_step()) continue;
  return connection;
}

Reply Rig::ask(ConnectionId connection, View request) {
  network().say(connection, request);
  loop().run_until_idle();
  std::deque<Reply> replies = std::exchange(network().line(connection).replies, {});
  return replies.empty() ? Reply{Status::working, {}} : replies.back();
}

Reply Rig::converse(const word::Attach& client, const std::vector<Bytes>& requests) {
  const ConnectionId connection = network().dial();
  Reply reply = ask(connection, word::message(Verb::attach, client));
  for (const Bytes& request : requests) {
    if (reply.ok()) reply = ask(connection, request);
  }
  network().hang_up(connection);
  return reply;
}

Reply Rig::administer(const Access& access) {
  word::Attach client = identity(Role::administrator);
  client.stream = ++streams_;
  return converse(client, {run(1, {access})});
}

Reply Rig::write(Address address, View bytes) { return administer(writing(address, bytes)); }

Reply Rig::discard(Address address, std::uint32_t size) {
  return administer({Operation::discard, address, size});
}

Reply Rig::read(Address address, std::uint32_t size) { return administer({Operation::read, address, size}); }

Reply Rig::revoke(detail::Seat seat, detail::Life life) {
  return converse(identity(Role::control), {word::message(Verb::revoke, seat, word::Ended{.life = life})});
}

Reply Rig::restore() {
  word::Attach client = identity(Role::control);
  client.restoring = 1;
  const std::vector requests{word::message(Verb::begin_restore, ++restores_),
                             word::message(Verb::end_restore)};
  const Reply first = converse(client, requests);
  return first.status == Status::redirect ? converse(client, requests) : first;
}

}  // namespace fablock::test
