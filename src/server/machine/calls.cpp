#include "server/machine/calls.hpp"

#include "fabric/word/client.hpp"

namespace fablock::detail::server::machine {

using word::Reader;

Holding Holding::take(Reader& reader) {
  const Holding holding{reader.take<std::uint32_t>(), reader.take<Number>(), reader.take<std::uint8_t>() != 0,
                        reader.take<Number>()};
  if (holding.stripe >= word::kMaxStripes || holding.mirror >= mirror::kMirrors ||
      holding.preferred > mirror::kNobody)
    Reader::malformed("there is no such mirror");
  return holding;
}

void Holding::put(Bytes& message) const {
  word::put(message, stripe, mirror, static_cast<std::uint8_t>(listens), preferred);
}

Addresses take_three(Reader& reader) { return {reader.take_text(), reader.take_text(), reader.take_text()}; }

void put_three(Bytes& message, const Addresses& addresses) {
  for (const std::string& address : addresses) word::put_text(message, address);
}

Listing Listing::from(View answer) {
  Reader reader(answer);
  Listing listing{reader.take_text(),
                  mirror::take_label(reader),
                  reader.take<std::uint64_t>(),
                  reader.take<std::uint64_t>(),
                  {},
                  Atlas::take(reader)};
  if (listing.atlas.stripes.size() != listing.label.spec.stripes) Reader::malformed("an atlas lacks stripes");
  while (!reader.rest().empty()) {
    listing.mirrors.push_back({Holding::take(reader),
                               mirror::Status::from(reader.take_bytes(reader.take_varint())),
                               reader.take<std::uint64_t>(), reader.take<std::uint64_t>()});
  }
  return listing;
}

Bytes Listing::answer() const {
  Bytes bytes;
  word::put_text(bytes, address);
  mirror::put_label(bytes, label);
  word::put(bytes, table_id, free_bytes);
  atlas.put(bytes);
  for (const Entry& entry : mirrors) {
    entry.holding.put(bytes);
    const Bytes status = entry.status.answer();
    word::put_varint(bytes, status.size());
    word::put_bytes(bytes, status);
    word::put(bytes, entry.stored_bytes, entry.bytes_a_second);
  }
  return bytes;
}

const Listing::Entry* Listing::find(std::uint32_t stripe) const {
  const auto found = std::ranges::find(mirrors, stripe, [](const Entry& it) { return it.holding.stripe; });
  return found == mirrors.end() ? nullptr : &*found;
}

// Each end's first message must be short, so the call and its answer come second.
Bytes RemoteMachine::ask(const Bytes& request, Duration patience) const {
  return word::ask(address_, word::message(word::Verb::machine), secret_, patience, request);
}

Listing RemoteMachine::list(Duration patience, Measure measure) const {
  Bytes bytes = request(Call::list);
  word::put(bytes, static_cast<std::uint8_t>(measure));
  return Listing::from(ask(bytes, patience));
}

void RemoteMachine::start(const Holding& holding, const Addresses& addresses) const {
  Bytes bytes = request(Call::start);
  holding.put(bytes);
  put_three(bytes, addresses);
  ask(bytes);
}

void RemoteMachine::promote(std::uint32_t stripe) const {
  Bytes bytes = request(Call::promote);
  word::put(bytes, stripe);
  ask(bytes);
}

void RemoteMachine::drop(std::uint32_t stripe, const mirror::Start& heir) const {
  Bytes bytes = request(Call::drop);
  word::put(bytes, stripe, heir);
  ask(bytes);
}

void RemoteMachine::prefer(std::uint32_t stripe, Number leader) const {
  Bytes bytes = request(Call::prefer);
  word::put(bytes, stripe, leader);
  ask(bytes);
}

void RemoteMachine::forget(const std::string& machine) const {
  Bytes bytes = request(Call::forget);
  word::put_text(bytes, machine);
  ask(bytes);
}

Atlas RemoteMachine::tell(const Atlas& atlas) const {
  Bytes bytes = request(Call::tell);
  atlas.put(bytes);
  const Bytes answer = ask(bytes, std::chrono::milliseconds(500));
  Reader reader(answer);
  return Atlas::take(reader);
}

}  // namespace fablock::detail::server::machine
