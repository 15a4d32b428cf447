// A word server: memory that can be read and written over TCP, and nothing more. It knows nothing of locks.
//
//   Server     accepts connections and bounds their number
//   Session    one connection: checks each request and keeps the replies in order
//   Engine     carries out runs: at once, after a group commit, or a word at a time
//   Warden     who may have access: revocations, old disks, restores
//   Stripe     the served part of the region's file, with its Ledger and its Log
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace fablock::detail::word {

struct ServerOptions {
  std::string region{};                // A file that Table::format made.
  std::string listen = "127.0.0.1:0";  // Port 0 picks a free one. Anything but loopback needs a secret.
  std::string secret_file{};           // Empty means $FABLOCK_SECRET_FILE, or no secret.
  bool memory = false;                 // Acknowledge writes without waiting for the disk.
  bool moved = false;                  // The file is a copy, made after the original's last use.
  bool interleave = false;             // For tests: force other clients' accesses between the words of a run.
  std::uint32_t stripe = 0;
  unsigned threads = 0;  // For data. 0 means one for each core.
  std::size_t max_connections = 4096;
  std::size_t log_bytes = std::size_t{64} << 20;  // From 4 to 64 MiB.
  // Hears what an operator should know. Any thread may call it.
  std::function<void(const std::string&)> report = [](const std::string&) {};
};

// Serves from its own threads until it is destroyed, which leaves everything on disk.
class Server {
 public:
  explicit Server(const ServerOptions& options);
  ~Server();

  // HOST:PORT, with the port that it got.
  const std::string& address() const;
  std::string url() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

// How many servers the region in this file needs.
std::uint32_t count_stripes(const std::string& region);

// A server in this process for each stripe of a region, on free ports or on consecutive ones.
class LocalServers {
 public:
  explicit LocalServers(ServerOptions options);

  const std::string& url() const { return url_; }

 private:
  std::vector<std::unique_ptr<Server>> servers_;
  std::string url_;
};

}  // namespace fablock::detail::word
