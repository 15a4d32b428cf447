// Dense columns in a file that is opened by path, as the backup of a served region is.
#include "tests/support/dense.hpp"

#include "fablock/source.hpp"
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DenseRestore : public testing::Test, protected Rig {
 protected:
  DenseRestore() { make_dense("x"); }

  Position append(const std::string& row) const {
    const Receipt receipt = column("x").append(bytes(row));
    receipt.value();
    return receipt.position;
  }
  void damage(Position at) const {
    const detail::Address address = entry("x").extent.address + at * 8 % kPage;
    flip(address / detail::kLineBytes * detail::kLineBytes, address % detail::kLineBytes * 8);
  }
  void lose_record() const { zero(layout.domain(entry("x").index).record()); }
};

TEST_F(DenseRestore, KeepsRowsEpochsAndTokensAcrossGaps) {
  Texts texts;
  std::vector<Receipt> receipts;
  const auto add = [&](const Column& to) {
    receipts.push_back(to.append(bytes(texts.emplace_back(noise(64, texts.size())))));
  };
  for (int round = 0; round < 3; ++round) {
    add(column("x"));
    add(column("x"));
    EXPECT_THAT(restore().losses, IsEmpty());
  }
  EXPECT_GT(receipts.back().epoch, std::uint64_t{1} << 40);
  EXPECT_EQ(receipts.back().position - receipts[4].position, 10U);
  EXPECT_EQ(rows("x"), texts);
  for (const Receipt& receipt : receipts) {
    EXPECT_EQ(column("x").read({.from = receipt.position})->rows.front().epoch, receipt.epoch);
    EXPECT_EQ(settle(open(), receipt.token).value(), Outcome::committed);
  }
  Guard guard = column("x").domain().lock().value();
  std::string last(100, '\0');
  read_last(guard, std::as_writable_bytes(std::span(last))).value();
  EXPECT_EQ(last, texts[4].substr(28) + texts[5]);
}

TEST_F(DenseRestore, FindsTheRowsOfALostRecordAfterManyLaps) {
  {
    const Column many = column("x");
    many.keep({.bytes = kPage / 2}).value();
    for (std::uint64_t row = 0; row < 500; ++row) many.append(bytes(noise(row * 7 % 300, row))).value();
  }
  const Texts before = rows("x");
  lose_record();
  EXPECT_TRUE(says(restore(), "its record was damaged"));
  EXPECT_EQ(rows("x"), before);
  EXPECT_THAT(faults(), IsEmpty());
}

TEST_F(DenseRestore, FindsLoneRowsOnBothSidesOfAGapAndOfDamage) {
  append("before");
  restore();
  append("after");
  damage(append("damaged"));
  append("last");
  lose_record();
  EXPECT_TRUE(says(restore(), "damaged rows"));
  EXPECT_THAT(texts_of(column("x"), {.skip_damage = true}), ElementsAre("before", "after", "last"));
}

TEST_F(DenseRestore, SavesRowsThatAnOlderRecordDoesNotShow) {
  append("kept");
  const Copy record = copy(layout.domain(entry("x").index).record(), detail::kLineBytes);
  append("one");
  append("two");
  put_back(record);
  EXPECT_TRUE(says(restore(), "took out 2 rows"));
  EXPECT_THAT(saved, ElementsAre("one", "two"));
  EXPECT_THAT(rows("x"), ElementsAre("kept"));
}

TEST_F(DenseRestore, WithdrawsTheRowsOfASubmissionThatHasLostItsEnd) {
  const std::string long_row = noise(300, 1);
  const std::array parts{bytes(""), bytes(long_row), bytes("end")};
  const auto send = [&] { return column("x").source("a")->submit(parts, 2)->wait().value(); };
  const Token token = send().token;
  damage(append("later") - 1);
  EXPECT_TRUE(says(restore(), "took out 2 rows"));
  EXPECT_THAT(saved, ElementsAre("", long_row));
  EXPECT_EQ(settle(open(), token).value(), Outcome::not_committed);
  send().value();
  EXPECT_THAT(texts_of(column("x"), {.skip_damage = true}), ElementsAre("later", "", long_row, "end"));
}

TEST_F(DenseRestore, KeepsTheUnitOfAColumnWhoseNameIsLost) {
  append("row");
  const detail::DomainEntry before = entry("x");
  zero(name_line(layout, before.index));
  restore();
  const std::string name = detail::text("recovered-", before.index, '-', before.generation);
  EXPECT_TRUE(entry(name).framing.dense);
  EXPECT_THAT(rows(name), ElementsAre("row"));
}

}  // namespace
}  // namespace fablock::test
