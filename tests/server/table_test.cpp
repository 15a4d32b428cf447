// The whole library over word servers, in each of their modes.
#include <gtest/gtest.h>

#include <thread>

#include "server/server.hpp"
#include "tests/server/interleaver.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

using namespace detail::word;

struct Mode {
  const char* name;
  bool memory;
  bool interleave;
  std::uint32_t stripes;
};

void PrintTo(const Mode& mode, std::ostream* out) { *out << mode.name; }

class ServedTable : public testing::TestWithParam<Mode> {};

std::uint64_t increment(const Domain& domain) {
  Guard guard = domain.lock().value();
  std::uint64_t count = 0;
  guard.read(0, std::as_writable_bytes(std::span(&count, 1))).value();
  ++count;
  guard.write(0, std::as_bytes(std::span(&count, 1))).value();
  guard.unlock().value();
  return count;
}

TEST_P(ServedTable, PeersAndTheirThreadsLoseNoIncrement) {
  constexpr int kPeers = 3, kThreads = 3, kRounds = 10;
  FormatOptions format = small_table();
  format.stripes = GetParam().stripes;
  const TemporaryRegion region(format);
  const LocalServers servers({.region = region.path(), .memory = GetParam().memory});
  const Interleaver interleaver(servers.url());
  const std::string& url = GetParam().interleave ? interleaver.url() : servers.url();
  const std::vector<std::string> names{"a", "b", "c"};
  {
    std::vector<std::jthread> threads;
    for (int peer = 0; peer < kPeers; ++peer) {
      const Table table = Table::open(url).value();
      for (int thread = 0; thread < kThreads; ++thread) {
        threads.emplace_back([table, &names] {
          for (int round = 0; round < kRounds; ++round) {
            for (const std::string& name : names) increment(table.domain(name).value());
          }
        });
      }
    }
  }
  const Table table = Table::open(url).value();
  for (const std::string& name : names) {
    EXPECT_EQ(increment(table.find(name).value()), kPeers * kThreads * kRounds + 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Modes, ServedTable,
                         testing::Values(Mode{"memory", true, false, 1}, Mode{"durable", false, false, 1},
                                         Mode{"interleaved", true, true, 1}, Mode{"striped", false, false, 3},
                                         Mode{"striped_interleaved", true, true, 3}));

}  // namespace
}  // namespace fablock::test
