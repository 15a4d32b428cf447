// The benchmark's load on NATS JetStream. A shard is one server, or a cluster as A+B+C whose servers' names
// end in their places, from 0.
#include <boost/algorithm/string.hpp>

#include "nats/peer.hpp"
#include "platform/fail.hpp"

namespace fablock::bench::nats {
namespace {

struct Shape {
  std::size_t in_flight = 2;
  // It was the faster way on separate machines. It is off because no column is then shared between hosts.
  // Turn it on to see the best that NATS does. See journal/baseline.md.
  bool stream_per_host = false;
};

class Nats final : public service::Service {
 public:
  Nats(const Plan& plan, const service::Options& options, Shape shape)
      : plan_(plan),
        options_(options),
        shape_(shape),
        list_(provide("parts", 0)),
        connection_(connection_to(list_.leader)) {
    for (std::size_t shard = 0; !shape.stream_per_host && shard < options.shards.size(); ++shard) {
      shared_.push_back(provide("rows", shard));
    }
  }

  std::unique_ptr<service::Sender> connect(std::uint32_t peer) override {
    const std::vector<Stream> streams =
        shape_.stream_per_host
            ? std::vector{provide(detail::text("host", peer / 2), peer / 2 % options_.shards.size())}
            : shared_;
    return std::make_unique<Peer>(plan_, peer, streams, options_.password, shape_.in_flight);
  }
  std::uint64_t post(const std::string& message) override {
    jsPubOptions patient;
    jsPubOptions_Init(&patient);
    patient.MaxWait = patience() / std::chrono::milliseconds(1);
    return make(js_Publish, connection_.streams(), (list_.name + ".all").c_str(), message.data(),
                static_cast<int>(message.size()), &patient, nullptr)
        ->Sequence;
  }
  std::uint64_t posted() override { return connection_.info(list_.name)->State.Msgs; }
  std::string read(std::uint64_t index) override {
    return std::string(
        contents(*make(js_GetMsg, connection_.streams(), list_.name.c_str(), index + 1, nullptr, nullptr)));
  }

 private:
  Duration patience() const { return from_seconds(plan_.settings().patience_s); }
  Connection connection_to(const std::string& address) const {
    return {address, options_.password, patience()};
  }

  // Its peers talk to its leader, which saves them a hop.
  Stream provide(const std::string& use, std::size_t shard) const {
    std::vector<std::string> servers;
    boost::split(servers, options_.shards[shard], [](char letter) { return letter == '+'; });
    const std::string name = detail::text("b", plan_.settings().seed, "-", use);
    const std::string leader = connection_to(servers[0]).provide_stream(name, servers.size());
    const std::size_t place = leader.empty() ? 0 : leader.back() - '0';
    return {name, servers[place < servers.size() ? place : 0]};
  }

  const Plan& plan_;
  const service::Options& options_;
  const Shape shape_;
  const Stream list_;
  const Connection connection_;
  std::vector<Stream> shared_;
};

}  // namespace
}  // namespace fablock::bench::nats

int main(int count, char** arguments) {
  using namespace fablock::bench;
  CLI::App app(
      "Offers NATS JetStream the load of fablock-bench in packed rows, reads them back and prints JSON",
      "fablock-nats");
  nats::Shape shape;
  app.add_option("--in-flight", shape.in_flight, "A peer's unanswered messages to each stream")
      ->capture_default_str()
      ->check(CLI::PositiveNumber)
      ->take_last();
  app.add_flag("--stream-per-host", shape.stream_per_host, "Give each host a stream, so that none is shared");
  return service::main(app, count, arguments, [&](const Plan& plan, const service::Options& options) {
    return std::make_unique<nats::Nats>(plan, options, shape);
  });
}
