// Opening so many domains that their locks are left for their first use.
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

class OpenMany : public testing::Test {
 protected:
  // The call is judged by its length, so a few names will do.
  static Texts many_names() {
    Texts names(10'001, "a");
    names[1] = "b";
    return names;
  }

  Scene scene;
  Peer& owner = scene.join();
  Column theirs = owner.columns({"a", "b"}).back();
  Peer& opener = scene.join();
  Column mine{opener.table.domains(many_names()).value()[1]};
};

TEST_F(OpenMany, TheFirstTryTakesAFreeLock) { EXPECT_TRUE(mine.domain().try_lock()); }

TEST_F(OpenMany, TheFirstLockWaitsForAHolderAndHearsOfItsDeath) {
  const Guard held = theirs.domain().lock().value();
  EXPECT_TRUE(mine.domain().try_lock().is(Errc::busy));
  scene.revoke(owner);
  EXPECT_TRUE(mine.domain().lock()->dirty());
}

TEST_F(OpenMany, TheFirstAppendFindsAGrowth) {
  theirs.domain().grow(4 * kPage).value();
  mine.append(bytes("row")).value();
  EXPECT_EQ(mine.domain().size(), 4 * kPage);
  EXPECT_EQ(rows_unlocked(theirs), Texts{"row"});
}

TEST_F(OpenMany, TheFirstAppendDoesNotReachALaterDomain) {
  owner.table.remove("b").value();
  const Column later = owner.column("b");
  EXPECT_TRUE(mine.append(bytes("row")).is(Errc::deleted));
  EXPECT_TRUE(mine.domain().lock().is(Errc::deleted));
  EXPECT_EQ(rows_unlocked(later), Texts{});
}

}  // namespace
}  // namespace fablock::test
