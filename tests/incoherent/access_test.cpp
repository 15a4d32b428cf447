// The direct back end's accesses and revocations, between hosts whose caches are not coherent.
#include "fablock/fablock.hpp"
#include "fabric/batch_stream.hpp"
#include "tests/incoherent/two_hosts.hpp"

namespace fablock::test {
namespace {

using namespace std::chrono_literals;

using IncoherentAccess = TwoHosts;

// Some are near each other, and most are too far apart to share a note.
std::vector<Address> scattered_lines() {
  std::vector<Address> lines;
  for (Address count = 0; count < 20; ++count)
    lines.push_back(count / 2 % 3 * (2 << 20) + count * 3 * kLineBytes);
  return lines;
}

void write_scattered(Fabric& fabric, const PoolSpec& spec) {
  AccessBatch batch(spec, 0);
  for (const Address line : scattered_lines()) std::ranges::fill(batch.write(line, kLineBytes), std::byte{1});
  open_stream(fabric, 0)->post(batch);
}

std::size_t count_scattered(Fabric& fabric) {
  return std::ranges::count_if(scattered_lines(), [&](Address line) { return read_word(fabric, line) != 0; });
}

TEST_F(IncoherentAccess, HidesWhatIsNotFlushedAndServesWhatIsNotInvalidated) {
  const auto writers = open_east(), readers = open_west();
  const auto writer = writers->administer(), reader = readers->observe();
  const Line line{7};
  writer->store(0, std::as_bytes(std::span(line)));
  writer->fence();
  EXPECT_EQ(read_word(*reader, 0), 0U);
  writer->flush(0, kLineBytes);
  writer->complete();
  EXPECT_EQ(load_word(*reader, 0), 0U);
  EXPECT_EQ(read_word(*reader, 0), 7U);
}

TEST_F(IncoherentAccess, HasLandedTheStoresOfALifeAndOfItsRepairLifeWhenTheyReturn) {
  const auto writers = open_west(), readers = open_east();
  const auto peer = writers->attach(kWestSeat, kLife), repairer = writers->attach(kWestSeat, 1);
  post_word(*peer, 0, 1);
  EXPECT_EQ(read_word(*readers->observe(), 0), 1U);
  post_word(*repairer, 0, 2);
  EXPECT_EQ(read_word(*readers->observe(), 0), 2U);
  write_scattered(*peer, kSpec);
  EXPECT_EQ(count_scattered(*readers->observe()), scattered_lines().size());
}

TEST_F(IncoherentAccess, EndsOnceTheLifesOwnHostHasHeardOfItsRevocation) {
  const auto victims = open_west(), revokers = open_east();
  const auto fabric = victims->attach(kWestSeat, kLife);
  revokers->revoke(kWestSeat, {kLife, kNoSeat, Cause::silent});
  ASSERT_TRUE(eventually([&] { return revokers->revoked_through(kWestSeat) == kLife; }));
  post_word(*fabric, 0, 1);
  EXPECT_TRUE(attempt([&] { fabric->complete(); }).is(Errc::revoked));
  west.evict();
  EXPECT_EQ(read_word(*revokers->observe(), 0), 0U);
}

class IncoherentDeath : public TwoHosts, public testing::WithParamInterface<int> {};

TEST_P(IncoherentDeath, LeavesNothingInTheCacheToLandAfterTheRevocation) {
  Child victim([&] {
    const auto pool = open_west();
    const auto fabric = pool->attach(kWestSeat, kLife);
    IncoherentHost::after_store = [left = GetParam()]() mutable {
      if (--left == 0) raise(SIGKILL);
    };
    write_scattered(*fabric, kSpec);
    write_word(*fabric, kLineBytes, 1);
    return 0;
  });
  ASSERT_EQ(victim.wait(), 128 + SIGKILL);
  const auto neighbours = open_west(), others = open_east();
  neighbours->revoke(kWestSeat, {kLife, kNoSeat, Cause::exited});
  ASSERT_EQ(others->revoked_through(kWestSeat), kLife);
  EXPECT_FALSE(west.has_work_left());
  EXPECT_EQ(count_scattered(*others->observe()), std::min<std::size_t>(GetParam(), scattered_lines().size()));
}

INSTANTIATE_TEST_SUITE_P(, IncoherentDeath, testing::Values(1, 2, 3, 12, 13, 20, 21));

TEST(IncoherentTable, KeepsEveryRowAndCountOfTwoHosts) {
  constexpr std::uint64_t kTurns = 300;
  const TemporaryFolder folder;
  const std::string path = folder.file("region");
  const IncoherentHost east(0), west(0xA5);
  FormatOptions shape{.peers = 4, .domains = 4, .size = 4 << 20, .dead_after = 10min};
  shape.backend = Backend::direct;
  shape.hosts = {"east", "west"};
  east.run([&] { Table::format(path, shape).value(); });
  east.evict_at_random();
  west.evict_at_random();
  const std::array tables{east.run([&] { return Table::open(path, {.host = "east"}).value(); }),
                          west.run([&] { return Table::open(path, {.host = "west"}).value(); })};

  const auto work = [](const Table& table) {
    const Domain counter = table.domain("counter").value();
    const Column rows = Column(table.domain("rows").value()).independent();
    for (std::uint64_t turn = 0; turn < kTurns; ++turn) {
      std::array<std::uint64_t, 1> count{};
      {
        Guard guard = counter.lock().value();
        guard.read(0, std::as_writable_bytes(std::span(count))).value();
        ++count[0];
        guard.write(0, std::as_bytes(std::span(count))).value();
      }
      rows.submit(std::as_bytes(std::span(count))).value();
    }
    flush(table).value();
  };
  { const std::jthread eastern(work, tables[0]), western(work, tables[1]); }

  for (const Table& table : tables) {
    const Rows rows = Column(table.find("rows").value()).read().value();
    std::set<std::vector<std::byte>> counts;
    for (std::size_t row = 0; row < rows.rows.size(); ++row)
      counts.emplace(rows[row].begin(), rows[row].end());
    EXPECT_EQ(rows.rows.size(), 2 * kTurns);
    EXPECT_EQ(counts.size(), 2 * kTurns);
  }
}

}  // namespace
}  // namespace fablock::test
