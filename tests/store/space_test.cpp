// Full disks, discarded bytes and load past capacity.
#include "server/core/copy.hpp"
#include "server/core/log.hpp"
#include "tests/store/rig.hpp"

namespace fablock::test {
namespace {

namespace word = detail::word;

void wait(Rig& rig, detail::Duration time) {
  rig.loop().advance(time);
  rig.loop().run_until_idle();
}

TEST(DiscardedBytes, LeaveThePagesAndTheLogWithinASecondOrAtAStop) {
  for (const std::string ending : {"wait", "stop", "kill"}) {
    Rig rig;
    rig.restart();
    const Bytes secret = filled(128, 0x5E);
    rig.write(kData, filled(64, 1));
    rig.write(kData + 64, secret);
    ASSERT_TRUE(rig.stop());
    rig.restart();
    rig.write(kData + kPageBytes, secret);
    ASSERT_TRUE(holds(rig.disk, rig.area(), secret));
    rig.discard(kData + 64, 2 * kPageBytes);
    if (ending == "kill") rig.restart();
    ending == "stop" ? rig.stop().value() : wait(rig, 1s);
    EXPECT_FALSE(holds(rig.disk, rig.area(), filled(16, 0x5E))) << ending;
    rig.restart();
    EXPECT_THAT(rig.read(kData, 64), Gives(filled(64, 1)));
  }
}

TEST(Checkpoint, ThatHasJustBegunHoldsUpNoWriterWhoChangesItsPagesAgain) {
  Rig rig;
  rig.options.cache_bytes = 100 * kPageBytes;
  rig.restart();
  const ConnectionId writer = rig.attach(identity(Role::peer));
  for (std::uint64_t number = 1; number <= 3; ++number) {
    rig.network().line(writer).replies.clear();
    rig.network().say(writer, run(number, {writing(kData, filled(50 * kPageBytes, number))}, number - 1));
    while (rig.loop().run_step() || rig.loop().run_job(Worker::log)) continue;
    ASSERT_THAT(rig.network().line(writer).replies, testing::ElementsAre(IsOk())) << number;
  }
  EXPECT_TRUE(rig.loop().run_job(Worker::checkpoint));
}

// As on a mirror, the next entry is always there before the last has reached the disk.
TEST(DiscardedBytes, BusyLogKeepsDeletedRows) {
  Rig rig;
  const Area area = rig.area();
  TwinRecord hard_state(rig.disk, area.hard_state_at(), area.seed());
  ManualLoop loop;
  struct Idle : Log::Listener {
    void on_flushed(std::optional<Position> /*last*/) override {}
    void on_flush_failed(const Error& error) override { ADD_FAILURE() << error.what(); }
  } listener;
  Log log(loop, rig.disk, area, hard_state, {.shape = kMinLogBytes / kBlockBytes}, listener, 0, 0, {});
  Index last = 0;
  const auto append = [&](unsigned value) {
    log.append({{++last, 1}, Entry::kCommands, std::make_shared<Bytes>(filled(128, value))});
  };
  append(0x5E);
  loop.run_until_idle();
  ASSERT_TRUE(holds(rig.disk, area, filled(16, 0x5E)));

  append(1);
  log.trim(1, log.shape());
  log.erase_below(1);
  for (int flushes = 0; flushes < 10; ++flushes) {
    append(1);
    ASSERT_TRUE(loop.run_job(Worker::log) && loop.run_step());
  }
  EXPECT_FALSE(holds(rig.disk, area, filled(16, 0x5E)));
}

TEST(DiscardedBytes, CopiedMirrorKeepsDeletedRows) {
  Rig rig;
  rig.restart();
  rig.write(kData, filled(128, 0x5E));
  rig.kill();
  ManualLoop loop;
  Idle listener;
  Store store(loop, rig.disk, rig.options, listener);
  store.start();
  CopyTarget(store).wipe([&] { CopyTarget(store).finish({100, 2}, CopySource(store).state(), [] {}); });
  loop.run_until_idle();
  ASSERT_FALSE(store.fault());
  EXPECT_FALSE(holds(rig.disk, rig.area(), filled(16, 0x5E)));
}

TEST(DiscardedBytes, GiveTheirSpaceBackEvenPieceByPiece) {
  Rig rig;
  rig.restart();
  const std::uint64_t before = rig.disk.stored_bytes();
  for (Address at = kData; at < kData + (40 << 20); at += 4 << 20) {
    rig.write(at, filled(200'000, 1));
    ASSERT_TRUE(rig.stop());
    rig.restart();
    for (unsigned piece = 0; piece < 20; ++piece) rig.discard(at + piece * 10'000, 10'000);
    wait(rig, 1s);
  }
  EXPECT_LT(rig.disk.stored_bytes(), before + 10 * kPageBytes);
  const detail::AddressRange all{kData, kData + (1 << 30)};
  EXPECT_THAT(rig.converse(identity(Role::control), {word::message(Verb::next_written, all)}),
              Gives(word::message(all.end, all.end)));
}

TEST(FullDisk, NeedsNoRoomToBeWiped) {
  Rig rig;
  rig.restart();
  rig.write(kData, filled(200'000, 1));
  ASSERT_TRUE(rig.stop());
  ManualLoop loop;
  Idle listener;
  Store store(loop, rig.disk, rig.options, listener);
  store.start();
  rig.disk.set_capacity(rig.disk.stored_bytes());
  bool wiped = false;
  CopyTarget(store).wipe([&] { wiped = true; });
  loop.run_until_idle();
  EXPECT_TRUE(wiped);
}

TEST(FullDisk, IsNamedRefusesOnlyNewPagesAndIsFreedByADiscard) {
  Rig rig;
  rig.restart();
  rig.disk.set_capacity(rig.disk.stored_bytes() + (4 << 20));
  Address end = kData;
  while (rig.write(end, filled(1 << 16, 1)).ok()) end += 1 << 16, wait(rig, 10ms);
  EXPECT_GT(end, kData + (1 << 20));
  EXPECT_THAT(rig.write(end, filled(8, 1)), Says(Status::no_space, "disk is full"));
  EXPECT_THAT(rig.write(kData, filled(8, 2)), IsOk());
  EXPECT_THAT(rig.write(kTable, filled(8, 2)), IsOk());
  EXPECT_THAT(rig.revoke(0, 1), IsOk());
  EXPECT_THAT(rig.discard(kData, end - kData), IsOk());
  wait(rig, 1s);
  wait(rig, 10ms);
  EXPECT_THAT(rig.write(end, filled(1 << 16, 1)), IsOk());
}

TEST(PageMemory, CachedPagesGiveWayToChangedOnes) {
  struct Counted : std::pmr::monotonic_buffer_resource {
    void* do_allocate(std::size_t bytes, std::size_t alignment) override {
      taken += bytes;
      return monotonic_buffer_resource::do_allocate(bytes, alignment);
    }
    std::size_t taken = 0;
  } memory;
  constexpr std::size_t kCacheBytes = 32 << 20, kRunBytes = 1 << 17;
  Rig rig;
  rig.options.cache_bytes = kCacheBytes;
  rig.options.page_memory = &memory;
  rig.restart();
  for (Address at = kData; at < kData + kCacheBytes; at += kRunBytes)
    ASSERT_THAT(rig.write(at, filled(kRunBytes, 1)), IsOk());
  const Bytes one_word = filled(8, 1);
  std::vector<Bytes> runs;
  for (Address at = kData + kCacheBytes; at < kData + 2 * kCacheBytes;) {
    std::vector<Access> scattered;
    for (; scattered.size() < 64; at += kPageBytes) scattered.push_back(writing(at, one_word));
    runs.push_back(run(runs.size() + 1, scattered, runs.size()));
  }
  ASSERT_THAT(rig.converse(identity(Role::peer), runs), IsOk());
  EXPECT_LE(memory.taken, kCacheBytes / 8 * 9);
}

TEST(FullDisk, OverwritesMakeOtherStripeRefuseRows) {
  struct SharedDisk : MemoryDisk {
    std::uint64_t share_debt(std::uint64_t bytes) override { return told = bytes, 0; }
    std::uint64_t told = 0;
  } disk;
  Idle listener;
  const StoreOptions options = Rig().options;
  const Bytes pages = filled(4 << 20, 1);
  Store::create(disk, options, kMinLogBytes);
  for (const bool stored : {false, true}) {
    ManualLoop loop;
    Store store(loop, disk, options, listener);
    store.start();
    loop.run_until_idle();
    CopyTarget(store).put_pages(kData, pages);
    store.room();
    EXPECT_EQ(disk.told < pages.size(), stored);
    store.close([](const Result<>& closed) { EXPECT_TRUE(closed); });
    loop.run_until_idle();
  }
}

// As when a copy shares the file's blocks, so that even an overwrite needs space.
TEST(FullDisk, ThatFailsAnyWriteStopsNothingForGood) {
  for (std::uint64_t steps = 0; steps < 16; ++steps) {
    Rig rig(steps);
    rig.restart();
    rig.write(kData, filled(64, 1));
    rig.discard(kData + 64, 64);
    rig.disk.fail_after(steps, Errc::no_space);
    wait(rig, 1s);
    while (rig.write(kData + 128, filled(64, 2)).ok()) continue;
    EXPECT_THAT(rig.write(kData + 128, filled(64, 2)), Says(Status::no_space, "disk is full"));
    EXPECT_THAT(rig.read(kData, 64), Gives(filled(64, 1)));

    rig.disk.repair();
    wait(rig, 1s);
    EXPECT_THAT(rig.write(kData + 128, filled(64, 3)), IsOk());
    rig.lose_power();
    rig.restart();
    EXPECT_THAT(rig.read(kData, 64), Gives(filled(64, 1)));
    EXPECT_THAT(rig.read(kData + 128, 64), Gives(filled(64, 3)));
  }
}

TEST(LargeCheckpoint, KeepsPaceWithTheWritersAndLosesNothingBetweenItsPieces) {
  constexpr std::size_t kRowBytes = 32 << 10;
  const auto row_at = [](std::size_t row) { return kData + row * kRowBytes; };
  for (std::size_t rows = 40; rows < 80; rows += 3) {
    Rig rig(rows);
    rig.restart();
    std::uint64_t most_at_once = 0;
    for (std::size_t row = 0; row < rows; ++row) {
      const std::uint64_t before = rig.disk.stored_bytes();
      ASSERT_THAT(rig.write(row_at(row), filled(kRowBytes, row + 1)), IsOk());
      most_at_once = std::max(most_at_once, rig.disk.stored_bytes() - before);
    }
    EXPECT_LE(most_at_once, 2 * (256 << 10));
    EXPECT_TRUE(rows < 70 || holds(rig.disk, rig.area(), filled(kPageBytes, 30)));
    rig.lose_power();
    rig.restart();
    for (std::size_t row = 0; row < rows; ++row)
      EXPECT_THAT(rig.read(row_at(row), kRowBytes), Gives(filled(kRowBytes, row + 1)));
  }
}

TEST(Checkpoint, OfScatteredPagesAsksTheDiskForFewAtOnceAndStillErasesSoon) {
  Rig rig;
  rig.restart();
  constexpr std::uint64_t kColumns = 200;
  for (std::uint64_t column = 0; column < kColumns; ++column) rig.write(kData + (column << 23), filled(8, 1));
  rig.discard(kData + 8, 8);
  const std::uint64_t first = rig.disk.stored_bytes();
  for (int step = 0; step < 1200; ++step) {
    const std::uint64_t before = rig.disk.stored_bytes();
    wait(rig, 1ms);
    EXPECT_LE(rig.disk.stored_bytes() - before, 16 * kPageBytes);
  }
  EXPECT_GT(rig.disk.stored_bytes() - first, 2 * kColumns * kPageBytes);
}

TEST(SlowCheckpoint, HoldsBackDataWhileHeartbeatsAndReadsGoOn) {
  Rig rig;
  rig.restart();
  const auto run_all_but_checkpoints = [&] {
    while (rig.loop().run_step() || rig.loop().run_job(Worker::log)) continue;
  };
  const ConnectionId writer = rig.attach(identity(Role::peer, 0));
  FakeNetwork::Line& line = rig.network().line(writer);
  std::uint64_t sent = 0;
  while (!line.paused) {
    ++sent;
    ASSERT_LT(sent, 100);
    rig.network().say(writer, run(sent, {writing(kData, filled(100'000, sent))}, sent - 1));
    run_all_but_checkpoints();
  }
  EXPECT_LT(line.replies.size(), sent);

  word::Attach urgent = identity(Role::peer, 1);
  urgent.urgent = 1;
  const ConnectionId heart = rig.attach(urgent), reader = rig.attach(identity(Role::observer));
  for (std::uint64_t beat = 1; beat <= 50; ++beat) {
    rig.network().say(heart, run(beat, {writing(kTable, filled(8, beat))}, beat - 1));
    rig.network().say(reader, run(0, {{Operation::read, kData, 8}}));
    rig.loop().advance(word::kWorkingEvery);
    run_all_but_checkpoints();
  }
  for (const ConnectionId served : {heart, reader}) EXPECT_EQ(rig.network().line(served).replies.size(), 51);
  EXPECT_EQ(line.working, 50);

  rig.loop().run_until_idle();
  EXPECT_FALSE(line.paused);
  EXPECT_EQ(line.replies.size(), sent + 1);
}

}  // namespace
}  // namespace fablock::test
