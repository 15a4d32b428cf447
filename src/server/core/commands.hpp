// What an entry's payload holds: a byte that says whether it must be synced, and then commands.
// A run keeps only its writes, discards and pinned reads. The commands may be compressed, all together.
#pragma once

#include <optional>
#include <variant>

#include "server/core/entry.hpp"

namespace fablock::detail::server {

struct RunCommand {
  std::uint64_t stream = 0;
  Seat seat = 0;
  Life life = 0;  // 0 for an administrator.
  word::RunHead head;
  View accesses;
};

struct RevokeCommand {
  Seat seat = 0;
  word::Ended ended;
};

struct BeginRestoreCommand {
  std::uint64_t restore = 0;
};

struct EndRestoreCommand {};

using Command = std::variant<RunCommand, RevokeCommand, BeginRestoreCommand, EndRestoreCommand>;

inline constexpr std::size_t kMaxCommandHeadBytes = 64;

void put_command(Bytes& payload, const Command& command);

// The same commands in fewer bytes, if that is worth it. No command can be added to those.
std::optional<Bytes> compress_commands(View payload);

// A command's bytes last as long as the reader and the payload do.
class CommandReader {
 public:
  explicit CommandReader(const Entry& entry);
  explicit CommandReader(View payload);

  bool done() const { return reader_.rest().empty(); }
  Command take();

 private:
  word::Reader reader_;
  std::unique_ptr<std::byte[]> expanded_;
};

// Whether the entry has to reach the disk with --memory too. All but runs do.
bool must_sync(const Entry& entry);

}  // namespace fablock::detail::server
