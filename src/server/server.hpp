// A word server: memory that can be read and written over TCP, and nothing more. It knows nothing of locks.
//
//   core/    does no I/O, and runs one step at a time
//     FrontEnd       takes requests, gathers them into entries and answers them
//     StripeView     is all that it reads through, and Pipeline all that it writes through
//     Consensus      says when an entry is committed: Lone, or the mirrors
//     Store          the Log, the StateMachine with its Pages, and their checkpoints
//     CopySource, CopyTarget, Scrubber and Salvage work on a Store as a whole
//   mirror/  the Consensus of three servers, which does no I/O either
//   machine/ the mirrors that one process holds, which come and go, and what it knows of the other machines
//   io/      the real loop, file and sockets. sim/fake has hostile ones
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <future>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "fablock/error.hpp"
#include "server/core/column_lines.hpp"
#include "wire/secret.hpp"

namespace fablock::detail::server {
class Consensus;
class Disk;
class EventLoop;
class Network;
class ServerTimes;
struct StoreOptions;
}  // namespace fablock::detail::server

namespace fablock::detail::word {

using MakeConsensus = std::function<std::unique_ptr<server::Consensus>(server::EventLoop&, server::Network&,
                                                                       server::Disk&, server::StoreOptions)>;

struct ServerOptions {
  std::string region{};                // A file that Table::format made.
  std::string listen = "127.0.0.1:0";  // Port 0 picks a free one. Anything but loopback needs a secret.
  std::string secret_file{};           // Empty means $FABLOCK_SECRET_FILE, or no secret.
  Secret known_secret{};               // If that file has been read already. A pipe can be read only once.
  // Acknowledge writes without waiting for the disk, for 4.3-4.6 M accesses a second against 3.0-3.4 M. It is
  // off because a power loss then takes confirmed writes. Turn it on for data that can be made again. See
  // journal/server-store.md.
  bool memory = false;
  // The file is a copy, made after the original's last use, so serve it with no restore. The time saved was
  // not measured. It is off because an older copy would repeat epochs. Turn it on for the first start after a
  // move. See journal/switches.md.
  bool moved = false;
  bool restores_a_copy = false;  // The file is a copy, and a restore will be the only client.
  // A lone server may listen beyond loopback, which saves two machines. No gain in speed was measured for it.
  // It is off because a lone machine that goes back to a snapshot cannot tell. Turn it on only where that
  // cannot happen. See journal/switches.md.
  bool unmirrored = false;
  std::uint32_t stripe = 0;
  unsigned threads = 0;  // For the process's sockets. 0 means one for every two cores, up to 8 or 16.
  std::size_t max_connections = 8192;
  bool has_steward = false;           // The caller runs one beside it. Senders then leave the office to that.
  std::optional<int> steward_door{};  // The server's end, as in io/steward_door.hpp.
  // From 4 to 256 MiB, when the file is first served. With 0 the log starts short, and grows with the load.
  std::size_t log_bytes = 0;
  std::size_t cache_bytes = std::size_t{256} << 20;
  // Hears what an operator should know. Any thread may call it.
  std::function<void(const std::string&)> report = [](const std::string&) {};
  std::shared_ptr<server::ServerTimes> times{};  // If there are any, it counts its times in them.
  MakeConsensus make_consensus{};                // Empty for a lone server.
  std::optional<std::uint32_t> mirror{};         // Its number, if it is one.
  // Answers clients' requests about the restores' notes, which mean nothing to the server.
  std::function<std::vector<std::byte>(std::span<const std::byte>)> note_keeper{};
  // Given the region's first line, the id of its table, or 0. A mark goes by that id.
  std::function<std::uint64_t(const std::array<std::uint64_t, 8>&)> table_id_in{};
  // Given what reads a line of stripe 0, the epoch and the position that the table's last restore left, or
  // zeros. A mirror that did not lead that restore has them nowhere else.
  using LineReader = std::function<std::array<std::uint64_t, 8>(std::uint64_t address)>;
  std::function<std::array<std::uint64_t, 2>(const LineReader&)> floors_in{};
  // Given the same, how many columns the table is made to keep busy. Its logs start long if those are many.
  std::function<std::uint64_t(const LineReader&)> busy_columns_in{};
  // It may know better than server::ColumnLines does by itself.
  std::function<server::ColumnLines(const PoolSpec&)> column_lines_in = server::ColumnLines::in_table_of;

  Secret secret() const { return known_secret ? known_secret : read_secret(secret_file); }
};

class ServerProcess;

// Serves one stripe.
class StripeServer {
 public:
  explicit StripeServer(const ServerOptions& options);
  // One of several, at an address that the process has bound. It can be destroyed while the others go on.
  StripeServer(const ServerOptions& options, std::shared_ptr<ServerProcess> process);
  ~StripeServer();

  // Binds every address first, so if any port is taken, no file is touched. A trunk to any of them reaches
  // all, and the ports stay taken until the last is destroyed.
  static std::vector<std::unique_ptr<StripeServer>> start_all(std::vector<ServerOptions> options);

  // HOST:PORT, with the port that it got.
  const std::string& address() const { return address_; }
  std::string url() const;

  // Runs a step of its core, unless it has stopped.
  void post(std::function<void()> step);
  // Before stop(), and only once. It is ready when other servers have taken over what they can.
  std::future<void> leave();
  // Leaves everything on disk, or says why not. The destructor can only report that.
  Result<> stop();

 private:
  class Parts;

  std::string address_;
  std::unique_ptr<Parts> parts_;
};

// How many stripes the region in this file has.
std::uint32_t count_stripes(const std::string& region);

// A server in this process for each stripe of a region, on free ports or on consecutive ones.
class LocalServers {
 public:
  explicit LocalServers(ServerOptions options);

  const std::string& url() const { return url_; }
  Result<> stop();

 private:
  std::vector<std::unique_ptr<StripeServer>> servers_;
  std::string url_;
};

}  // namespace fablock::detail::word
