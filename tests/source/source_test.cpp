// What fablock/source.hpp promises. tests/submit/conformance_test.cpp holds each path of a row to it.
#include "tests/source/feeding.hpp"
#include "tests/submit/table_of_four.hpp"

namespace fablock::test {
namespace {

using testing::HasSubstr;

class SourceTest : public testing::Test {
 protected:
  Scene scene{1, table_of_four()};
  Peer& peer = scene.join();
  Column column = peer.column("x", 8 * kPage);
  Column other = scene.join().column("x");
};

TEST_F(SourceTest, AnOpeningGivesTheLastCommittedOffsetAndReadersSeeNoStamp) {
  const Column::Source source = column.source("a").value();
  EXPECT_EQ(source.offset(), 0U);
  source.append(bytes("one"), 7).value();
  other.append(bytes("plain")).value();
  source.submit(std::array{bytes("two"), bytes("")}, ~std::uint64_t{0})->wait()->value();
  EXPECT_EQ(source.offset(), ~std::uint64_t{0});
  EXPECT_EQ(other.source("a")->offset(), ~std::uint64_t{0});
  EXPECT_EQ(rows_unlocked(other), (Texts{"one", "plain", "two", ""}));
  std::array<std::byte, 10> last;
  Guard guard = other.domain().lock().value();
  EXPECT_EQ(read_last(guard, last).value(), last.size());
  EXPECT_EQ(as_text(last), "neplaintwo");
}

TEST_F(SourceTest, AnOpeningOnAnotherHostShutsOutOneThatIsInUse) {
  const Column distant = scene.join().column("x");
  for (std::uint64_t last = 2; last <= 40; last += 2) {
    const Column::Source source = column.source("a").value();
    feed(source, last);
    EXPECT_EQ(distant.source("a")->offset(), last);
    EXPECT_TRUE(source.append(bytes("late"), last + 1).is(Errc::source_closed));
  }
}

TEST_F(SourceTest, BadArgumentsAreRefusedByName) {
  EXPECT_THAT(refusal(column.source("")), HasSubstr("1 to 96 bytes"));
  EXPECT_THAT(refusal(column.source(std::string(97, 'n'))), HasSubstr("not 97"));
  EXPECT_THAT(refusal(column.source(std::string("a\0b", 3))), HasSubstr("control character"));
  EXPECT_THAT(refusal(column.source("\x7f")), HasSubstr("control character"));
  EXPECT_THAT(refusal(column.remove_source("a"), Errc::not_found), HasSubstr("no source named 'a'"));
  EXPECT_THAT(refusal(Column(samples(peer.table, 16 << 10).domain()).source("a")), HasSubstr("is a dataset"));
  const Column plain = peer.column("plain");
  plain.domain().lock()->write(0, bytes("data")).value();
  EXPECT_THAT(refusal(plain.source("a")), HasSubstr("plain data"));

  const Column::Source source = column.source(std::string(96, 'n')).value();
  EXPECT_THAT(refusal(source.append(bytes("row"), 0)), HasSubstr("must rise"));
  source.submit(bytes("row"), 5).value();
  EXPECT_THAT(refusal(source.submit(bytes("row"), 5)), HasSubstr("5 is not above 5"));
  source.append(bytes("row"), 6).value();
  EXPECT_EQ(other.sources().value(), (Sources{{source.name(), 6}}));
}

TEST_F(SourceTest, ACallThatTookNothingMayBeRepeatedButNotSkipped) {
  const Column::Source source = column.source("a").value();
  const auto time_out = [&](std::uint64_t offset) {
    const Guard blocker = other.domain().lock().value();
    EXPECT_TRUE(source.append(bytes("late"), offset, 1ms).is(Errc::timeout));
  };
  time_out(1);
  feed(source, 1);
  time_out(2);
  EXPECT_THAT(refusal(source.append(bytes("hole"), 3), Errc::source_closed), HasSubstr("offset 2 failed"));
  const Column::Source again = column.source("a").value();
  EXPECT_TRUE(again.submit(std::span<const Bytes>(), 2).is(Errc::invalid_argument));
  EXPECT_TRUE(again.submit(bytes("hole"), 3).is(Errc::source_closed));
  EXPECT_EQ(rows_locked(other), Texts{"a1"});
}

TEST_F(SourceTest, EachOfSeveralFailedCallsMustBeRepeated) {
  for (const std::uint64_t repeated : {1, 2, 3}) {
    const Column::Source source = column.source(std::to_string(repeated)).value();
    for (const std::uint64_t offset : {2, 3, 1})
      EXPECT_FALSE(source.submit(std::span<const Bytes>(), offset));
    feed(source, repeated);
    EXPECT_EQ(source.append(bytes("next"), 4).is(Errc::source_closed), repeated < 3);
  }
}

TEST_F(SourceTest, ARemovedSourceIsClosedAndItsSuccessorStartsAfresh) {
  const Column::Source removed = column.source("a").value();
  feed(removed, 3);
  feed(*column.source("b"), 1);
  other.remove_source("a").value();
  EXPECT_TRUE(removed.append(bytes("late"), 4).is(Errc::source_closed));
  EXPECT_EQ(other.sources().value(), (Sources{{"b", 1}}));
  EXPECT_EQ(other.source("a")->offset(), 0U);
  column.append(bytes("plain")).value();
  truncate_all(column);
  EXPECT_EQ(other.sources().value(), (Sources{{"a", 0}, {"b", 1}}));

  peer.table.remove("x").value();
  EXPECT_TRUE(column.source("b").is(Errc::deleted));
  EXPECT_TRUE(column.sources().is(Errc::deleted));
  EXPECT_EQ(peer.column("x").sources().value(), Sources{});
  EXPECT_EQ(peer.column("x").source("b")->offset(), 0U);
}

TEST_F(SourceTest, RowsOfARemovedSourceDoNotCountForTheNextInItsSlot) {
  const Column::Source quiet = column.source("quiet").value();
  feed(*column.source("a"), 3);
  column.remove_source("a").value();
  std::ignore = column.source("b").value();
  truncate_all(column);
  EXPECT_EQ(other.sources().value(), (Sources{{"b", 0}, {"quiet", 0}}));
}

TEST_F(SourceTest, OffsetsOutlastLapsLargeRowsAndGrowth) {
  feed(*column.source("quiet"), 2);
  const Column::Source busy = column.source("busy").value();
  for (std::uint64_t lap = 1; lap <= 6; ++lap) {
    busy.append(bytes(pattern(3 * kPage + lap)), lap).value();
    const Position large = other.append(bytes(pattern(2 * kPage))).position;
    if (lap == 3) column.domain().grow(9 * kPage).value();
    EXPECT_EQ(other.sources().value(), (Sources{{"busy", lap}, {"quiet", 2}}));
    fablock::truncate_all({&other, 1}, {&large, 1}).value();
    EXPECT_EQ(other.sources().value(), (Sources{{"busy", lap}, {"quiet", 2}}));
  }
}

TEST_F(SourceTest, ADatasetsOffsetsOutlastPackingAndDrops) {
  const Dataset dataset = samples(peer.table, 64 << 10);
  dataset.source("quiet")->append(sim::SampleRow(0).values(), 9).value();
  feed(*dataset.source("single"), 200);
  feed(*dataset.source("bulk"), 600, 300);
  const sim::SampleBatch empty(0, 0);
  dataset.source("empty")->submit(empty.schema, empty.array, 4)->wait()->value();
  const Sources all{{"bulk", 600}, {"empty", 4}, {"quiet", 9}, {"single", 200}};
  EXPECT_EQ(dataset.sources().value(), all);
  EXPECT_EQ(ids_in(dataset), ids_from(0, 201) + ids_from(1, 601));
  dataset.domain().grow(256 << 10).value();
  append_singly(dataset, 0, 300);
  dataset.drop_before(dataset.bounds()->end).value();
  EXPECT_EQ(dataset.sources().value(), all);
  EXPECT_EQ(dataset.source("bulk")->offset(), 600U);
}

}  // namespace
}  // namespace fablock::test
