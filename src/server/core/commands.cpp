#include "server/core/commands.hpp"

#include <lz4.h>

namespace fablock::detail::server {
namespace {

// In the order of Command's alternatives. The last stands for all of a payload's commands: their size
// follows, and then an LZ4 block.
enum class Tag : std::uint8_t { run, revoke, begin_restore, end_restore, compressed };

// It takes a quarter less time than LZ4's default, for 2 to 4% more bytes. See journal/logged-bytes.md.
constexpr int kAcceleration = 4;

const char* chars(const std::byte* bytes) { return reinterpret_cast<const char*>(bytes); }
char* chars(std::byte* bytes) { return reinterpret_cast<char*>(bytes); }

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

std::optional<Bytes> compress_commands(View payload) {
  const int size = static_cast<int>(payload.size() - 1), room = LZ4_compressBound(size);
  const auto block = std::make_unique_for_overwrite<std::byte[]>(room);
  const int used = LZ4_compress_fast(chars(&payload[1]), chars(block.get()), size, room, kAcceleration);
  Bytes compressed = word::message(payload[0], Tag::compressed);
  word::put_varint(compressed, size);
  // A small gain is not worth every mirror's time to expand it.
  if (compressed.size() + used > payload.size() / 8 * 7) return std::nullopt;
  word::put_bytes(compressed, View(block.get(), used));
  return compressed;
}

CommandReader::CommandReader(View payload) : reader_(payload.empty() ? payload : payload.subspan(1)) {
  if (done() || static_cast<Tag>(reader_.rest()[0]) != Tag::compressed) return;
  reader_.take<Tag>();
  const std::uint64_t size = reader_.take_varint();
  if (size >= kMaxPayloadBytes) word::Reader::malformed("a compressed entry is too large");
  expanded_ = std::make_unique_for_overwrite<std::byte[]>(size);
  const View block = reader_.rest();
  const int wanted = static_cast<int>(size);
  if (LZ4_decompress_safe(chars(block.data()), chars(expanded_.get()), static_cast<int>(block.size()),
                          wanted) != wanted)
    word::Reader::malformed("a compressed entry cannot be expanded");
  reader_ = word::Reader({expanded_.get(), size});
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
    case Tag::compressed:
      break;
  }
  word::Reader::malformed("an entry has a command that this build does not know");
}

bool must_sync(const Entry& entry) { return !has_commands(entry) || entry.payload->front() != std::byte{0}; }

}  // namespace fablock::detail::server
