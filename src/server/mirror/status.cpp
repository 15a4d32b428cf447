#include "server/mirror/status.hpp"

#include "fabric/word/client.hpp"

namespace fablock::detail::server::mirror {

Bytes Status::reply() const {
  const PoolSpec& spec = label.spec;
  Bytes reply = word::message(word::Status::ok, numbers.applied, numbers, label.id, spec.backend,
                              spec.profile, spec.seats, spec.stripes, spec.stripe_bytes, spec.table_bytes);
  word::put_text(reply, note);
  for (const std::string& address : addresses) word::put_text(reply, address);
  word::put(reply, table_id, this_version());
  return reply;
}

Status Status::ask(const std::string& address, const word::Secret& secret, Duration patience) {
  const Bytes answer = word::ask(address, word::message(word::Verb::status), secret, patience);
  word::Reader reader(answer);
  Status status{.numbers = reader.take<Numbers>(), .label = {}, .note = {}};
  status.label.id = reader.take<std::uint64_t>();
  status.label.spec = {reader.take<Backend>(),       reader.take<Profile>(),
                       reader.take<std::uint32_t>(), reader.take<std::uint32_t>(),
                       reader.take<std::uint64_t>(), reader.take<std::uint64_t>()};
  status.label.ready = status.label.mirrored = true;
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
