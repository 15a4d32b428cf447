// The ledger says where the last checkpoint was, and which lives it had revoked.
#include "server/core/ledger.hpp"
#include "tests/store/rig.hpp"

namespace fablock::test {
namespace {

TEST(ALedger, WithABitFlippedInAnyWordSkipsNoLoggedRowAndForgetsNoRevocation) {
  constexpr std::uint32_t kRows = 50;
  Rig rig;
  rig.restart();
  rig.revoke(1, 1);
  ASSERT_TRUE(rig.stop());
  rig.restart();
  rig.revoke(2, 1);
  for (std::uint32_t row = 0; row < kRows; ++row) rig.write(kData + row * 64, filled(64, 7));
  rig.lose_power();

  const MemoryDisk whole = rig.disk;
  std::size_t flips = 0;
  for (std::uint64_t at = rig.area().ledger_at(); at < rig.area().ledger_at() + TwinRecord::kBytes; at += 8) {
    Bytes word(8);
    rig.kill();
    rig.disk.read(at, word);
    if (is_zero(word) && at % 1000 != 0) continue;
    SCOPED_TRACE(at);
    word[++flips % word.size()] ^= std::byte{1};
    rig.disk.write_through(at, word);
    rig.restart();
    EXPECT_THAT(rig.read(kData, kRows * 64), Gives(filled(kRows * 64, 7)));
    for (const detail::Seat seat : {1, 2})
      EXPECT_EQ(rig.converse(identity(Role::peer, seat, 1), {run(1, {writing(kData, filled(8, 9))})}).status,
                Status::revoked);
    rig.kill();
    rig.disk = whole;
  }
  EXPECT_GT(flips, 16U);
}

TEST(ALedger, RemembersTheLatestStints) {
  using detail::Stint;
  Ledger ledger;
  for (std::uint64_t start = 1; start <= Stint::kRemembered + 2; ++start) {
    ledger.begin({.name = start, .first = 10 * start});
    ASSERT_EQ(ledger.named_stints().size(), std::min<std::size_t>(start, Stint::kRemembered));
    ASSERT_EQ(ledger.named_stints().back().name, start);
  }
  const detail::Claim file{.rank = {.count = 9999}, .stints = ledger.named_stints()};
  using enum detail::Claim::Has;
  const detail::Mark old{.written = {.stint = 1, .count = 20}};
  EXPECT_EQ(file.has_last_write(old), forgotten);
  EXPECT_EQ(file.has_last_write({.written = {.stint = 5, .count = 60}}), yes);
  EXPECT_EQ(file.has_last_write({.written = {.stint = 5, .count = 61}}), no);
  EXPECT_EQ(file.has_last_write({.written = {.stint = 777, .count = 60}}), no);

  const auto doubted = [&](const detail::Mark& mark, const std::string& path) {
    return detail::Testimony{.of_this_pool = {{mark, path}}, .path = "first"}.doubt(file).has_value();
  };
  EXPECT_TRUE(doubted(old, "first"));
  EXPECT_FALSE(doubted(old, "second"));
  EXPECT_FALSE(doubted({.written = old.written, .renewed = false}, "first")) << "format 3 left such marks";
}

TEST(LostLedger, RefillAfterLostLedgerKeepsDeletedRows) {
  Rig rig;
  Store::create(rig.disk, rig.options, 2 * kMinLogBytes);
  const Area area = rig.area();
  const Bytes secret = filled(128 << 10, 7);
  rig.restart();
  for (std::size_t logged = 0; logged < kMinLogBytes + (1 << 20); logged += secret.size())
    ASSERT_THAT(rig.write(kData, secret), IsOk());
  ASSERT_TRUE(rig.stop());
  rig.disk.discard(area.ledger_at(), TwinRecord::kBytes);
  rig.restart();
  ASSERT_THAT(rig.restore(), IsOk());
  ASSERT_THAT(rig.discard(kData, secret.size()), IsOk());
  for (int second = 0; second < 5; ++second) {
    rig.loop().advance(1s);
    rig.loop().run_until_idle();
  }
  EXPECT_FALSE(holds(rig.disk, area, View(secret).first(64)));
}

}  // namespace
}  // namespace fablock::test
