// Growing a domain, with its grower killed or racing a reader at every step.
#include "tests/column/wrapped_rows.hpp"

namespace fablock::test {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::IsEmpty;
using wrapped::fill;
using wrapped::kRows;

std::string read(const Domain& domain, std::uint64_t offset, std::size_t size) {
  std::string text(size, '?');
  domain.lock()->read(offset, std::as_writable_bytes(std::span(text))).value();
  return text;
}

// How often the text is in the region's data.
std::size_t copies_of(Scene& scene, std::string_view text) {
  const detail::Extent data = scene.world.layout().data(0);
  std::string all(data.size, '\0');
  scene.world.memory().load(data.address, std::as_writable_bytes(std::span(all)));
  std::size_t count = 0;
  for (std::size_t at = all.find(text); at != std::string::npos; at = all.find(text, at + 1)) ++count;
  return count;
}

TEST(Growing, AFullColumnKeepsItsRowsPositionsTokensAndHandles) {
  Scene scene;
  Peer& grower = scene.join();
  const Column other = scene.join().column("x");
  fill(other);
  const Receipt last = other.append(bytes("last"));
  ASSERT_TRUE(other.append(bytes(kRows[0])).is(Errc::column_full));

  grower.column("x").domain().grow(3 * kPage + 100).value();
  EXPECT_EQ(as_text(other.read({.from = last.position}).value()[0]), "last");
  EXPECT_EQ(other.domain().size(), 3 * kPage + 100);
  EXPECT_EQ(settle(grower.table, last.token).value(), Outcome::committed);
  const Receipt next = other.append(bytes(pattern(2 * kPage)));
  EXPECT_FALSE(next.dirty);
  EXPECT_THAT(rows_locked(grower.column("x")), ElementsAre(kRows[0], kRows[1], "last", pattern(2 * kPage)));
  EXPECT_EQ(grower.table.list()->front().size, 3 * kPage + 100);
  EXPECT_THAT(scene.faults(), IsEmpty());
}

TEST(Growing, PlainBytesStayAndTheRestIsZeros) {
  for (const bool hemmed_in : {false, true}) {
    Scene scene;
    const Domain domain = scene.join().table.domain("x", 100).value();
    Peer& grower = scene.join();
    if (hemmed_in) grower.column("neighbour");
    const detail::Address before = scene.entry("x").extent.address;
    domain.lock()->write(90, bytes("0123456789")).value();
    grower.table.find("x")->grow(5 * kPage).value();
    EXPECT_EQ(scene.entry("x").extent.address != before, hemmed_in);
    domain.lock()->write(5 * kPage - 1, bytes("z")).value();
    EXPECT_EQ(read(domain, 90, 5 * kPage - 90), "0123456789" + std::string(5 * kPage - 101, '\0') + "z");
  }
}

TEST(Growing, AnUnusedDomainCanStillBecomeAColumn) {
  Scene scene;
  const Column column = scene.join().column("x");
  column.domain().grow(2 * kPage).value();
  column.append(bytes(pattern(kPage))).value();
}

TEST(Growing, ARefusalOrASmallerSizeChangesNothing) {
  Scene scene;
  const Column column = scene.join().column("x");
  fill(column);
  for (const std::uint64_t size : {std::uint64_t{1} << 20, ~std::uint64_t{0}})
    EXPECT_TRUE(column.domain().grow(size).is(Errc::pool_full));
  column.domain().grow(1).value();
  EXPECT_EQ(column.domain().size(), kPage);
  EXPECT_FALSE(column.domain().lock()->dirty());
  EXPECT_EQ(rows_unlocked(column), kRows);
}

TEST(Growing, AHolderKeepsItsLockAndLosesItsDraft) {
  Scene scene;
  const Column column = scene.join().column("x");
  const Column other = scene.join().column("x");
  fill(other);
  Guard guard = column.domain().lock().value();
  Draft draft(guard, bytes("drafted"));
  guard.grow(2 * kPage).value();
  EXPECT_TRUE(draft.commit().is(Errc::invalid_argument));
  Draft(guard, bytes(kRows[0])).commit_and_unlock().value();
  other.append(bytes("after")).value();
  EXPECT_THAT(rows_unlocked(column), ElementsAre(kRows[0], kRows[1], kRows[0], "after"));
}

TEST(Growing, KilledAtAnyStepLosesNothingAndLeavesNoCopyBehind) {
  at_every_crash([](Scene& scene, std::uint64_t step, sim::Fate fate) {
    Peer& victim = scene.join();
    Peer& next = scene.join();
    const Column late = scene.join().column("x");
    const Domain domain = victim.column("x").domain();
    fill(late);
    const bool struck = scene.crash(victim, step, fate, [&] { std::ignore = domain.grow(2 * kPage); });
    // It takes the dirty notice, which the peer that knows only the old extent will never see.
    next.column("x").domain().lock()->mark_clean();
    late.append(bytes("after")).value();
    EXPECT_THAT(rows_unlocked(next.column("x")), ElementsAre(kRows[0], kRows[1], "after"));
    EXPECT_THAT(late.domain().size(), AnyOf(kPage, 2 * kPage));
    next.column("new").append(bytes(pattern(kPage - 100))).value();
    EXPECT_THAT(rows_unlocked(late), ElementsAre(kRows[0], kRows[1], "after"));
    EXPECT_EQ(copies_of(scene, kRows[1].substr(100, 32)), 1);
    EXPECT_THAT(scene.faults(), IsEmpty());
    return struck;
  });
}

TEST(Growing, AtAnyStepOfAReadOrALookUpChangesNoAnswer) {
  in_every_scene([](Scene& scene, std::uint64_t step) {
    Peer& reader = scene.join();
    scene.join();
    Peer& grower = scene.join();
    const Column column = reader.column("x");
    fill(column);
    const auto grow_and_reuse = [&] {
      grower.column("x").domain().grow(2 * kPage).value();
      grower.column("new").append(bytes(pattern(kPage - 100))).value();
    };
    return scene.interrupt(reader, step, grow_and_reuse, [&] {
      EXPECT_EQ(rows_unlocked(column), kRows);
      EXPECT_EQ(rows_unlocked(Column(reader.table.find("x").value())), kRows);
    });
  });
}

}  // namespace
}  // namespace fablock::test
