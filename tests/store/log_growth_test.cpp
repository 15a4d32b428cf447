// A log that grows with its load, and the memory that follows it.
#include "server/core/recovery.hpp"
#include "tests/store/rig.hpp"

namespace fablock::test {
namespace {

constexpr std::uint64_t kMebibyte = 1 << 20;
constexpr std::size_t kWriteBytes = 200 << 10;

std::size_t log_bytes(Rig& rig) {
  const Area area = rig.area();
  TwinRecord record(rig.disk, area.ledger_at(), area.seed());
  return load_ledger(record).value().log_blocks * kBlockBytes;
}

// Every way for a ring of 3 blocks to grow twice, with its first block anywhere in three laps.
TEST(LogShape, MovesNoBlockThatTheLogMayHaveAndKnowsWhichPlacesAreFresh) {
  for (BlockNumber once = 0; once < 9; ++once) {
    for (BlockNumber again = once; again < once + 21; ++again) {
      LogShape shape(3);
      std::map<BlockNumber, std::uint64_t> places;
      std::set<std::uint64_t> used;
      for (BlockNumber first = 0; first < again + 40; ++first) {
        if (first == once) shape.grow(first, 7);
        if (first == again) shape.grow(first, 12);
        std::set<std::uint64_t> lap;
        for (BlockNumber block = first; block < first + shape.blocks(); ++block) {
          const auto [place, end] = shape.places_from(block);
          ASSERT_TRUE(place < end && end <= shape.blocks() && lap.insert(place).second);
          ASSERT_EQ(shape.places_from(block + end - place - 1).begin, end - 1);
          const bool is_new = places.try_emplace(block, place).second;
          ASSERT_EQ(places[block], place);
          ASSERT_TRUE(!is_new || used.insert(place).second == (shape.next_fresh(block).begin == block));
        }
      }
      EXPECT_EQ(shape.count_fresh(0), 12);
    }
  }
}

class GrowingLog : public testing::Test {
 protected:
  // The clock stands still, so checkpoints come far too often. The disk allows a log of about 9 MiB.
  GrowingLog() {
    rig.options.log_grows = true;
    rig.disk.set_capacity(80 * kMebibyte);
  }

  void write_many(unsigned count, unsigned value, detail::Duration apart = {}) {
    while (count-- > 0) {
      ASSERT_THAT(rig.write(kData, filled(kWriteBytes, value)), IsOk());
      rig.loop().advance(apart);
    }
  }
  // So that the ring has wrapped before it grows.
  void go_round_slowly(unsigned value) {
    rig.restart();
    write_many(30, value, 2s);
    ASSERT_EQ(log_bytes(rig), kMinLogBytes);
  }

  Rig rig;
};

TEST_F(GrowingLog, FollowsItsLoadUpToAnEighthOfTheDisk) {
  go_round_slowly(1);
  write_many(60, 2);
  EXPECT_THAT(log_bytes(rig), testing::AllOf(testing::Ge(8 * kMebibyte), testing::Le(10 * kMebibyte)));
  EXPECT_EQ(rig.disk.data_bytes(rig.area().log_at(), rig.area().log_at() + kLogBytesInArea), log_bytes(rig));
}

TEST_F(GrowingLog, LosesNoConfirmedWriteWhereverThePowerFails) {
  go_round_slowly(1);
  rig.kill();
  const MemoryDisk before = rig.disk;
  for (std::uint64_t steps = 0, grown = 0; grown < 12; steps += 3) {
    rig.disk = before;
    rig.restart();
    rig.disk.fail_after(steps);
    unsigned confirmed = 0;
    const auto place = [](unsigned number) { return kData + (1 + number) * 64; };
    while (rig.write(kData + kPageBytes * 8, filled(kWriteBytes, 2)).ok() &&
           rig.write(place(confirmed), filled(64, 7)).ok())
      ++confirmed;
    for (int losses = 0; losses < 2; ++losses) {
      rig.lose_power();
      rig.restart();
      ASSERT_THAT(rig.write(place(confirmed++), filled(64, 7)), IsOk()) << steps;
      ASSERT_THAT(rig.read(place(0), confirmed * 64), Gives(filled(confirmed * 64, 7))) << steps;
    }
    grown += log_bytes(rig) > kMinLogBytes ? 1 : 0;
    rig.kill();
  }
}

// The log goes on, and round its end, while the checkpoint that records the growth is under way.
TEST_F(GrowingLog, KeepsWhatWasLoggedWhileItGrew) {
  go_round_slowly(1);
  const ConnectionId writer = rig.attach(identity(Role::peer));
  std::uint64_t sent = 0;
  const auto write_without_checkpoints = [&] {
    rig.network().line(writer).replies.clear();
    rig.network().say(writer, run(sent + 1, {writing(kData + sent * 8192, filled(8192, 9))}, sent));
    while (rig.loop().run_step() || rig.loop().run_job(Worker::log)) continue;
    while (rig.network().line(writer).replies.empty()) rig.loop().run_until_idle();
    ++sent;
  };
  while (log_bytes(rig) == kMinLogBytes) {
    write_without_checkpoints();
    if (sent % 4 == 0) rig.loop().run_job(Worker::checkpoint);
  }
  for (int more = 0; more < 8; ++more) {
    write_without_checkpoints();
    rig.loop().run_job(Worker::checkpoint);
  }
  rig.lose_power();
  rig.restart();
  for (std::uint64_t each = 0; each < sent; ++each)
    ASSERT_THAT(rig.read(kData + each * 8192, 8192), Gives(filled(8192, 9))) << each;
}

TEST_F(GrowingLog, StillErasesWhatItHadBeforeItGrew) {
  for (const bool restarts : {false, true}) {
    Store::create(rig.disk, rig.options, kMinLogBytes);
    go_round_slowly(0x5E);
    while (log_bytes(rig) == kMinLogBytes) write_many(1, 2);
    ASSERT_TRUE(holds(rig.disk, rig.area(), filled(64, 0x5E)));
    if (restarts) rig.restart();
    ASSERT_THAT(rig.discard(kData, kWriteBytes), IsOk());
    for (int second = 0; second < 3; ++second) {
      rig.loop().advance(1s);
      rig.loop().run_until_idle();
    }
    EXPECT_FALSE(holds(rig.disk, rig.area(), filled(64, 0x5E)));
    EXPECT_FALSE(holds(rig.disk, rig.area(), filled(64, 2)));
    rig.kill();
  }
}

TEST_F(GrowingLog, GivesItsNewSpaceBackIfTheDiskFillsUpMeanwhile) {
  go_round_slowly(1);
  const auto space = [this] {
    return rig.disk.data_bytes(rig.area().log_at(), rig.area().log_at() + kLogBytesInArea);
  };
  const ConnectionId writer = rig.attach(identity(Role::peer));
  for (std::uint64_t sent = 0; space() == kMinLogBytes; ++sent) {
    rig.network().say(writer, run(sent + 1, {writing(kData, filled(kWriteBytes, 3))}, sent));
    while (space() == kMinLogBytes && (rig.loop().run_step() || rig.loop().run_job(Worker::log) ||
                                       rig.loop().run_job(Worker::checkpoint)))
      continue;
  }
  rig.disk.set_capacity(rig.disk.stored_bytes() + 2 * kMebibyte);
  rig.loop().run_until_idle();
  EXPECT_EQ(space(), kMinLogBytes);
  write_many(30, 4);
  EXPECT_EQ(log_bytes(rig), kMinLogBytes);
}

TEST(LongLog, IsMadeAheadOfTheLoadForTheColumnsThatItsStripeHas) {
  for (const auto& [columns, mebibytes] : {std::pair{100U, 4U}, {1000U, 32U}, {2048U, 128U}}) {
    constexpr std::uint64_t kStride = (1018 + 6) * detail::kLineBytes;
    const StoreOptions options{.label = {{.seats = 1018,
                                          .stripes = 1,
                                          .stripe_bytes = std::uint64_t{256} << 30,
                                          .table_bytes = 40'000 * kStride},
                                         77,
                                         true},
                               .memory = true,
                               .log_grows = true,
                               .column_lines = {{kPageBytes, 40'000 * 384}, 384},
                               .watch = [] {}};
    const Area area(options.label, 0);
    MemoryDisk disk;
    disk.write(area.page_at(0) + kPageBytes, filled(columns * 384, 1));
    Store::create(disk, options, kMinLogBytes);
    ManualLoop loop;
    Idle listener;
    Store store(loop, disk, options, listener);
    store.start();
    for (int turn = 0; turn < 200; ++turn) {
      loop.run_until_idle();
      loop.advance(20ms);
    }
    TwinRecord record(disk, area.ledger_at(), area.seed());
    EXPECT_EQ(load_ledger(record).value().log_blocks * kBlockBytes, mebibytes * kMebibyte);
  }
}

TEST(Shares, GiveQuietStripesTogetherAboutWhatOneGetsAndBusyOnesNoMoreThanTheBudget) {
  const MemoryLimits most{256 * kMebibyte, 2048 * kMebibyte, 256 * kMebibyte};
  Shares shares{6144 * kMebibyte, 1};
  EXPECT_EQ(shares.limits(most, kMinLogBytes).cached, most.cached);
  shares.stripes = 24;
  EXPECT_EQ(shares.limits(most, kMinLogBytes).cached, 16 * kMebibyte);
  EXPECT_EQ(shares.limits(most, kMinLogBytes).changed, 16 * kMebibyte);
  const MemoryLimits busy = shares.limits(most, kMaxLogBytes);
  EXPECT_LE(24 * (busy.cached + busy.changed + busy.passing), shares.memory_bytes);
  shares.stripes = 6;
  EXPECT_EQ(shares.limits(most, 512 * kMebibyte).changed, shares.memory_bytes / 6 / 2);
}

}  // namespace
}  // namespace fablock::test
