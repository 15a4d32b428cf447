#include "server/core/proposer.hpp"

namespace fablock::detail::server {

Proposer::Verdict Proposer::judge(word::Attach& client, const Request& request) {
  const Result<bool> fresh = attempt([&] {
    if (const std::optional<Error> objection = access_.objection(client)) throw Error(*objection);
    return request.control ? is_new(*request.control) : is_new(client, request);
  });
  if (!fresh) return {false, proposed_, fresh.error()};
  if (const auto* begin = request.control ? std::get_if<BeginRestoreCommand>(&*request.control) : nullptr) {
    client.region.restore = begin->restore;
  }
  if (!*fresh) return {false, proposed_};

  if (request.control) {
    access_.apply(*request.control);
    put_command(payload_, *request.control);
  } else {
    if (const Result<> room = attempt([&] { require_space(request.recorded); }); !room)
      return {false, 0, room.error()};
    const Life life = client.role == word::Role::peer ? client.life : 0;
    put_command(payload_, RunCommand{client.stream, client.seat, life, request.head, request.recorded});
    streams_[client.stream] = {request.head.number, proposed_ + 1};
  }
  return {true, ++proposed_};
}

bool Proposer::is_new(const word::Attach& client, const Request& run) const {
  if (run.recorded.empty()) return false;
  const auto in_flight = streams_.find(client.stream);
  const std::optional<std::uint64_t> newest = in_flight != streams_.end()
                                                  ? in_flight->second.number
                                                  : store_.machine().state().streams.newest(client.stream);
  if (!newest && client.role != word::Role::peer) return true;
  if (run.head.number > newest.value_or(0) + 1) {
    fail(Errc::refused, "run ", run.head.number, " cannot follow run ", newest.value_or(0), " of its stream");
  }
  return run.head.number > newest.value_or(0);
}

bool Proposer::is_new(const Command& command) const {
  if (const auto* revoke = std::get_if<RevokeCommand>(&command)) {
    return revoke->ended.life > access_.ended[revoke->seat].life;
  }
  if (const auto* begin = std::get_if<BeginRestoreCommand>(&command)) {
    if (begin->restore < access_.restore) fail(Errc::refused, "a later restore has begun");
    return begin->restore > access_.restore;
  }
  return access_.restoring;
}

// What frees space, a truncation, needs no new page.
void Proposer::require_space(View accesses) {
  if (!store_.short_of_space()) return;
  for (word::AccessReader reader(accesses); !reader.done();) {
    const word::Access access = reader.take();
    if (access.operation != word::Operation::write || store_.options().label.spec.is_table(access.address) ||
        store_.machine().words().is_stored(access.address, access.size)) {
      continue;
    }
    fail(Errc::no_space, "the server's disk is full: no space is left for another page");
  }
}

Bytes Proposer::take_payload() {
  // Entries are kept for a while, so they should not hold spare room.
  Bytes payload = payload_;
  payload_.clear();
  return payload;
}

void Proposer::forget_applied() {
  std::erase_if(streams_, [this](const auto& stream) { return stream.second.command <= applied_; });
}

}  // namespace fablock::detail::server
