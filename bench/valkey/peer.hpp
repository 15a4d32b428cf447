// One peer of the benchmark's load on Valkey: a stream for each column, and one pipelined batch in flight to
// each shard.
#pragma once

#include <deque>
#include <queue>

#include "service/service.hpp"
#include "valkey/connection.hpp"

namespace fablock::bench::valkey {

enum class Way : std::uint8_t {
  xadd,    // No lock.
  append,  // No lock, and a column is a string, so each row's answer is its position.
  lock,    // A script takes a lease and a fencing number; another appends one row if it still holds, and
           // unlocks.
  submit,  // The same, but a grant carries all the rows that the peer has for the column.
};

struct Target {
  std::vector<std::string> shards;
  std::string password;
  Way way = Way::xadd;
  std::uint32_t replicas = 0;   // That must have a row on disk, beside the primary, before it counts.
  std::uint32_t in_flight = 4;  // Rows of a peer, with Way::lock.

  bool locks() const { return way == Way::lock || way == Way::submit; }
};

std::string key_of(const Settings& settings, std::string_view name);

class Peer final : public service::Sender {
 public:
  Peer(const Plan& plan, const Target& target, std::uint32_t number);

  void run(Time start) override;
  service::Outcome check() override { return outcome_; }

 private:
  struct Column {
    std::string stream;
    std::string lock;
    std::string fence;
    std::deque<Duration> waiting;  // Their intended starts.
    bool busy = false;
  };
  struct Command {
    std::uint32_t column = 0;
    std::int64_t fence = 0;  // Of an append under a lock.
    std::size_t rows = 0;    // 0 for an attempt to lock.
  };
  struct Shard {
    Connection connection;
    std::vector<Command> next{};
    std::vector<Command> flying{};
    std::vector<std::int64_t> answers{};
    bool awaits_disks = false;
  };
  using Retry = std::pair<Duration, std::uint32_t>;

  Duration now() const { return std::chrono::steady_clock::now() - start_; }
  Shard& shard_of(std::uint32_t column) { return shards_[column % shards_.size()]; }
  void admit(const Request& request);
  void send(Shard& shard);
  void ask_for_disks(Shard& shard) const;
  void receive(Shard& shard);
  void conclude(const Command& command, std::int64_t answer, Duration time);
  void wait_until(Duration time);

  const Plan& plan_;
  const Target& target_;
  const std::uint32_t number_;
  Random random_;
  std::vector<Shard> shards_;
  std::vector<Column> columns_;
  std::string lock_script_;
  std::string append_script_;
  std::priority_queue<Retry, std::vector<Retry>, std::greater<>> retries_;
  std::size_t outstanding_ = 0;
  Time start_{};
  service::Outcome outcome_;
};

}  // namespace fablock::bench::valkey
