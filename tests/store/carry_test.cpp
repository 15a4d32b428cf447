// Checkpoints that carry the changed lines of scattered pages.
#include "server/core/recovery.hpp"
#include "tests/store/rig.hpp"

namespace fablock::test {
namespace {

using detail::kLineBytes;

// Short stretches, each under a directory of its own, that change a little at a time. The log has only the
// blocks that were used, unless the disk has to survive a power loss.
class ScatteredWrites {
 public:
  static constexpr std::size_t kStretches = 6, kStretchBytes = 3 * kPageBytes;

  explicit ScatteredWrites(std::uint64_t seed = 1, bool durable = false) : rig(seed) {
    rig.options.memory = !durable;
    rig.options.cache_bytes = 128 * kPageBytes;
    rig.restart();
  }

  static Address start_of(std::size_t stretch) { return kData + (stretch + 1) * (Address{500} << 20); }
  std::uint64_t place_of(std::size_t stretch) const {
    return rig.area().page_at((start_of(stretch) - kTable) / kPageBytes);
  }
  Ledger ledger() {
    TwinRecord record(rig.disk, rig.area().ledger_at(), rig.area().seed());
    return load_ledger(record).value();
  }

  void write(std::size_t stretch, std::size_t offset, std::size_t size, unsigned value) {
    ASSERT_THAT(rig.write(start_of(stretch) + offset, filled(size, value)), IsOk());
    std::ranges::copy(filled(size, value), &expected_[stretch][offset]);
  }
  void write_in_each(std::size_t offset, std::size_t size, unsigned value) {
    for (std::size_t stretch = 0; stretch < kStretches; ++stretch) write(stretch, offset, size, value);
  }
  void discard(std::size_t stretch, std::size_t offset, std::uint32_t size) {
    ASSERT_THAT(rig.discard(start_of(stretch) + offset, size), IsOk());
    std::fill_n(&expected_[stretch][offset], size, std::byte{0});
  }
  // A discard brings one about. The disk fails after so many of its steps, and the result says if it did not.
  bool checkpoint(std::uint64_t steps = MemoryDisk::kUnlimited, Errc failure = Errc::system) {
    rig.discard(kData, kPageBytes);
    rig.disk.fail_after(steps, failure);
    wait();
    const bool whole = !rig.disk.failing();
    rig.disk.repair();
    return whole;
  }
  void wait() {
    for (int pieces = 0; pieces < 8; ++pieces) {
      rig.loop().advance(1s);
      rig.loop().run_until_idle();
    }
  }
  // Some pages are in place under carried checksums, and have carried lines. Others are only in the carry.
  void carry_all_kinds() {
    write_in_each(0, kPageBytes, 1);
    for (std::size_t stretch = 0; stretch < kStretches; stretch += 2) discard(stretch, 8, 8);
    checkpoint();
    write_in_each(100, 200, 2);
    checkpoint();
    ASSERT_GT(ledger().carried_pages.blocks, 1);
    ASSERT_GT(ledger().carried_directories.blocks, 0);
  }
  void expect_all_there() {
    for (std::size_t stretch = 0; stretch < kStretches; ++stretch) {
      const Reply found = rig.read(start_of(stretch), kStretchBytes);
      ASSERT_TRUE(found.body == expected_[stretch]) << "stretch " << stretch << ": " << found.text();
    }
  }

  Rig rig;

 private:
  std::vector<Bytes> expected_{kStretches, Bytes(kStretchBytes)};
};

TEST(Carry, SparesThinlyChangedPagesTheirWritesUntilThatNoLongerPaysOrTheServerStops) {
  ScatteredWrites load;
  const auto in_place = [&](std::size_t page) {
    const std::uint64_t at = load.place_of(0) + page * kPageBytes;
    return load.rig.disk.data_bytes(at, at + kPageBytes) != 0;
  };
  load.write_in_each(0, kLineBytes, 1);
  int checkpoints = 0;
  for (; !in_place(0) && checkpoints < 100; ++checkpoints) load.checkpoint();
  EXPECT_THAT(checkpoints, testing::AllOf(testing::Gt(10), testing::Lt(40)));

  load.write_in_each(2 * kPageBytes, kLineBytes, 2);
  load.checkpoint();
  EXPECT_FALSE(in_place(2));
  ASSERT_TRUE(load.rig.stop());
  EXPECT_TRUE(in_place(2));
  EXPECT_EQ(load.rig.disk.data_bytes(load.rig.area().areas_end(), load.rig.area().file_bytes()), 0);
}

TEST(Carry, TakesNoSpaceOnADiskThatIsFillingUp) {
  ScatteredWrites load;
  load.carry_all_kinds();
  load.rig.disk.set_capacity(1 << 30);
  load.checkpoint();
  EXPECT_EQ(load.rig.disk.data_bytes(load.rig.area().areas_end(), load.rig.area().file_bytes()), 0);
  load.rig.restart();
  load.expect_all_there();
}

TEST(Carry, LosesNothingWhereverCheckpointsAreCutShort) {
  const char* const asked = std::getenv("FABLOCK_SEEDS");
  for (std::uint64_t seed = 1; seed <= (asked != nullptr ? std::stoul(asked) : 6) && !HasFailure(); ++seed) {
    ScatteredWrites load(seed, true);
    std::mt19937_64 chance(seed);
    int recovered_carries = 0;
    for (int round = 0; round < 60 && !HasFailure(); ++round) {
      SCOPED_TRACE(detail::text("seed ", seed, ", round ", round));
      for (std::uint64_t count = chance() % 12; count > 0; --count) {
        const std::size_t most = chance() % 4 == 0 ? 2 * kPageBytes : 200, size = 1 + chance() % most;
        const std::size_t offset = chance() % (ScatteredWrites::kStretchBytes - size);
        const std::size_t stretch = chance() % ScatteredWrites::kStretches, value = chance() % 300;
        value > 255 ? load.discard(stretch, offset, size) : load.write(stretch, offset, size, value);
      }
      if (load.checkpoint(chance() % 60) && chance() % 8 != 0) continue;
      if (chance() % 2 == 0) load.rig.lose_power();
      recovered_carries += load.ledger().carried_pages.blocks != 0 ? 1 : 0;
      load.rig.restart();
      load.expect_all_there();
    }
    EXPECT_GT(recovered_carries, 5);
  }
}

// The kernel shows a page whose write has failed, so it has its checksum until the power goes.
TEST(Carry, DoesNotRestOnAPageWhoseWriteFailed) {
  ScatteredWrites load(1, true);
  for (std::uint64_t steps = 0, whole = 0; whole == 0 && !HasFailure(); ++steps) {
    load.write_in_each(0, 1000, steps + 1);
    load.rig.disk.set_capacity(1 << 30);  // So this checkpoint writes them in place.
    whole = load.checkpoint(steps) ? 1 : 0;
    load.rig.disk.set_capacity(MemoryDisk::kUnlimited);
    load.rig.restart();
    load.write_in_each(2000, 8, steps + 1);
    load.checkpoint();
    load.rig.lose_power();
    load.rig.restart();
    load.expect_all_there();
  }
}

TEST(Carry, IsNotNamedAgainOnceAFullDiskHasCutItsFreeingShort) {
  ScatteredWrites load;
  for (std::uint64_t second = 0; second < 12 && !HasFailure(); ++second) {
    for (std::uint64_t first = 10, whole = 0; whole == 0; ++first) {
      ASSERT_TRUE(load.rig.stop());
      load.rig.restart();
      load.write_in_each(0, kLineBytes, 1 + first + second);
      load.checkpoint();
      whole = load.checkpoint(first, Errc::no_space) ? 1 : 0;
      load.rig.disk.fail_after(second);
      load.wait();
      load.rig.disk.repair();
      load.rig.restart();
      load.expect_all_there();
    }
  }
}

TEST(Carry, KeepsNoDiscardedBytesWhereverTheServerIsKilled) {
  const Bytes secret = filled(16, 0x5E);
  for (std::uint64_t steps = 0, whole = 0; whole == 0; ++steps) {
    ScatteredWrites load;
    load.write_in_each(0, 4 * kLineBytes, 1);
    load.write(0, kLineBytes, kLineBytes, 0x5E);
    ASSERT_TRUE(load.rig.stop());
    load.rig.restart();
    load.write(1, kLineBytes, 3000, 0x5E);
    load.checkpoint();
    ASSERT_TRUE(holds(load.rig.disk, load.rig.area(), filled(2 * kLineBytes, 0x5E)));
    load.discard(0, kLineBytes, kLineBytes);
    load.discard(1, kLineBytes, 3000);
    whole = load.checkpoint(steps) ? 1 : 0;
    if (whole == 0) load.rig.restart();
    load.wait();
    ASSERT_FALSE(holds(load.rig.disk, load.rig.area(), secret)) << steps;
  }
}

TEST(Carry, ThatIsDamagedIsMendedOrRefused) {
  for (const CarryOf kind : {CarryOf::pages, CarryOf::directories}) {
    ScatteredWrites load;
    load.carry_all_kinds();
    const Ledger ledger = load.ledger();
    const CarryNote note = kind == CarryOf::pages ? ledger.carried_pages : ledger.carried_directories;
    const std::uint64_t at = load.rig.area().carry(kind, note.place).begin;
    load.rig.disk.write_through(at + kLineBytes, filled(kLineBytes, 9));
    load.rig.restart();
    load.expect_all_there();
    load.rig.disk.write_through(at, filled(kLineBytes, 9));
    load.rig.restart();
    EXPECT_THAT(load.rig.read(kData, 8), Says(Status::refused, "that its last checkpoint carried are lost"));
    ASSERT_THAT(load.rig.restore(), IsOk());
    if (kind == CarryOf::directories) load.expect_all_there();
  }
}

TEST(Carry, ThatTheDiskDroppedIsNotReplacedByAnEarlierOne) {
  ScatteredWrites load;
  load.carry_all_kinds();
  const std::uint64_t at = load.rig.area().carry(CarryOf::pages, load.ledger().carried_pages.place).begin;
  Bytes earlier(kBlockBytes);
  load.rig.disk.read(at, earlier);
  load.write_in_each(100, 200, 3);
  load.checkpoint();
  load.checkpoint();
  load.rig.disk.write_through(at, earlier);
  load.rig.restart();
  EXPECT_THAT(load.rig.read(kData, 8), Says(Status::refused, "some writes that its last checkpoint carried"));
}

TEST(Carry, IsFoundByARestoreThoughBothLedgersAreLost) {
  ScatteredWrites load;
  load.carry_all_kinds();
  load.rig.disk.discard(load.rig.area().ledger_at(), TwinRecord::kBytes);
  load.rig.restart();
  ASSERT_THAT(load.rig.restore(), IsOk());
  load.expect_all_there();
}

TEST(Carry, OfNoiseInSealedBlocksIsRefusedOrStaysWithinTheStripe) {
  Rig rig;
  const Area area = rig.area();
  const CarryNote note{5, 1, 0};
  std::mt19937_64 chance(1);
  Pages pages(rig.disk, area, kHole, {256, 256}, *std::pmr::new_delete_resource());
  int taken = 0;
  for (int round = 0; round < 2000; ++round) {
    const auto noise = [&] {
      const std::uint64_t bits = chance();
      return bits >> chance() % 64;
    };
    Bytes block = detail::word::message(note, std::array{noise(), noise()});
    while (round % 2 == 0 && block.size() < kBlockContentBytes) detail::word::put(block, noise());
    block.resize(kBlockBytes);
    const std::uint64_t at = area.carry(CarryOf::pages, 0).begin;
    seal(block, area.seed() + at);
    rig.disk.write(at, block);
    const Carry carry(CarryOf::pages, rig.disk, area, note);
    carry.put_into(pages);
    taken += carry.damaged() ? 0 : 1;
  }
  EXPECT_THAT(taken, testing::AllOf(testing::Gt(100), testing::Lt(1000)));
  for (const PageChanges::Item& item : pages.freeze().items) EXPECT_LT(item.number, area.pages());
}

}  // namespace
}  // namespace fablock::test
