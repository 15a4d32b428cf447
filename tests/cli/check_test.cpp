#include "inspect/check.hpp"

#include <gmock/gmock.h>

#include "catalogue/lines.hpp"
#include "column/ring.hpp"
#include "inspect/watch.hpp"
#include "platform/hash.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::inspect {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

auto fault(const std::string& part, const std::string& domain, const std::string& words) {
  return AllOf(Field(&Fault::part, part), Field(&Fault::domain, domain),
               Field(&Fault::message, HasSubstr(words)));
}

// A region with two columns and no peer.
class Check : public ::testing::Test {
 protected:
  Check() {
    const Table table = Table::open(file.path()).value();
    for (const char* name : {"first", "second"}) {
      Column(table.domain(name).value()).append(std::as_bytes(std::span("row"))).value();
    }
  }

  DomainEntry entry(std::string_view name) const { return find_domain(*region.fabric, layout, name).value(); }
  DomainLines lines(std::string_view name) const { return layout.domain(entry(name).index); }
  void overwrite(Address address, const Line& line) const {
    write_line(*region.pool->administer(), address, line);
  }
  void scribble(Address address) const { overwrite(address, {~0UL, 1, 2, 3, 4, 5, 6, 7}); }
  std::vector<Fault> faults() const { return check_region(file.path(), {}, Scope::table_and_rows).faults; }

  const test::TemporaryRegion file;
  const Region region{file.path(), {}, Intent::write};
  const Layout& layout = region.layout;
};

TEST_F(Check, FindsNothingInASoundRegion) { EXPECT_THAT(faults(), IsEmpty()); }

TEST_F(Check, NamesADamagedHeader) {
  Line header = read_line(*region.fabric, Layout::header());
  header[3] ^= 1;
  overwrite(Layout::header(), header);
  EXPECT_THAT(faults(), ElementsAre(fault("header", "", "damaged")));
}

TEST_F(Check, NamesAHeartbeatFromTheFuture) {
  scribble(Layout::seat(2).beat());
  EXPECT_THAT(faults(), ElementsAre(fault("seat", "", "heartbeat of seat 2")));
}

TEST_F(Check, NamesALivePeersDamagedIdentity) {
  const Table table = Table::open(file.path()).value();
  scribble(Layout::seat(table.identity().seat).identity());
  EXPECT_THAT(faults(), ElementsAre(fault("seat", "", "who sits")));
}

TEST_F(Check, NamesEachDamagedRecordAndSlot) {
  scribble(lines("first").record());
  scribble(lines("second").slot(1));
  overwrite(lines("second").slot(3), {});
  EXPECT_THAT(faults(),
              ElementsAre(fault("lock", "first", "its record"), fault("lock", "second", "slot of seat 1"),
                          fault("lock", "second", "slot of seat 3")));
}

// Only 16 bits of a salted hash cover the half of a cell that is not current. So in one region of a hundred,
// some flip there leaves them as they were.
bool keeps_the_link(const Line& whole, unsigned bit, std::uint64_t seed) {
  constexpr unsigned kBodyBits = 56;
  const std::uint64_t tag = whole[0] >> kBodyBits;
  const std::size_t first = tag % 2 == 0 ? 4 : 0;
  if (bit / 256 != first / 4 || bit % 64 >= kBodyBits) return false;
  std::array<std::uint64_t, 4> old{};
  for (std::size_t i = 0; i < old.size(); ++i) old[i] = whole[first + i] & low_bits(kBodyBits);
  const auto link = [&] { return hash(std::span(old), seed + tag) & low_bits(16); };
  const std::uint64_t before = link();
  old[bit / 64 - first] ^= 1ULL << bit % 64;
  return link() == before;
}

TEST_F(Check, NamesEveryFlippedBitOfASlotOrARecord) {
  for (const Address address : {lines("first").record(), lines("first").slot(0), lines("first").slot(3)}) {
    const Line whole = read_line(*region.fabric, address);
    for (unsigned bit = 0; bit < 8 * kLineBytes; ++bit) {
      if (keeps_the_link(whole, bit, layout.salt() + address)) continue;
      Line damaged = whole;
      damaged.at(bit / 64) ^= 1ULL << bit % 64;
      overwrite(address, damaged);
      ASSERT_THAT(faults(), ElementsAre(fault("lock", "first", "damaged"))) << bit;
    }
    overwrite(address, whole);
  }
}

TEST_F(Check, NamesDamageToTheLockOfADeletedDomain) {
  const Address record = lines("first").record();
  Table::open(file.path()).value().remove("first").value();
  scribble(record);
  EXPECT_THAT(faults(), ElementsAre(fault("lock", "(index 1)", "its record")));
}

TEST_F(Check, NamesDamageToTheCataloguesOwnLock) {
  scribble(layout.domain(kCatalogueIndex).record());
  EXPECT_THAT(faults(), Contains(fault("catalogue", "", "damaged")));
}

TEST_F(Check, NamesARecordThatIsAnotherDomains) {
  Cell cell(lines("first").record(), layout.salt());
  auto record = unpack<Record>(cell.read(*region.fabric));
  record.cargo.stamp ^= 1;
  const auto writer = region.pool->administer();
  cell.post(*writer, pack(record));
  writer->complete();
  EXPECT_THAT(faults(), ElementsAre(fault("lock", "first", "another domain")));
}

TEST_F(Check, NamesADamagedEntryAndGoesOnToTheRest) {
  scribble(lines("second").slot(0));
  scribble(name_line(layout, entry("first").index));
  EXPECT_THAT(faults(),
              AllOf(Contains(fault("catalogue", "", "entry 1")), Contains(fault("lock", "second", "slot"))));
}

TEST_F(Check, NamesBothDomainsOfAnOverlap) {
  DomainEntry second = entry("second");
  second.extent.address = entry("first").extent.address + Layout::kPageBytes;
  overwrite(name_line(layout, second.index), encode_name(layout, second));
  EXPECT_THAT(faults(), Contains(fault("extent", "second", "overlaps that of 'first'")));
}

TEST_F(Check, NamesAnExtentInsideTheTable) {
  DomainEntry first = entry("first");
  first.extent.address = Layout::kPageBytes;
  overwrite(name_line(layout, first.index), encode_name(layout, first));
  EXPECT_THAT(faults(), Contains(fault("extent", "first", "outside")));
}

TEST_F(Check, NamesAColumnWhoseHeadIsPastItsTail) {
  overwrite(head_line(layout, entry("first").index),
            encode_head_line(layout, entry("first"), {.head = 1000}));
  EXPECT_THAT(faults(), ElementsAre(fault("column", "first", "past its tail")));
}

TEST_F(Check, CheckMissesDamagedPromises) {
  const Table table = Table::open(file.path()).value();
  const std::array columns{Column(table.domain("first").value()), Column(table.domain("second").value())};
  const Receipt receipt = append_all(columns, std::as_bytes(std::span("row")));
  const DomainEntry decider = entry(receipt.token.domain == entry("first").index ? "first" : "second");
  // As its writer would have left it, had it died before the last write.
  Cell cell(layout.domain(decider.index).record(), layout.salt());
  const auto fabric = region.pool->administer();
  auto record = unpack<Record>(cell.read(*fabric));
  record.cargo = with_phase(record.cargo, Phase::promising);
  cell.post(*fabric, pack(record));
  fabric->complete();
  EXPECT_THAT(faults(), IsEmpty());
  scribble(decider.extent.address + tail_of(record.cargo) * kLineBytes);
  EXPECT_THAT(faults(), ElementsAre(fault("column", decider.name, "damaged promises")));
}

TEST_F(Check, TakesPlainDataForNoColumn) {
  const Table table = Table::open(file.path()).value();
  table.domain("plain").value().lock().value().write(0, std::as_bytes(std::span("no row"))).value();
  EXPECT_THAT(faults(), IsEmpty());
}

TEST_F(Check, AReportShowsEachColumnsFill) {
  const Column column(Table::open(file.path())->domain("small", 256).value());
  for (int row = 0; row < 4; ++row) column.append({}).value();
  Guard guard = column.domain().lock().value();
  truncate(guard, 1).value();
  const Report report = sample(region, {});
  EXPECT_THAT(fullest(report, 5), ElementsAre(testing::Pointee(Field(&DomainReport::row_bytes, 192))));
  EXPECT_EQ(report.totals.row_bytes, 192 + 2 * 64);
  EXPECT_TRUE(report.has_offers);
}

TEST_F(Check, AReportShowsADamagedDomainFirstAndTheOthersToo) {
  scribble(lines("second").record());
  const Report report = sample(region, {});
  ASSERT_EQ(report.domains.size(), 2);
  EXPECT_EQ(report.domains[0].entry.name, "second");
  EXPECT_EQ(report.domains[0].state(), "damaged");
  EXPECT_EQ(report.domains[1].state(), "free");
}

}  // namespace
}  // namespace fablock::inspect
