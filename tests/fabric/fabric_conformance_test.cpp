// The contract of fabric.hpp, over every back end.
#include <random>

#include "tests/fabric/rig.hpp"

namespace fablock::test {
namespace {

void publish(Fabric& fabric, Address address, std::span<const std::byte> bytes) {
  // The lines at the edges go back whole, so they must be fresh.
  fabric.invalidate(address, bytes.size());
  fabric.fence();
  fabric.store(address, bytes);
  fabric.flush(address, bytes.size());
  fabric.complete();
}

std::vector<std::byte> read_fresh(Fabric& fabric, Address address, std::size_t size) {
  std::vector<std::byte> bytes(size);
  fabric.invalidate(address, size);
  fabric.fence();
  fabric.load(address, bytes);
  return bytes;
}

void publish_word(Fabric& fabric, Address address, std::uint64_t word) {
  post_word(fabric, address, word);
  fabric.complete();
}

class FabricContract : public TwoAttached {
 protected:
  FabricContract() : TwoAttached(kSpec) {}
};

TEST_P(FabricContract, EveryOpenerSeesTheShapeThatThePoolWasMadeWith) {
  EXPECT_EQ(pool_->spec(), other_pool_->spec());
  EXPECT_EQ(pool_->spec().seats, kSpec.seats);
  EXPECT_EQ(pool_->spec().size(), kSpec.size());
  EXPECT_EQ(pool_->spec().table_bytes, kSpec.table_bytes);
}

TEST_P(FabricContract, AFreshReadSeesTheLastCompletedWrite) {
  for (std::uint64_t round = 1; round <= 200; ++round) {
    for (const Address address : {Address{0}, kData, kSpec.size() - kLineBytes}) {
      post_line(*ann_, address, filled(round));
      ann_->complete();
      ASSERT_EQ(read_line(*bob_, address), filled(round));
    }
  }
}

TEST_P(FabricContract, AThreadReadsItsOwnWrites) {
  for (std::uint64_t round = 1; round <= 200; ++round) {
    write_line(*ann_, 64, filled(round));
    ASSERT_EQ(round % 2 == 0 ? read_line(*ann_, 64) : load_line(*ann_, 64), filled(round));
  }
}

TEST_P(FabricContract, WritesOfAnySizeAndAlignmentLeaveTheirNeighboursAlone) {
  std::vector<std::byte> expected = pattern(1024, 0);
  publish(*ann_, kData, expected);
  std::minstd_rand chance(1);
  for (unsigned round = 1; round <= 300; ++round) {
    const auto bytes = pattern(chance() % (round % 2 == 0 ? 12 : 300), round);
    const std::size_t offset = chance() % (expected.size() - bytes.size());
    publish(round % 3 == 0 ? *ann_ : *bob_, kData + offset, bytes);
    std::ranges::copy(bytes, expected.data() + offset);
    ASSERT_EQ(read_fresh(*ann_, kData + offset, bytes.size()), bytes);
    ASSERT_EQ(read_fresh(*bob_, kData, expected.size()), expected) << "round " << round;
  }
}

TEST_P(FabricContract, ARangeFarLargerThanAnyCacheArrivesWhole) {
  for (const std::size_t size : {std::size_t{64} << 10, (std::size_t{3} << 20) + 5}) {
    const auto bytes = pattern(size, 7);
    publish(*ann_, kData + 3, bytes);
    EXPECT_TRUE(read_fresh(*bob_, kData + 3, size) == bytes);
  }
}

TEST_P(FabricContract, OneFenceServesAWholeBatch) {
  constexpr Address kLines = 3000;
  for (Address line = 0; line < kLines; ++line) post_word(*ann_, line * 320, line);
  ann_->complete();
  for (Address line = 0; line < kLines; ++line) request_line(*bob_, line * 320);
  bob_->fence();
  for (Address line = 0; line < kLines; ++line) ASSERT_EQ(load_word(*bob_, line * 320), line);
}

TEST_P(FabricContract, ACleanLineIsNeverWrittenBack) {
  for (std::uint64_t round = 1; round <= 100; ++round) {
    read_word(*bob_, 0);
    publish_word(*ann_, 0, round);
    bob_->flush(0, kLineBytes);
    bob_->complete();
    ASSERT_EQ(read_word(*ann_, 0), round);
  }
}

TEST_P(FabricContract, AnAlignedWordNeverTears) {
  constexpr std::uint64_t kEveryByte = 0x0101010101010101;
  post_line(*ann_, 0, filled(0));
  ann_->complete();
  together(3, [](Site& site, unsigned index) {
    const auto pool = site.pool();
    const auto fabric = pool->attach(2 + index, 1);
    for (std::uint64_t round = 0; round < 1000; ++round) {
      write_line(*fabric, 0, filled((round * 3 + index) % 256 * kEveryByte));
      for (const std::uint64_t word : read_line(*fabric, 0)) ASSERT_EQ(word, (word & 0xFF) * kEveryByte);
    }
  });
}

TEST_P(FabricContract, AWriteBeforeAFenceLandsBeforeOneAfterIt) {
  static constexpr std::uint64_t kRounds = 2000;
  publish_word(*ann_, 0, 0);
  publish_word(*ann_, kData, 0);
  together(2, [](Site& site, unsigned index) {
    const auto pool = site.pool();
    const auto fabric = pool->attach(2 + index, 1);
    for (std::uint64_t round = 1; round <= kRounds; ++round) {
      if (index == 0) {
        write_word(*fabric, kData, round);
        publish_word(*fabric, 0, round);
      } else {
        const std::uint64_t flag = read_word(*fabric, 0);
        ASSERT_GE(read_word(*fabric, kData), flag);
      }
    }
  });
}

TEST_P(FabricContract, OfTwoThatWriteAndThenReadOneSeesTheOther) {
  static constexpr std::uint64_t kRounds = 3000;
  std::array<std::vector<std::uint64_t>, 2> seen;
  publish_word(*ann_, 0, 0);
  publish_word(*ann_, 64, 0);
  together(2, [&](Site& site, unsigned index) {
    const auto pool = site.pool();
    const auto fabric = pool->attach(2 + index, 1);
    seen[index].push_back(0);
    for (std::uint64_t round = 1; round <= kRounds; ++round) {
      write_word(*fabric, index * kLineBytes, round);
      seen[index].push_back(read_word(*fabric, (1 - index) * kLineBytes));
      while (read_word(*fabric, (1 - index) * kLineBytes) < round) site.platform.yield();
    }
  });
  for (std::uint64_t round = 1; round <= kRounds; ++round) {
    ASSERT_GE(std::max(seen[0].at(round), seen[1].at(round)), round);
  }
}

TEST_P(FabricContract, ALateReadIsFreshAndComesBeforeTheThreadsLaterWrites) {
  for (std::uint64_t round = 1; round <= 50; ++round) {
    publish_word(*bob_, 0, round);
    const LateLine before = ann_->read_later(0);
    write_word(*ann_, 0, 100 + round);
    const LateLine after = ann_->read_later(0);
    ASSERT_EQ(after()[0], 100 + round);
    ASSERT_EQ(before()[0], round);
  }
}

TEST_P(FabricContract, ManyThreadsMayShareOneFabric) {
  std::vector<std::unique_ptr<Activity>> threads;
  for (Address line = 0; line < 4 * kLineBytes; line += kLineBytes) {
    threads.push_back(site_->platform.start_thread("test", [this, line] {
      for (std::uint64_t round = 0; round < 300; ++round) {
        write_line(*ann_, line, filled(line + round));
        ASSERT_EQ(read_line(*ann_, line), filled(line + round));
      }
    }));
  }
}

TEST_P(FabricContract, AnAccessPastTheEndIsRefused) {
  EXPECT_THAT(attempt([&] { read_fresh(*ann_, kSpec.size() - 8, 16); }), FailsWith(Errc::out_of_range));
  EXPECT_THAT(attempt([&] { publish_word(*bob_, kSpec.size(), 1); }), FailsWith(Errc::out_of_range));
}

TEST_P(FabricContract, AnObserverReadsWhatTheAdministratorWroteAndCannotStore) {
  publish_word(*pool_->administer(), 0, 5);
  EXPECT_FALSE(attempt([&] { publish_word(*pool_->observe(), 0, 6); }));
  EXPECT_EQ(read_word(*other_pool_->observe(), 0), 5);
}

TEST_P(FabricContract, ARevokedLifeLandsNothingAndIsTold) {
  publish_word(*ann_, 0, 1);
  revoke_ann();
  EXPECT_THAT(attempt([&] { publish_word(*ann_, 0, 2); }), FailsWith(Errc::revoked));
  EXPECT_THAT(attempt([&] { read_word(*ann_, 0); }), FailsWith(Errc::revoked));
  EXPECT_THAT(attempt([&] { ann_->complete(); }), FailsWith(Errc::revoked));
  EXPECT_EQ(read_word(*bob_, 0), 1);
}

TEST_P(FabricContract, AStoreFromBeforeARevocationCannotLandAfterIt) {
  store_line(*ann_, 0, filled(1));
  revoke_ann();
  post_line(*bob_, 0, filled(2));
  bob_->complete();
  const auto flush_late = [&] {
    ann_->flush(0, kLineBytes);
    ann_->complete();
  };
  EXPECT_THAT(attempt(flush_late), FailsWith(Errc::revoked));
  ann_.reset();
  EXPECT_EQ(read_line(*bob_, 0), filled(2));
}

TEST_P(FabricContract, ABusyWriterLandsNothingOnceItsRevocationIsComplete) {
  for (Life life = 1; life <= 30; ++life) {
    publish_word(*bob_, 0, 0);
    const auto fabric = pool_->attach(2, life);
    auto writer = site_->platform.start_thread("test", [&] {
      const auto write_for_ever = [&] {
        for (;;) publish_word(*fabric, 0, 1);
      };
      EXPECT_THAT(attempt(write_for_ever), FailsWith(Errc::revoked));
    });
    EXPECT_TRUE(await(site_->platform, [&] { return read_word(*bob_, 0) == 1; }));
    revoke(2, {life, 1, Cause::silent});
    publish_word(*bob_, 0, 2);
    writer.reset();
    ASSERT_EQ(read_word(*bob_, 0), 2);
  }
}

TEST_P(FabricContract, TheNextLifeHasAccessWhileTheOldOneStaysDead) {
  revoke_ann();
  const auto next = pool_->attach(0, 2);
  revoke_ann();
  publish_word(*next, 0, 7);
  EXPECT_THAT(attempt([&] { publish_word(*ann_, 0, 8); }), FailsWith(Errc::revoked));
  EXPECT_EQ(read_word(*bob_, 0), 7);
}

TEST_P(FabricContract, RevocationsOnlyGrowAndTheFirstReasonStands) {
  revoke(9, {3, 1, Cause::exited});
  revoke(9, {3, 4, Cause::silent});
  revoke(9, {2, 5, Cause::silent});
  revoke(10, {1, kNoSeat, Cause::by_operator});
  std::array<Revocation, 3> seen;
  ASSERT_TRUE(await(site_->platform, [&] { return pool_->read_revocations(8, seen), seen[2].life != 0; }));
  EXPECT_THAT(seen, testing::ElementsAre(testing::FieldsAre(0, kNoSeat, Cause::none),
                                         testing::FieldsAre(3, 1, Cause::exited),
                                         testing::FieldsAre(1, kNoSeat, Cause::by_operator)));
  EXPECT_EQ(pool_->revocation_obstacle(9), "");
}

TEST_P(FabricContract, ALifeRevokedBeforeItAttachedGetsNoAccess) {
  publish_word(*bob_, 0, 1);
  revoke(5, {1, 1, Cause::silent});
  if (direct()) {
    EXPECT_EQ(pool_->attach(5, 1), nullptr);
    return;
  }
  EXPECT_THAT(attempt([&] { publish_word(*pool_->attach(5, 1), 0, 2); }), FailsWith(Errc::revoked));
  EXPECT_EQ(read_word(*bob_, 0), 1);
}

TEST_P(FabricContract, OneRevocationStopsEveryJoinerOfALife) {
  const auto third_pool = rig_->new_site().pool();
  const auto twin = third_pool->attach(0, 1);
  if (direct()) {
    EXPECT_EQ(twin, nullptr);
    return;
  }
  publish_word(*twin, 0, 1);
  revoke_ann();
  EXPECT_THAT(attempt([&] { publish_word(*twin, 0, 2); }), FailsWith(Errc::revoked));
  EXPECT_THAT(attempt([&] { publish_word(*ann_, 0, 3); }), FailsWith(Errc::revoked));
  EXPECT_EQ(read_word(*bob_, 0), 1);
}

INSTANTIATE_TEST_SUITE_P(Conformance, FabricContract, testing::ValuesIn(rig_names()), rig_name);

}  // namespace
}  // namespace fablock::test
