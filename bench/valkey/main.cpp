// The benchmark's load on Valkey.
#include "valkey/peer.hpp"

namespace fablock::bench::valkey {
namespace {

class Valkey final : public service::Service {
 public:
  Valkey(const Plan& plan, Target target)
      : plan_(plan), target_(std::move(target)), list_(key_of(plan.settings(), "parts")) {
    for (const std::string& address : target_.shards) {
      shards_.emplace_back(address, target_.password, from_seconds(plan.settings().patience_s));
    }
    // Until the replicas have all that the primaries have.
    for (Connection& shard : shards_) {
      if (target_.replicas == 0) break;
      shard.call({"INCR", key_of(plan.settings(), "ready")});
      shard.call({"WAITAOF", "1", std::to_string(target_.replicas), "0"});
    }
  }

  std::unique_ptr<service::Sender> connect(std::uint32_t peer) override {
    return std::make_unique<Peer>(plan_, target_, peer);
  }
  std::uint64_t post(const std::string& message) override {
    return shards_[0].call({"RPUSH", list_, message})->integer;
  }
  std::uint64_t posted() override { return shards_[0].call({"LLEN", list_})->integer; }
  std::string read(std::uint64_t index) override {
    return shards_[0].call({"LINDEX", list_, std::to_string(index)})->str;
  }

  // Only the columns' lengths.
  void check_all(service::Outcome& all) override {
    const bool are_strings = target_.way == Way::append;
    const std::uint64_t row_length = are_strings ? plan_.settings().bytes : 1;
    for (std::size_t column = 0; column < all.rows.size(); ++column) {
      const std::string key = key_of(plan_.settings(), std::to_string(column));
      shards_[column % shards_.size()].add({are_strings ? "STRLEN" : "XLEN", key});
    }
    for (std::size_t column = 0; column < all.rows.size(); ++column) {
      const auto length = shards_[column % shards_.size()].wait()->integer;
      const bool right = std::cmp_equal(length, all.rows[column] * row_length);
      right ? all.verified += all.rows[column] : ++all.violations;
    }
  }

 private:
  const Plan& plan_;
  const Target target_;
  const std::string list_;
  std::vector<Connection> shards_;
};

}  // namespace
}  // namespace fablock::bench::valkey

int main(int count, char** arguments) {
  using namespace fablock::bench;
  using valkey::Way;
  CLI::App app("Offers Valkey the load of fablock-bench, checks the columns' lengths and prints JSON",
               "fablock-valkey");
  valkey::Target target;
  const std::map<std::string, Way> ways{
      {"xadd", Way::xadd}, {"append", Way::append}, {"lock", Way::lock}, {"submit", Way::submit}};
  app.add_option(
         "--api", target.way,
         "To streams or strings with no lock; with a lock for each row, or for all of a peer's rows [xadd]")
      ->transform(CLI::CheckedTransformer(ways))
      ->take_last();
  app.add_option("--replicas", target.replicas, "Replicas whose disks each batch waits for, with WAITAOF [0]")
      ->take_last();
  app.add_option("--workers", target.in_flight, "A peer's rows in flight, with --api lock [4]")
      ->check(CLI::PositiveNumber)
      ->take_last();
  return service::main(app, count, arguments, [&](const Plan& plan, const service::Options& options) {
    target.shards = options.shards;
    target.password = options.password;
    return std::make_unique<valkey::Valkey>(plan, target);
  });
}
