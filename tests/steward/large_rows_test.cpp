// Through servers a large submission goes to the steward in a parcel of its own, and takes no lock.
#include "submit/submitter.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

class LargeSubmissions : public testing::Test {
 protected:
  LargeSubmissions() {
    detail::Submitter::of(detail::Access::peer(scene.owner.table)).offices.use_for_every_row();
    steward = &scene.start_steward();
    submit(10);
    flush(scene.owner.table).value();
  }

  void submit(std::size_t size) {
    column.submit(bytes(sent.emplace_back(pattern(size, sent.size())))).value();
  }
  void expect_every_row() {
    flush(scene.owner.table).value();
    EXPECT_TRUE(rows_unlocked(column) == sent);
  }

  StewardScene scene{{.servers = sim::ServerOptions{}},
                     {.peers = 4, .domains = 4, .size = 2ULL << 30, .dead_after = 2s}};
  const Column column = scene.owner.column("events", 32 << 20);
  TestSteward* steward = nullptr;
  Texts sent;
};

TEST_F(LargeSubmissions, KeepTheirPlacesAmongSmallRowsAndTakeNoLock) {
  const std::uint64_t epoch = column.submit(bytes(sent.emplace_back("first")))->wait()->epoch;
  for (int round = 0; round < 3; ++round) {
    for (const std::size_t size : {70'000, 10, 256 << 10, 256 << 10, 2000, (1 << 20) - 100, 10}) submit(size);
  }
  EXPECT_EQ(column.submit(bytes(sent.emplace_back("last")))->wait()->epoch, epoch);
  expect_every_row();
  EXPECT_EQ(steward->counts().rows, sent.size());
}

TEST_F(LargeSubmissions, OneThatNoParcelCanHoldTakesTheLockInItsTurn) {
  for (const std::size_t size : {256 << 10, 1 << 20, 10, 256 << 10}) submit(size);
  expect_every_row();
  EXPECT_LT(steward->counts().rows, sent.size());
}

TEST_F(LargeSubmissions, OutliveTheirStewards) {
  for (int death = 0; death < 8; ++death) {
    for (const std::size_t size : {256 << 10, 10, 600'000}) submit(size);
    scene.world.run_for(death * 400us);
    scene.crash(*steward);
    steward = &scene.start_steward();
  }
  expect_every_row();
}

TEST_F(LargeSubmissions, OneThatItsColumnCannotHoldIsRefusedByName) {
  const Receipt receipt =
      scene.owner.column("small", 32 * kPage).submit(bytes(pattern(200'000)))->wait().value();
  EXPECT_TRUE(receipt.is(Errc::invalid_argument));
  EXPECT_THAT(receipt.error.value().what(), testing::HasSubstr("'small'"));
}

}  // namespace
}  // namespace fablock::test
