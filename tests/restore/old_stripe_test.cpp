// A stripe goes back to a snapshot of format 2, whose domains have no copy of their extents.
#include <gtest/gtest-spi.h>

#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

using namespace detail;

class OldStripe : public testing::Test {
 protected:
  OldStripe() {
    rig.open().domain("plain", Rig::kPage)->lock()->write(0, bytes("kept")).value();
    // The second is on its stripe, so it moves when it grows.
    for (const char* name : {"other", "neighbour"}) rig.column(name);
    const Address address = delivery_line(rig.layout, rig.entry("plain").index);
    Rig::Copy line = rig.copy(address, kLineBytes);
    std::fill_n(line.second.rbegin(), 2 * sizeof(std::uint64_t), std::byte{0});
    rig.put_back(line);
    snapshot = rig.copy_stripe(1);
  }

  Restored restore_snapshot_after_a_growth() {
    rig.open().find("plain")->grow(4 * Rig::kPage).value();
    rig.put_back(snapshot);
    return rig.restore();
  }

  bool has_its_bytes() const {
    std::string found(4, '\0');
    rig.open().find("plain")->lock()->read(0, std::as_writable_bytes(std::span(found))).value();
    return found == "kept";
  }

  Rig rig{Rig::shape(2)};
  Rig::Copy snapshot;
};

TEST_F(OldStripe, LosesNothingWithNoGrowth) {
  EXPECT_THAT(rig.restore().losses, testing::IsEmpty());
  EXPECT_TRUE(has_its_bytes());
}

TEST_F(OldStripe, NamesADomainThatHasGrownSince) {
  EXPECT_TRUE(names(restore_snapshot_after_a_growth(), "plain"));
}

// A known issue.
TEST_F(OldStripe, OldSnapshotLosesGrownDomain) {
  restore_snapshot_after_a_growth();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_its_bytes()), "has_its_bytes");
}

}  // namespace
}  // namespace fablock::test
