// A refusal costs only its row, and says what is wrong.
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

TEST(Refusals, RefusedAppendClearsDirty) {
  Scene scene(1, table_of_four());
  const Peer& ann = scene.join();
  const Column plain(ann.table.domain("plain", kPage).value(), OnDirty::mark_clean);
  const std::array both{Column(ann.table.domain("rows", kPage).value(), OnDirty::mark_clean), plain};
  const std::array rows{bytes("row"), bytes("row")};
  const std::array<std::function<Receipt()>, 4> calls{
      [&] { return plain.append(rows[0]); }, [&] { return plain.submit(rows[0])->wait().value(); },
      [&] { return append_all(both, rows); }, [&] { return submit_all(both, rows)->wait().value(); }};
  for (const auto& call : calls) {
    Guard writer = plain.domain().lock().value();
    writer.write(0, bytes("half a change")).value();
    writer.mark_dirty();
    writer.unlock().value();
    EXPECT_TRUE(call().is(Errc::invalid_argument));
    EXPECT_TRUE(plain.domain().lock()->dirty());
  }
  EXPECT_FALSE(flush(ann.table));
}

TEST(Refusals, OversizedRowSaysFull) {
  Scene scene(1, table_of_four());
  const Peer& ann = scene.join();
  const Column column = ann.column("x");
  const std::string fills = pattern(kPage - 32), half = pattern(kPage / 2), too_large = fills + "!";
  column.append(bytes("small")).value();
  EXPECT_TRUE(column.append(bytes(fills)).is(Errc::column_full));

  const Receipt refused = column.append(bytes(too_large));
  ASSERT_TRUE(refused.is(Errc::invalid_argument));
  EXPECT_THAT(refused.error.value().what(), testing::HasSubstr("even when it is empty"));
  EXPECT_TRUE(column.submit(std::array{bytes(half), bytes(half)})->wait()->is(Errc::invalid_argument));
  EXPECT_TRUE(append_all(ann.columns({"x", "y"}), bytes(fills)).is(Errc::invalid_argument));

  truncate_all(column);
  EXPECT_TRUE(column.append(bytes(fills)));
  EXPECT_FALSE(flush(ann.table));
}

TEST(Refusals, FullColumnKeepsLock) {
  Scene scene(1, table_of_four());
  Peer &ann = scene.join(), &bob = scene.join();
  const Column column = ann.column("x");
  column.append(bytes(pattern(kPage - 32))).value();
  Guard blocker = bob.column("x").domain().lock().value();
  for (int row = 0; row < 500; ++row) column.submit(bytes("row")).value();
  const detail::Address head = scene.world.layout().domain(scene.entry("x").index).column(0);
  const auto reads = std::make_shared<int>(0);
  scene.world.on_step([=](sim::Process&, const sim::Step& step) {
    if (step.kind == sim::Step::read && step.address == head) ++*reads;
  });
  blocker.unlock().value();
  EXPECT_TRUE(flush(ann.table).is(Errc::column_full));
  EXPECT_EQ(*reads, 1);
}

// A visit is held up just after it has asked for a life, and has got the last one or none.
TEST(Refusals, NewLifesRowRefusedAsRevoked) {
  for (const bool between_lives : {false, true}) {
    Scene scene(1, table_of_four());
    Peer& ann = scene.join();
    const Column column = ann.column("x");
    const Domain own = ann.table.domain("own").value();
    bool held_up = true;
    ann.process.at_mark("submit.asked_for_life", [&] {
      while (held_up) ann.process.sleep_for(100us);
    });
    auto stalled = ann.process.async([&] {
      if (between_lives) {
        scene.revoke(ann);
        EXPECT_TRUE(own.lock().is(Errc::revoked));
      }
      return column.submit(bytes("free"))->wait().value();
    });
    scene.world.run_for(1ms);
    if (!between_lives) {
      scene.revoke(ann);
      EXPECT_TRUE(own.lock().is(Errc::revoked));
    }
    Guard guard = own.lock().value();
    const Submission tied = column.submit(bytes("tied")).value();
    held_up = false;
    EXPECT_TRUE(stalled.get());
    EXPECT_TRUE(tied.wait().value()) << between_lives;
    EXPECT_TRUE(guard.unlock());
  }
}

}  // namespace
}  // namespace fablock::test
