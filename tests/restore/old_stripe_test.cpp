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

void put(const Table& table, const char* name, std::string_view word) {
  table.find(name)->lock()->write(0, bytes(word)).value();
}

std::string word_in(const Rig& rig, const char* name) {
  std::string found(4, '\0');
  rig.open().find(name)->lock()->read(0, std::as_writable_bytes(std::span(found))).value();
  return found;
}

TEST(DeletedBytes, OldStripeGivesDomainDeletedBytes) {
  FormatOptions shape = Rig::shape(2);
  shape.domains = 12;
  Rig rig(shape);
  // Every other domain is on stripe 1, where the walls keep the rest from growing in place.
  for (const auto& [name, pages] :
       {std::pair{"leaver", 4}, {"wall1", 1}, {"newcomer", 1}, {"wall2", 1}, {"payroll", 5}, {"wall3", 1}}) {
    rig.open().domain(name, pages * Rig::kPage).value();
    rig.open().domain(text("beside-", name), Rig::kPage).value();
  }
  put(rig.open(), "leaver", "mine");
  put(rig.open(), "payroll", "paid");
  const Rig::Copy snapshot = rig.copy_stripe(1);
  const Address payroll = rig.entry("payroll").extent.address;
  rig.open().remove("payroll").value();
  rig.open().find("leaver")->grow(5 * Rig::kPage).value();
  ASSERT_EQ(rig.entry("leaver").extent.address, payroll);
  rig.open().find("newcomer")->grow(2 * Rig::kPage).value();
  rig.put_back(snapshot);
  EXPECT_TRUE(names(rig.restore(), "leaver"));
  EXPECT_EQ(word_in(rig, "leaver"), "mine");
  EXPECT_EQ(word_in(rig, "newcomer"), std::string(4, '\0'));
}

}  // namespace
}  // namespace fablock::test
