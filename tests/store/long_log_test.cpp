// A log that is longer than its stripe's area holds.
#include "server/core/log_format.hpp"
#include "server/io/stripe_file.hpp"
#include "server/io/warm_memory.hpp"
#include "tests/store/rig.hpp"

namespace fablock::test {
namespace {

constexpr std::uint64_t kGibibyte = 1 << 30;

detail::Label label_of(std::uint64_t stripe_gibibytes, std::uint64_t columns) {
  return {{.seats = 64,
           .stripes = 2,
           .stripe_bytes = stripe_gibibytes * kGibibyte,
           .table_bytes = columns * 4480},
          77,
          true};
}

TEST(LongLog, IsOnlyForALargeStripeOfManyColumns) {
  EXPECT_EQ(longest_log_bytes(label_of(512, 4096).spec), kGibibyte);
  EXPECT_EQ(longest_log_bytes(label_of(512, 65536).spec), kMaxLogBytes);
  for (const detail::Label& label : {label_of(512, 1024), label_of(128, 65536)}) {
    EXPECT_EQ(longest_log_bytes(label.spec), kLogBytesInArea);
    EXPECT_EQ(Area(label, 1).rest_of_log().end, Area(label, 0).areas_end());
  }
}

TEST(LongLog, StartsShortHoweverLargeItsRegionIs) {
  detail::Label label = label_of(512, 65536);
  EXPECT_EQ(usual_log_bytes(label, 100 * kGibibyte), 32 << 20);
  EXPECT_EQ(usual_log_bytes(label, 64 << 20), 8 << 20);
  label.spec.stripes = 24;
  EXPECT_EQ(usual_log_bytes(label, 100 * kGibibyte), kMinLogBytes);
}

TEST(LongLog, StartsLongInARegionThatIsMadeForManyBusyColumnsOnADiskWithRoom) {
  detail::Label label = label_of(512, 65536);
  EXPECT_EQ(usual_log_bytes(label, 100 * kGibibyte, 8192), kGibibyte);
  label.spec.stripes = 24;
  EXPECT_EQ(usual_log_bytes(label, 100 * kGibibyte, 8192), kMinLogBytes);
  EXPECT_EQ(usual_log_bytes(label, 100 * kGibibyte, 65536), kGibibyte / 2);
  EXPECT_EQ(usual_log_bytes(label, 100 * kGibibyte, 1 << 20), kGibibyte / 2);
  EXPECT_EQ(usual_log_bytes(label, 6 * kGibibyte, 65536), kGibibyte / 8);
}

TEST(LongLog, HasItsMemoryMadeReadyOnlyOnceItsStripeHasShownThatItIsLarge) {
  EXPECT_EQ(WarmMemory::chunks_to_keep_ready(1, 0), 0);
  EXPECT_EQ(WarmMemory::chunks_to_keep_ready(10, 0), 9);
  EXPECT_EQ(WarmMemory::chunks_to_keep_ready(45, 500), 455);
  EXPECT_EQ(WarmMemory::chunks_to_keep_ready(600, 500), WarmMemory::chunks_to_keep_ready(45, 0));
}

TEST(LongLog, ThatASmallDiskCutsShortLeavesManyColumnsTheirMemory) {
  const StoreOptions options{.label = label_of(512, 16384), .memory = true, .cache_bytes = 64 * kPageBytes};
  MemoryDisk disk;
  Store::create(disk, options, kMinLogBytes);
  ManualLoop loop;
  Idle listener;
  Store store(loop, disk, options, listener);
  store.start();
  loop.run_until_idle();  // A new store makes a checkpoint of its own.
  Bytes accesses, payload;
  detail::word::AccessWriter().put(accesses, writing(kGibibyte, filled(100 * kPageBytes, 1)));
  put_command(payload, RunCommand{1, 0, 1, {1, 0}, accesses});
  const Entry entry{{2, 1}, Entry::kCommands, std::make_shared<Bytes>(payload)};
  store.append(entry);
  store.apply(entry);
  loop.run_until_idle();
  EXPECT_FALSE(store.checkpoint_is_going_on());
  EXPECT_EQ(store.checkpointed(), kFirstPosition);
}

TEST(LongLog, KeepsAFlushThatCrossesFromEitherPartToTheOtherAndTouchesNothingElse) {
  const detail::Label label = label_of(512, 4096);
  constexpr std::uint64_t kBlocks = kGibibyte / kBlockBytes;
  for (const BlockNumber first : {kLogBytesInArea / kBlockBytes - 2, kBlocks - 2}) {
    MemoryDisk disk;
    for (std::uint32_t stripe = 0; stripe < 2; ++stripe) {
      const Area area(label, stripe);
      const Entry entry{
          {2, 1}, Entry::kCommands, std::make_shared<Bytes>(filled(4 * kBlockBytes, stripe + 1))};
      Ring(disk, area, kBlocks).write({first, 1, {entry}}, true);
    }
    for (std::uint32_t stripe = 0; stripe < 2; ++stripe) {
      const Area area(label, stripe);
      const LogContents log = read_log(disk, area, first, kBlocks);
      ASSERT_EQ(log.flushes.size(), 1) << first;
      EXPECT_EQ(*log.flushes[0].entries.at(0).payload, filled(4 * kBlockBytes, stripe + 1));
      EXPECT_EQ(disk.data_bytes(area.directory_at(1, 0, 0), area.end()), 0);
      EXPECT_EQ(disk.data_bytes(0, area.file_bytes()), disk.stored_bytes());
    }
    Store::create(disk, {.label = label}, kGibibyte);
    EXPECT_EQ(read_log(disk, Area(label, 0), 0, kBlocks).unused, 0);
    EXPECT_EQ(read_log(disk, Area(label, 1), first, kBlocks).flushes.size(), 1);
  }
}

}  // namespace
}  // namespace fablock::test
