// Transactions with no crash: what they do, and what they refuse.
#include "catalogue/redo_space.hpp"
#include "tests/raw/plain.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Transactions : testing::Test {
  Scene scene;
  Peer& peer = scene.join();
  Domain plain = peer.table.domain("plain", 4 * kPage).value();
  Column source = peer.column("source");
  Column target = peer.column("target");
};

TEST_F(Transactions, WritesLandInOrderAndTheRestStaysAsItWas) {
  write_text(plain, 60, "..........");
  Guard guard = plain.lock().value();
  const std::string wide = pattern(700);
  guard.write_all(std::vector<Write>{{62, bytes("aaaaa")}, {9000, bytes(wide)}, {63, bytes("bb")}, {5, {}}})
      .value();
  EXPECT_EQ(read_text(guard, 60, 10), "..abbaa...");
  EXPECT_EQ(read_text(guard, 9000, 700), wide);
  EXPECT_EQ(read_text(guard, 70, 8930), std::string(8930, '\0'));
  EXPECT_FALSE(guard.dirty());
}

TEST_F(Transactions, APlainWriteAfterATransactionIsNotUndoneByACrash) {
  Guard guard = plain.lock().value();
  guard.write_all(std::array{Write{0, bytes("first")}}).value();
  guard.write(0, bytes("later")).value();
  scene.revoke(peer);
  Guard next = scene.join().table.find("plain")->lock().value();
  EXPECT_EQ(read_text(next, 0, 5), "later");
}

TEST_F(Transactions, RowsMoveOutOfAFullColumnWithTheirCursor) {
  while (source.append(bytes("row"))) continue;
  auto guards = lock_all(std::array{plain, source.domain(), target.domain()}).value();
  const Rows rows = read_rows(guards[1], {.max_bytes = 2 * Column::footprint(3)}).value();
  Transaction move;
  move.write(guards[0], 0, bytes("2")).truncate(guards[1], rows.next);
  const Receipt receipt = move.append(guards[2], rows[0]).append(guards[2], bytes("second")).commit();
  receipt.value();
  EXPECT_EQ(receipt.epoch, guards[2].epoch());
  EXPECT_EQ(receipt.position, target.bounds()->head);
  EXPECT_EQ(source.bounds()->head, rows.next);
  EXPECT_THAT(rows_unlocked(target), ElementsAre("row", "second"));
  EXPECT_EQ(read_text(guards[0], 0, 1), "2");

  move.commit().value();  // It is empty now.
  guards.clear();
  EXPECT_THAT(rows_locked(target), ElementsAre("row", "second"));
  EXPECT_EQ(settle(peer.table, receipt.token).value(), Outcome::committed);
}

TEST_F(Transactions, ARefusalChangesNothingAndKeepsTheGuards) {
  source.append(bytes("row")).value();
  auto guards = lock_all(std::array{plain, source.domain(), target.domain()}).value();
  Guard empty;
  Guard foreign = scene.join().table.domain("foreign")->lock().value();
  const std::string huge = pattern(kPage), large = pattern(kPage - 64);
  const auto refusal = [&](const std::function<void(Transaction&)>& add) {
    Transaction transaction;
    add(transaction.write(guards[0], 0, bytes("x")).append(guards[2], bytes("x")));
    const Receipt receipt = transaction.commit();
    EXPECT_EQ(receipt.outcome, Outcome::not_committed);
    return receipt.error.value().code();
  };
  EXPECT_EQ(refusal([&](Transaction& t) { t.write(guards[0], 4 * kPage, bytes("x")); }), Errc::out_of_range);
  EXPECT_EQ(refusal([&](Transaction& t) { t.write(guards[0], ~0ULL, bytes("xx")); }), Errc::out_of_range);
  EXPECT_EQ(refusal([&](Transaction& t) { t.write(guards[1], 0, bytes("x")); }), Errc::invalid_argument);
  EXPECT_EQ(refusal([&](Transaction& t) { t.write(guards[2], 0, bytes("x")); }), Errc::invalid_argument);
  EXPECT_EQ(refusal([&](Transaction& t) { t.append(guards[1], bytes(large)); }), Errc::column_full);
  EXPECT_EQ(refusal([&](Transaction& t) { t.append(guards[1], bytes(huge)); }), Errc::invalid_argument);
  EXPECT_EQ(
      refusal([&](Transaction& t) { t.append(guards[2], bytes(large)).append(guards[2], bytes(large)); }),
      Errc::invalid_argument);
  EXPECT_EQ(refusal([&](Transaction& t) { t.truncate(guards[1], 1000); }), Errc::out_of_range);
  EXPECT_EQ(refusal([&](Transaction& t) { t.under(empty); }), Errc::not_held);
  EXPECT_EQ(refusal([&](Transaction& t) { t.under(foreign); }), Errc::invalid_argument);
  EXPECT_EQ(read_text(guards[0], 0, 1), std::string(1, '\0'));
  EXPECT_TRUE(read_rows(guards[2])->rows.empty());
  EXPECT_TRUE(std::ranges::none_of(guards, &Guard::dirty));
}

TEST_F(Transactions, TheLimitIsAsStated) {
  Guard guard = plain.lock().value();
  const std::string most = pattern(plain.write_limit() - 8), more = most + "x";
  const Result<> refused = guard.write_all(std::array{Write{0, bytes(more)}});
  EXPECT_TRUE(refused.is(Errc::out_of_range));
  EXPECT_THAT(refused.error().what(), HasSubstr("redo area of domain 'plain'"));
  guard.write_all(std::array{Write{0, bytes(most)}}).value();
  EXPECT_EQ(read_text(guard, 0, most.size()), most);
}

TEST_F(Transactions, NothingLandsUnderAGuardOfAnEndedLife) {
  Guard leader = peer.table.domain("leader")->lock().value();
  scene.revoke(peer);
  EXPECT_TRUE(leader.check().is(Errc::revoked));
  Guard guard = plain.lock().value();
  EXPECT_TRUE(Transaction().write(guard, 0, bytes("x")).under(leader).commit().is(Errc::revoked));
  EXPECT_EQ(read_text(guard, 0, 1), std::string(1, '\0'));
}

TEST_F(Transactions, RemovingADomainErasesItsRedoArea) {
  plain.lock()->write_all(std::array{Write{0, bytes("a secret")}}).value();
  const detail::Extent area =
      redo_area(scene.world.memory(), scene.world.layout(), scene.entry("plain").index);
  const auto contents = [&] {
    std::string text(area.size, '?');
    scene.world.memory().load(area.address, into(0, text).into);
    return text;
  };
  EXPECT_THAT(contents(), HasSubstr("a secret"));
  peer.table.remove("plain").value();
  EXPECT_EQ(contents(), std::string(area.size, '\0'));
}

TEST(Transaction, ADeletionCutShortAtAnyStepLeavesNoPendingRedoBehind) {
  at_every_step([](std::uint64_t step) {
    Scene scene;
    Peer& writer = scene.join();
    Peer& deleter = scene.join();
    const Table next = scene.join().table;
    const Domain plain = writer.table.domain("plain", kPage).value();
    const detail::DomainIndex index = scene.entry("plain").index;
    const auto writing = writer.process.async([&] {
      Guard guard = plain.lock().value();
      std::ignore = guard.write_all(std::array{Write{0, bytes("a secret")}});
    });
    EXPECT_TRUE(scene.world.run_until([&] {
      return phase_of(read_record(scene.world.memory(), scene.world.layout(), index).cargo) ==
             detail::Phase::redo;
    }));
    writer.process.kill(sim::Fate::lost);
    writer.process.revoke();
    scene.world.run_for(10ms);

    const bool struck =
        scene.crash(deleter, step, sim::Fate::lost, [&] { std::ignore = deleter.table.remove("plain"); });
    next.remove_all(Texts{"plain"}).value();
    next.domain("other", kPage).value();
    const detail::Extent area = redo_area(scene.world.memory(), scene.world.layout(), index);
    std::string text(area.size, '?');
    scene.world.memory().load(area.address, into(0, text).into);
    EXPECT_EQ(text, std::string(area.size, '\0'));
    return struck;
  });
}

TEST(Transaction, ARegionTooSmallForRedoAreasSaysSo) {
  Scene scene(1, {.peers = 2, .domains = 100, .size = 1 << 20});
  const Domain domain = scene.join().table.domain("plain").value();
  EXPECT_EQ(domain.write_limit(), 0U);
  const Result<> refused = domain.lock()->write_all(std::array{Write{0, bytes("x")}});
  EXPECT_TRUE(refused.is(Errc::pool_full));
  EXPECT_THAT(refused.error().what(), HasSubstr("larger region"));
}

}  // namespace
}  // namespace fablock::test
