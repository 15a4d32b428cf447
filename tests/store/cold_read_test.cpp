// The loop does not wait for the disk when a reader or a copy needs pages that are not in memory.
#include "server/core/copy.hpp"
#include "tests/store/rig.hpp"

namespace fablock::test {
namespace {

namespace word = detail::word;
using testing::ElementsAre;

// Each of its pages starts with its own number, and they lie in several directories.
class ColdStripe : public testing::Test {
 protected:
  static constexpr std::size_t kPages = 3 * Gathering::kPagesAhead;

  void SetUp() override {
    for (std::uint64_t page = 1; page <= kPages; ++page) word::put(numbers, page);
    std::vector<Access> writes;
    for (std::size_t page = 0; page < kPages; ++page) {
      const Address address = kData + (page + page / 100 * 1000) * kPageBytes;
      writes.push_back(writing(address, View(numbers).subspan(8 * page, 8)));
      reads.push_back({Operation::read, address, 8});
    }
    rig.restart();
    ASSERT_THAT(rig.converse(identity(Role::peer), {run(1, writes)}), IsOk());
    ASSERT_TRUE(rig.stop());
  }
  void serve() {
    rig.restart();
    rig.disk.empty_cache();
  }
  ConnectionId ask(const Bytes& request) {
    const ConnectionId reader = rig.attach(identity(Role::observer));
    rig.network().line(reader).replies.clear();
    rig.network().say(reader, request);
    while (rig.loop().run_step()) continue;
    return reader;
  }

  Rig rig;
  Bytes numbers;
  std::vector<Access> reads;
};

TEST_F(ColdStripe, IsReadWithNoWaitOnTheLoop) {
  serve();
  const ConnectionId first = ask(run(0, reads)), second = ask(run(0, {reads.rbegin(), reads.rbegin() + 1}));
  EXPECT_THAT(rig.network().line(first).replies, ElementsAre());
  rig.loop().run_until_idle();
  EXPECT_THAT(rig.network().line(first).replies, ElementsAre(Gives(numbers)));
  EXPECT_THAT(rig.network().line(second).replies, ElementsAre(Gives(word::message(std::uint64_t{kPages}))));
  EXPECT_EQ(rig.disk.misses(), 0);
}

TEST_F(ColdStripe, AnswersOthersWhileTheDiskIsSilentAndOutlastsAReaderThatLeaves) {
  serve();
  const ConnectionId leaver = ask(run(0, reads)), stayer = ask(run(0, reads));
  const ConnectionId other = ask(run(0, {}));
  EXPECT_THAT(rig.network().line(other).replies, ElementsAre(IsOk()));
  rig.network().hang_up(leaver);
  rig.loop().run_until_idle();
  EXPECT_THAT(rig.network().line(stayer).replies, ElementsAre(Gives(numbers)));
}

TEST_F(ColdStripe, IsCopiedWithNoWaitForAPageOnTheLoop) {
  ManualLoop loop;
  Idle listener;
  Store store(loop, rig.disk, rig.options, listener);
  rig.disk.empty_cache();
  const CopySource source(store);
  const auto ahead = std::make_shared<CopyReadAhead>();
  constexpr std::size_t kPartBytes = 64 * kPageBytes;
  Bytes copied;
  for (Address cursor = 0;;) {
    while (!source.read_ahead(cursor, kPartBytes, ahead))
      ASSERT_TRUE(loop.run_job(Worker::read) && loop.run_step());
    const std::uint64_t misses = rig.disk.misses();
    const StoredPages part = source.read_pages(cursor, kPartBytes);
    EXPECT_EQ(rig.disk.misses(), misses);
    if (part.bytes.empty()) break;
    for (std::size_t at = 0; at < part.bytes.size(); at += kPageBytes)
      word::put_bytes(copied, View(part.bytes).subspan(at, 8));
    cursor = part.address + part.bytes.size();
  }
  EXPECT_EQ(copied, numbers);
}

}  // namespace
}  // namespace fablock::test
