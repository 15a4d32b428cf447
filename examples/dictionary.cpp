// A sharded dictionary that any number of processes share. Lookups take no lock, and a crash leaves nothing
// to repair. Run it as `dictionary REGION`, and give it lines such as `put pens 3` and `get pens`.
#include <array>
#include <fablock/fablock.hpp>
#include <iostream>
#include <sstream>

using Key = std::array<char, 48>;

// A shard is a count of nodes, a table of buckets, and the nodes. A new domain is zeros, and so empty.
struct Node {
  std::uint64_t next = 0;
  std::int64_t value = 0;
  Key key{};
};
constexpr std::uint64_t kShards = 8, kBuckets = 4096, kNodes = 8 + 8 * kBuckets, kShardBytes = 4 << 20;

auto bytes(auto& value) { return std::as_writable_bytes(std::span(&value, 1)); }
std::uint64_t hash(const Key& key) { return std::hash<std::string_view>()(key.data()); }
std::uint64_t bucket(const Key& key) { return 8 + 8 * (hash(key) / kShards % kBuckets); }

// Through a guard or a moment. Gives the node's offset, or 0.
std::uint64_t find(auto& shard, const Key& key, Node& node) {
  shard.read(bucket(key), bytes(node.next)).value();
  for (std::uint64_t at = node.next; at != 0; at = node.next) {
    shard.read(at, bytes(node)).value();
    if (node.key == key) return at;
  }
  return 0;
}

std::string get(const fablock::Domain& shard, const Key& key) {
  Node node;
  bool found = false;
  shard.peek([&](fablock::Moment& moment) { found = find(moment, key, node) != 0; }).value();
  return found ? std::to_string(node.value) : "none";
}

std::string put(const fablock::Domain& shard, const Key& key, std::int64_t value) {
  fablock::Guard guard = shard.lock().value();
  fablock::Transaction change;
  Node node;
  std::uint64_t at = find(guard, key, node), count = 0;
  if (at == 0) {
    guard.read(0, bytes(count)).value();
    guard.read(bucket(key), bytes(node.next)).value();
    at = kNodes + count++ * sizeof(Node);
    change.write(guard, 0, bytes(count)).write(guard, bucket(key), bytes(at));
  }
  node = {node.next, value, key};
  change.write(guard, at, bytes(node)).commit().value();
  return "ok";
}

int main(int argc, char** argv) {
  const auto table = fablock::Table::open(argc == 2 ? argv[1] : "dictionary.region").value();
  std::vector<std::string> names;
  while (names.size() < kShards) names.push_back("dictionary/" + std::to_string(names.size()));
  const std::vector<fablock::Domain> shards = table.domains(names, kShardBytes).value();

  for (std::string line, verb, word; std::getline(std::cin >> std::ws, line);) {
    std::istringstream in(line);
    Key key{};
    std::int64_t value = 0;
    const bool whole = in >> verb >> word && (verb == "get" || (verb == "put" && in >> value));
    if (!whole || in >> line || word.size() >= key.size()) {
      std::cerr << "expected `get KEY` or `put KEY NUMBER`, with a key of under 48 bytes\n";
      return 2;
    }
    word.copy(key.data(), key.size());
    const fablock::Domain& shard = shards[hash(key) % kShards];
    try {
      std::cout << (verb == "get" ? get(shard, key) : put(shard, key, value)) << std::endl;
    } catch (const fablock::Error& error) {  // Such as a revocation, after which the next line works.
      std::cout << "error: " << error.what() << std::endl;
    }
  }
}
