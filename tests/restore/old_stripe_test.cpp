// A stripe goes back to a snapshot of format 2, whose domains have no copy of their extents.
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

  void put_snapshot_back_after_a_growth() {
    rig.open().find("plain")->grow(4 * Rig::kPage).value();
    rig.put_back(snapshot);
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
  put_snapshot_back_after_a_growth();
  EXPECT_TRUE(names(rig.restore(), "plain"));
}

TEST_F(OldStripe, ForeseesTheLossOfAGrownDomainAndLeavesItsBytes) {
  put_snapshot_back_after_a_growth();
  EXPECT_THAT(rig.foresee_losses(), testing::Contains(testing::Field(&Loss::domain, "plain")));
  EXPECT_EQ(rig.copy_stripe(1), snapshot);
}

// Here its lines do not even show that it had bytes.
TEST_F(OldStripe, ForeseesTheLossOfBytesThatNoLineAccountsFor) {
  const DomainEntry plain = rig.entry("plain");
  put_snapshot_back_after_a_growth();
  Line line{};
  put_deliveries(rig.layout, plain, {}, line);
  put_blank_start(rig.layout, plain, std::nullopt, line);
  const Bytes stored = std::as_bytes(std::span(line));
  rig.put_back({delivery_line(rig.layout, plain.index), {stored.begin(), stored.end()}});
  EXPECT_THAT(rig.foresee_losses(),
              testing::Contains(testing::Field(&Loss::what, testing::HasSubstr("stripe 1 has 1 page"))));
}

}  // namespace
}  // namespace fablock::test
