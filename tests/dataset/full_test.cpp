// Submissions to a dataset that is full, in the simulator.
#include "fablock/dataset.hpp"
#include "sim/world.hpp"
#include "tests/dataset/ids.hpp"

namespace fablock::test {
namespace {

TEST(FullDataset, RefusesAWholeQueueInAFewHoldsAndTakesRowsAgainAfterADrop) {
  constexpr std::chrono::milliseconds kRoundTrip{1};
  sim::World world({.servers = {{.round_trip = kRoundTrip}}});
  world.format({.peers = 4, .domains = 8, .size = 64 << 20});
  const Table table = world.start_process().open().value();
  const Dataset dataset = samples(table, kMinDatasetBytes);
  RowNumber end = 0;
  const auto submit_many = [&] {
    std::vector<Submission> submissions;
    while (submissions.size() < 1000) submissions.push_back(submit_samples(dataset, 0, 1).value());
    for (const Submission& submission : submissions) {
      const Receipt receipt = submission.wait().value();
      ASSERT_TRUE(receipt || receipt.is(Errc::column_full));
      if (receipt) ++end;
    }
    ASSERT_EQ(dataset.bounds()->end, end);
  };
  while (append_samples(dataset, 0, 1)) ++end;

  const RowNumber capacity = end;
  const std::uint64_t grants = append_counts(table).grants;
  const detail::Time began = world.now();
  submit_many();
  EXPECT_LT((world.now() - began) / kRoundTrip, 50);
  EXPECT_EQ(end, capacity);
  EXPECT_LT(append_counts(table).grants - grants, 10U);

  dataset.drop_before(end).value();
  submit_many();
  EXPECT_GT(end - capacity, capacity * 3 / 4);
}

}  // namespace
}  // namespace fablock::test
