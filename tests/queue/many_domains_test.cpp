// What a peer keeps for each domain, counted in bytes.
#include <gtest/gtest.h>

#include "allocations.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

std::vector<std::string> names(int first, int count) {
  std::vector<std::string> all(count);
  for (std::string& name : all) name = "column/" + std::to_string(first++);
  return all;
}

FormatOptions table_of(std::uint32_t domains) {
  FormatOptions options{
      .peers = 2, .domains = domains, .size = 1 << 28, .dead_after = std::chrono::minutes(1)};
  options.profile = Profile::free;
  return options;
}

TEST(ManyDomains, TakeAFewHundredBytesEachAndOnlyWhileTheyAreOpen) {
  constexpr int kFirst = 2048;
  constexpr int kCount = 12'000;
  const TemporaryRegion region(table_of(kFirst + kCount));
  const Table table = region.open();
  // The shim's cache for this thread grows to what a batch needs.
  table.domains(names(kCount, kFirst), 4096).value();
  const std::int64_t before = allocations().bytes_kept;
  {
    const std::vector<Domain> domains = table.domains(names(0, kCount), 4096).value();
    EXPECT_LE((allocations().bytes_kept - before) / kCount, 300);
  }
  EXPECT_LE((allocations().bytes_kept - before) / kCount, 8);
}

TEST(ManyDomains, ADeletedNameKeepsNothing) {
  constexpr int kAtOnce = 50;
  constexpr int kRounds = 20;
  const TemporaryRegion region(table_of(kAtOnce));
  const Table table = region.open();
  const auto use_and_delete = [&](int round) {
    const std::vector<std::string> some = names(round * kAtOnce, kAtOnce);
    for (const std::string& name : some) table.domain(name, 4096)->lock().value().unlock().value();
    table.remove_all(some).value();
  };
  for (const int round : {0, 1}) use_and_delete(round);
  const std::int64_t before = allocations().bytes_kept;
  for (int round = 0; round < kRounds; ++round) use_and_delete(round + 2);
  EXPECT_LT(allocations().bytes_kept - before, 8 * kRounds * kAtOnce);
}

}  // namespace
}  // namespace fablock::test
