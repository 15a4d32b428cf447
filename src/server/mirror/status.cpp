#include "server/mirror/status.hpp"

#include "fabric/word/client.hpp"

namespace fablock::detail::server::mirror {

void put_label(Bytes& message, const Label& label) {
  const PoolSpec& spec = label.spec;
  word::put(message, label.id, spec.backend, spec.profile, spec.seats, spec.stripes, spec.stripe_bytes,
            spec.table_bytes);
}

Label take_label(word::Reader& reader) {
  Label label;
  label.id = reader.take<std::uint64_t>();
  label.spec = {reader.take<Backend>(),       reader.take<Profile>(),       reader.take<std::uint32_t>(),
                reader.take<std::uint32_t>(), reader.take<std::uint64_t>(), reader.take<std::uint64_t>()};
  label.ready = label.mirrored = true;
  return label;
}

Bytes Status::answer() const {
  Bytes bytes = word::message(numbers);
  put_label(bytes, label);
  word::put_text(bytes, note);
  for (const std::string& address : addresses) word::put_text(bytes, address);
  word::put(bytes, table_id, this_version());
  return bytes;
}

Bytes Status::reply() const {
  Bytes reply = word::message(word::Status::ok, numbers.applied);
  word::put_bytes(reply, answer());
  return reply;
}

Status Status::ask(const std::string& address, const word::Secret& secret, Duration patience) {
  return from(word::ask(address, word::message(word::Verb::status), secret, patience));
}

Status Status::from(View answer) {
  word::Reader reader(answer);
  Status status{.numbers = reader.take<Numbers>(), .label = take_label(reader), .note = {}};
  status.note = reader.take_text();
  for (std::string& its : status.addresses) its = reader.take_text();
  if (!reader.rest().empty()) status.table_id = reader.take<std::uint64_t>();
  if (!reader.rest().empty()) status.version = reader.take<ProgramVersion>();
  return status;
}

std::string_view name_of(Standing standing) {
  constexpr std::array kNames{"starting", "copying", "follower", "candidate",
                              "leader",   "stopped", "listening"};
  const auto number = static_cast<std::size_t>(standing);
  return number < kNames.size() ? kNames[number] : "unknown";
}

}  // namespace fablock::detail::server::mirror
