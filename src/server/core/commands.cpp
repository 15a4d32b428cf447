#include "server/core/commands.hpp"

namespace fablock::detail::server {
namespace {

// In the order of Command's alternatives.
enum class Tag : std::uint8_t { run, revoke, begin_restore, end_restore };

void put_fields(Bytes& payload, const RunCommand& run) {
  word::put(payload, run.stream);
  word::put_varint(payload, run.seat);
  word::put_varint(payload, run.life);
  run.head.put(payload);
  word::put_varint(payload, run.accesses.size());
  word::put_bytes(payload, run.accesses);
}

void put_fields(Bytes& payload, const RevokeCommand& revoke) { word::put(payload, revoke); }
void put_fields(Bytes& payload, const BeginRestoreCommand& begin) { word::put(payload, begin); }
void put_fields(Bytes& /*payload*/, const EndRestoreCommand& /*end*/) {}

bool has_commands(const Entry& entry) { return entry.kind == Entry::kCommands && !entry.payload->empty(); }

}  // namespace

void put_command(Bytes& payload, const Command& command) {
  if (payload.empty()) payload.push_back(std::byte{0});
  const auto tag = static_cast<Tag>(command.index());
  if (tag != Tag::run) payload[0] = std::byte{1};
  word::put(payload, tag);
  std::visit([&](const auto& fields) { put_fields(payload, fields); }, command);
}

CommandReader::CommandReader(const Entry& entry)
    : CommandReader(has_commands(entry) ? View(*entry.payload) : View()) {}

Command CommandReader::take() {
  switch (reader_.take<Tag>()) {
    case Tag::run:
      return RunCommand{reader_.take<std::uint64_t>(), static_cast<Seat>(reader_.take_varint()),
                        static_cast<Life>(reader_.take_varint()), word::RunHead::take(reader_),
                        reader_.take_bytes(reader_.take_varint())};
    case Tag::revoke:
      return reader_.take<RevokeCommand>();
    case Tag::begin_restore:
      return reader_.take<BeginRestoreCommand>();
    case Tag::end_restore:
      return EndRestoreCommand{};
  }
  word::Reader::malformed("an entry has a command that this build does not know");
}

bool must_sync(const Entry& entry) { return !has_commands(entry) || entry.payload->front() != std::byte{0}; }

}  // namespace fablock::detail::server
