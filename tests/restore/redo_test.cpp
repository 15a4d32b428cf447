// A region that was left in the middle of a transaction, and damage to what decides it.
#include "column/redo.hpp"
#include "catalogue/redo_space.hpp"
#include "column/owner.hpp"
#include "fablock/raw.hpp"
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

using namespace detail;
using testing::ElementsAre;
using testing::HasSubstr;

// "decider" and "follower" say "old". A transaction that makes them say "new", and truncates "column", has
// stopped just before its commit or just after.
struct Interrupted : Rig {
  explicit Interrupted(bool committed = true) : Rig(shape(2)) {
    const Table table = open();
    Column(*table.domain("column", kPage)).append(bytes("row")).value();
    const std::array domains{*table.domain("decider", kPage), *table.domain("follower", kPage),
                             *table.find("column")};
    std::vector<Guard> guards = lock_all(domains).value();
    const Redo writes{.writes = {{0, bytes("new")}}};
    std::vector<Promise> promises;
    for (const std::size_t i : {2, 1, 0}) {
      if (i != 2) guards[i].write(0, bytes("old")).value();
      Owner owner(holding_of(guards[i]));
      Redo redo{.epoch = guards[i].epoch(), .decider = i == 0 ? 0 : entry("decider").index};
      if (i == 0) redo.promises = promises;
      if (i == 2) redo.bounds.head = owner.tail();
      if (i != 2) redo.writes = writes.writes;
      promises.push_back({owner.ring.entry.index, Promise::kRedo, owner.ring.entry.generation, redo.epoch});
      post_redo(owner.ring, area(domains.at(i).name()), redo);
      owner.ring.fabric.fence();
      if (i != 0 || committed) owner.post_phase(Phase::redo);
      guards[i].mark_dirty();
    }
  }

  Extent area(const std::string& name) const {
    return redo_area(*inspect::Region(path()).fabric, layout, entry(name).index);
  }

  Result<std::string> text(const std::string& name, bool locked) const {
    std::string found(3, '?');
    const Read read{0, std::as_writable_bytes(std::span(found))};
    return attempt([&] {
      if (locked) open().find(name)->lock()->read(0, read.into).value();
      if (!locked) DomainReader::open(path(), name)->peek({&read, 1}).value();
      return found;
    });
  }

  // It may fail only if `check` names damage.
  void expect_whole(bool committed) const {
    const bool named = !faults().empty();
    for (const bool locked : {false, true}) {
      for (const char* name : {"follower", "decider"}) {
        const Result<std::string> found = text(name, locked);
        EXPECT_TRUE(found ? *found == (committed ? "new" : "old") : named && found.is(Errc::corrupt)) << name;
      }
      const Result<Texts> left = attempt([&] { return rows("column"); });
      EXPECT_TRUE(left ? left->empty() == committed : named && left.is(Errc::corrupt));
    }
  }
};

TEST(Redo, ARestoreFinishesWhatWasCommittedAndDropsTheRest) {
  for (const bool committed : {false, true}) {
    Interrupted rig(committed);
    EXPECT_THAT(rig.faults(), ElementsAre());
    EXPECT_TRUE(rig.restore().losses.empty());
    EXPECT_THAT(rig.faults(), ElementsAre());
    rig.expect_whole(committed);
  }
}

TEST(Redo, DamageToAnAreaInForceIsNamedByCheckAndByRestore) {
  for (const char* name : {"decider", "follower", "column"}) {
    for (unsigned word = 0; word < 8; ++word) {
      SCOPED_TRACE(text(name, ", word ", word));
      Interrupted rig;
      rig.flip(rig.area(name).address, word * 64 + word);
      EXPECT_THAT(rig.faults(), testing::Contains(HasSubstr(text("redo area of the domain '", name))));
      rig.expect_whole(true);
      EXPECT_TRUE(names(rig.restore(), name));
      EXPECT_THAT(rig.faults(), ElementsAre());
      EXPECT_TRUE(rig.text("decider", true) && rig.text("follower", true));
    }
  }
}

TEST(Redo, DamageToTheBytesOfAnAreaNeverReachesTheExtent) {
  const Interrupted rig;
  rig.flip(rig.area("follower").address + kLineBytes, 65);
  EXPECT_TRUE(rig.text("follower", true).is(Errc::corrupt));
  const Extent area = rig.area("follower");
  rig.open().remove("follower").value();
  EXPECT_THAT(rig.copy(area.address, area.size).second, testing::Each(std::byte{0}));
  EXPECT_EQ(rig.text("decider", true).value(), "new");
}

TEST(Redo, MendedRecordDropsTransaction) {
  Interrupted rig;
  rig.flip(rig.layout.domain(rig.entry("follower").index).record(), 2);
  EXPECT_EQ(rig.text("decider", true).value(), "new");
  EXPECT_TRUE(rig.restore().losses.empty());
  EXPECT_THAT(rig.faults(), ElementsAre());
  rig.expect_whole(true);
}

TEST(Redo, DamageToADeliveredPromiseIsNamedByCheckAndByRestore) {
  Interrupted rig;
  EXPECT_EQ(rig.text("decider", true).value(), "new");
  rig.flip(delivery_line(rig.layout, rig.entry("follower").index), 4 * 64);
  EXPECT_FALSE(rig.faults().empty());
  rig.expect_whole(true);
  EXPECT_TRUE(names(rig.restore(), "follower"));
}

}  // namespace
}  // namespace fablock::test
