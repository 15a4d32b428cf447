// The public interface, over every back end.
#include "membership/lives.hpp"
#include "tests/fabric/rig.hpp"
#include "tests/support/child.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::test {
namespace {

constexpr auto kPatience = 60s;

std::uint64_t read_number(Guard& guard) {
  std::uint64_t number = 0;
  guard.read(0, std::as_writable_bytes(std::span(&number, 1))).value();
  return number;
}

Result<> write_number(Guard& guard, std::uint64_t number) {
  return guard.write(0, std::as_bytes(std::span(&number, 1)));
}

Guard lock(const Table& table, std::string_view name) { return table.domain(name)->lock(kPatience).value(); }

class TableContract : public Conformance {
 protected:
  TableContract() { rig_->format(small_table()); }

  Table open() { return rig_->new_site().open().value(); }

  void revoke(const Table& table) {
    const Identity victim = table.identity();
    const Site site = rig_->new_site();
    revoke_fully(site.platform, *site.pool(), victim.seat, {victim.life, kNoSeat, Cause::by_operator});
  }
};

TEST_P(TableContract, TheNextOwnerHasAHigherEpochAndSeesTheWrites) {
  const std::array tables{open(), open()};
  std::uint64_t epoch = 0;
  for (unsigned round = 0; round < 20; ++round) {
    Guard guard = lock(tables[round % 2], "rows");
    EXPECT_GT(guard.epoch(), std::exchange(epoch, guard.epoch()));
    EXPECT_FALSE(guard.dirty());
    std::vector<std::byte> found(70'001);
    guard.read(5, found).value();
    EXPECT_TRUE(round == 0 || found == pattern(found.size(), round - 1));
    guard.write(5, pattern(found.size(), round)).value();
  }
}

TEST_P(TableContract, ASmallWriteDoesNotBringBackAStaleNeighbour) {
  const Table ann = open();
  const Table bob = open();
  for (unsigned offset = 0; offset < 64; ++offset) {
    lock(offset % 2 == 0 ? ann : bob, "line").write(offset, std::array{pattern(64, 1)[offset]}).value();
  }
  std::vector<std::byte> found(64);
  lock(ann, "line").read(0, found).value();
  EXPECT_EQ(found, pattern(64, 1));
}

TEST_P(TableContract, ANewDomainReadsAsZerosWhateverItsSpaceHeld) {
  constexpr std::size_t kSize = 40'003;
  const std::array tables{open(), open()};
  tables[0].domain("old", kSize)->lock()->write(0, pattern(kSize, 1)).value();
  tables[0].remove("old").value();
  tables[0].domain("new", kSize).value();

  std::vector<std::byte> expected(kSize);
  unsigned turn = 0;
  for (const auto& [offset, size] : std::initializer_list<std::pair<std::size_t, std::size_t>>{
           {0, 0}, {3, 5}, {60, 10}, {9'001, 130}, {200, 1}, {9'100, 9'000}, {25'600, 64}, {kSize - 2, 1}}) {
    const auto bytes = pattern(size, ++turn);
    lock(tables[turn % 2], "new").write(offset, bytes).value();
    std::ranges::copy(bytes, &expected[offset]);
    std::vector<std::byte> found = pattern(kSize, 0);
    lock(tables[1 - turn % 2], "new").read(0, found).value();
    ASSERT_TRUE(found == expected) << "after the write at " << offset;
  }
}

TEST_P(TableContract, PeersAndTheirThreadsExcludeEachOther) {
  static constexpr unsigned kTurns = 40;
  const Table table = open();
  {
    Guard guard = lock(table, "counter");
    write_number(guard, 0).value();
  }
  together(3, [](Site& site, unsigned /*index*/) {
    const Domain domain = site.open()->domain("counter").value();
    const auto count = [&] {
      for (unsigned turn = 0; turn < kTurns; ++turn) {
        Guard guard = domain.lock(kPatience).value();
        write_number(guard, read_number(guard) + 1).value();
      }
    };
    const auto second_thread = site.platform.start_thread("test", count);
    count();
  });
  Guard guard = lock(table, "counter");
  EXPECT_EQ(read_number(guard), 3 * 2 * kTurns);
}

TEST_P(TableContract, AHeldDomainIsBusyOrTimesOutAndOthersAreNot) {
  const Table ann = open();
  const Table bob = open();
  Guard held = lock(ann, "a");
  for (const Table& table : {ann, bob}) {
    EXPECT_THAT(table.domain("a")->try_lock(), FailsWith(Errc::busy));
    EXPECT_THAT(table.domain("a")->lock(5ms), FailsWith(Errc::timeout));
    // A try gives up on a real server that is late. SteadyPeers demands that the first succeeds.
    const auto takes_it = [free = table.domain("b").value()] { return static_cast<bool>(free.try_lock()); };
    EXPECT_TRUE(GetParam().starts_with("served") ? eventually(takes_it, kPatience) : takes_it());
  }
  held.unlock().value();
  EXPECT_FALSE(lock(bob, "a").dirty());
}

TEST_P(TableContract, AGuardChecksItsBoundsAndUnlocksOnce) {
  const Domain domain = open().domain("small", 4096).value();
  Guard first = domain.lock().value();
  EXPECT_TRUE(first.write(4088, pattern(8, 0)));
  EXPECT_THAT(first.write(4089, pattern(8, 0)), FailsWith(Errc::out_of_range));
  EXPECT_THAT(first.write(~std::uint64_t{0}, pattern(8, 0)), FailsWith(Errc::out_of_range));
  Guard second = std::move(first);
  EXPECT_TRUE(second.unlock());
  EXPECT_THAT(second.unlock(), FailsWith(Errc::not_held));
  EXPECT_THAT(write_number(second, 1), FailsWith(Errc::not_held));
}

TEST_P(TableContract, AGuardMovesBetweenThreads) {
  const Site site = rig_->new_site();
  const Table ann = site.open().value();
  for (std::uint64_t round = 0; round < 20; ++round) {
    Guard guard = lock(ann, "a");
    write_number(guard, round).value();
    site.platform
        .start_thread("test",
                      [&] {
                        write_number(guard, read_number(guard) + 100).value();
                        guard.unlock().value();
                      })
        .reset();
    guard = lock(ann, "a");
    EXPECT_EQ(read_number(guard), round + 100);
  }
}

TEST_P(TableContract, AnExceptionLeavesTheDomainDirtyUntilItIsMarkedClean) {
  const Table ann = open();
  const Table bob = open();
  const auto fail_halfway = [&] {
    const Guard guard = lock(ann, "a");
    fail(Errc::system, "halfway");
  };
  EXPECT_THAT(attempt(fail_halfway), FailsWith(Errc::system, "halfway"));
  EXPECT_TRUE(lock(bob, "a").dirty());
  EXPECT_TRUE(lock(ann, "a").dirty());
  lock(bob, "a").mark_clean();
  EXPECT_FALSE(lock(ann, "a").dirty());
}

TEST_P(TableContract, ARevokedHolderLosesTheDomainAndCarriesOnAsANewLife) {
  const Table ann = open();
  const Table bob = open();
  const Domain domain = ann.domain("a").value();
  const Identity before = ann.identity();
  Guard lost = domain.lock().value();
  write_number(lost, 1).value();
  revoke(ann);
  {
    Guard next = lock(bob, "a");
    EXPECT_TRUE(next.dirty());
    EXPECT_GT(next.epoch(), lost.epoch());
    EXPECT_THAT(write_number(lost, 2), FailsWith(Errc::revoked));
    EXPECT_THAT(lost.check(), FailsWith(Errc::revoked));
    EXPECT_THAT(lost.unlock(), FailsWith(Errc::revoked));
    EXPECT_EQ(read_number(next), 1);
  }
  Result<Guard> again = domain.lock(kPatience);
  if (again.is(Errc::revoked)) again = domain.lock(kPatience);
  EXPECT_EQ(read_number(again.value()), 1);
  EXPECT_TRUE(ann.identity().seat != before.seat || ann.identity().life > before.life);
}

TEST_P(TableContract, SeveralDomainsAreLockedInAnyOrderWithoutDeadlock) {
  together(3, [](Site& site, unsigned index) {
    const Table table = site.open().value();
    std::vector domains{*table.domain("a"), *table.domain("b"), *table.domain("c")};
    std::rotate(domains.begin(), domains.begin() + index, domains.end());
    for (int round = 0; round < 15; ++round) ASSERT_EQ(lock_all(domains, kPatience)->size(), 3);
  });
}

TEST_P(TableContract, ARemovedDomainRefusesItsHandlesAndItsNameCanBeReused) {
  const Table ann = open();
  const Table bob = open();
  EXPECT_THAT(ann.find("a"), FailsWith(Errc::not_found));
  const Domain old = ann.domain("a").value();
  const std::uint64_t epoch = bob.find("a")->lock()->epoch();
  bob.remove("a").value();
  EXPECT_THAT(old.lock(kPatience), FailsWith(Errc::deleted));
  EXPECT_GT(lock(ann, "a").epoch(), epoch);
}

TEST_P(TableContract, AFullTableRefusesAPeerUntilOneLeaves) {
  std::vector<Table> tables;
  for (std::uint32_t seat = 0; seat < small_table().peers; ++seat) tables.push_back(open());
  EXPECT_THAT(rig_->new_site().open(), FailsWith(Errc::no_seat));
  const Identity left = tables.back().identity();
  tables.pop_back();
  const Site site = rig_->new_site();
  const auto pool = site.pool();
  ASSERT_TRUE(await(site.platform, [&] { return pool->revoked_through(left.seat) == left.life; }));
  EXPECT_THAT(open().identity(), testing::FieldsAre(left.seat, *detail::next_life(left.life)));
}

INSTANTIATE_TEST_SUITE_P(Conformance, TableContract, testing::ValuesIn(rig_names()), rig_name);

}  // namespace
}  // namespace fablock::test
