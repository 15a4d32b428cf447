// One peer of the benchmark's load on NATS JetStream. It packs the rows that it has for a stream into one
// message, each behind its column's number. So no column has a lock, positions or truncation of its own.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>

#include "nats/connection.hpp"
#include "service/service.hpp"

namespace fablock::bench::nats {

struct Stream {
  std::string name;
  std::string leader;  // Its address.
};

class Peer final : public service::Sender {
 public:
  // Column c goes to stream c modulo their number, with up to `in_flight` messages on their way to each.
  Peer(const Plan& plan, std::uint32_t number, std::span<const Stream> streams, const std::string& token,
       std::size_t in_flight);
  ~Peer() override;

  void run(Time start) override;
  // Reads its messages back. Each acknowledged one must be there once, intact, in order and at its number.
  service::Outcome check() override;

 private:
  struct Waiting {
    Duration intended;
    std::uint32_t column;
  };
  struct Message {
    std::uint64_t digest = 0;
    std::size_t rows = 0;
    std::uint64_t sequence = 0;  // 0 unless it was acknowledged.
  };
  struct Flight {
    Duration sent;
    std::vector<Waiting> rows;
  };
  struct Lane {
    std::string stream;
    std::string subject;
    Connection connection;
    Owned<natsSubscription> replies{};
    std::deque<Waiting> waiting{};
    std::vector<Message> messages{};
    std::map<std::uint64_t, Flight> flying{};  // By their places in `messages`.
  };
  struct Reply {
    std::size_t lane = 0;
    std::uint64_t message = 0;
    std::uint64_t sequence = 0;  // 0 for a refusal.
  };

  Duration now() const { return std::chrono::steady_clock::now() - start_; }
  static void on_reply(natsConnection* connection, natsSubscription* subscription, natsMsg* message,
                       void* self);
  static void on_last_reply(void* self);
  void send(Lane& lane, std::size_t lane_number);
  void take_replies(Duration until);
  void conclude(Lane& lane, std::uint64_t message, std::uint64_t sequence, Duration time);
  void read_back(const Lane& lane);

  const Plan& plan_;
  const std::uint32_t number_;
  const std::size_t in_flight_;
  const std::string inbox_;
  std::vector<Lane> lanes_;
  std::uint64_t next_row_;
  std::size_t outstanding_ = 0;
  std::string packed_;
  Time start_{};
  service::Outcome outcome_;

  // Shared with the client's threads.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Reply> replies_;
  std::size_t listening_ = 0;
};

}  // namespace fablock::bench::nats
