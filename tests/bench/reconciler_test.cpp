// Each test takes rows and receipts that agree, doctors one thing, and expects one promise to be found
// broken.
#include "check/reconciler.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace fablock::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::array<std::uint32_t, 2> kDomains{0, 1};

// The parameter says whether the accounts come only after the rows, as they do for the followers of a mix.
class Reconciling : public testing::TestWithParam<bool> {
 protected:
  // Two writers take turns on column 0, and each grant commits four rows.
  Reconciling() {
    for (int row = 0; row < 12; ++row) commit(streams[row % 2]);
  }

  Placement land(RowId id, std::uint32_t domain = 0, std::uint32_t bytes = 24) {
    return rows.emplace_back(Placement{id.packed(), domain, bytes, rows.size(), rows.size() / 4 + 1});
  }
  void commit(Accounts::Stream& stream, bool alone = false, std::uint32_t bytes = 24) {
    stream.acknowledge(land(stream.next_id(1, alone), 0, bytes));
    stream.answered();
  }

  void read_back(Reconciler& reconciler) const {
    for (const Placement& row : rows) {
      Rows read{.rows = {{row.position, row.epoch, 0, row.bytes}}, .bytes = {}};
      make_row(row.id, row.bytes, read.bytes);
      if (row.position == damaged) read.bytes.back() ^= std::byte{1};
      reconciler.add(row.domain, read);
    }
  }

  // The accounts travel as they do between machines.
  std::vector<std::string_view> broken() {
    const Accounts received = Accounts::from_json(accounts.to_json(kDomains));
    Reconciler reconciler =
        GetParam() ? Reconciler(1, kDomains.size()) : Reconciler({&received}, kDomains.size());
    read_back(reconciler);
    if (GetParam()) reconciler.receive({&received});
    verdict = reconciler.finish(kDomains);
    std::vector<std::string_view> names;
    for (std::size_t promise = 0; promise < kPromiseNames.size(); ++promise) {
      if (verdict.tallies[promise].broken > 0) names.push_back(kPromiseNames[promise]);
    }
    return names;
  }

  Accounts accounts{0, 2, kDomains.size()};
  std::array<Accounts::Stream, 2> streams{accounts.open_stream(0), accounts.open_stream(1)};
  std::vector<Placement> rows;
  std::optional<Position> damaged;
  Verdict verdict;
};

TEST_P(Reconciling, RowsThatAgreePasses) {
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.appends_verified, 12);
}

TEST_P(Reconciling, ARowThatIsReadBeforeItsReceiptPasses) {
  const Placement early = land(streams[0].next_id(1, false));
  Reconciler reconciler({&accounts}, kDomains.size());
  read_back(reconciler);
  streams[0].acknowledge(early);
  streams[0].answered();
  verdict = reconciler.finish(kDomains);
  EXPECT_EQ(verdict.violations(), 0);
  EXPECT_EQ(verdict.appends_verified, 13);
}

TEST_P(Reconciling, AMissingRowFails) {
  rows.erase(rows.begin() + 5);
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Reconciling, AMissingLastRowFails) {
  rows.pop_back();
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Reconciling, ARepeatedRowFails) {
  rows.push_back(rows.back());
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Reconciling, ADamagedRowFails) {
  damaged = 5;
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Reconciling, ARowAtAnotherPositionFails) {
  ++rows.back().position;
  EXPECT_THAT(broken(), ElementsAre("order"));
}

TEST_P(Reconciling, ARowOfAnotherEpochFails) {
  ++rows.back().epoch;
  EXPECT_THAT(broken(), ElementsAre("order"));
}

TEST_P(Reconciling, RowsOutOfTheirWritersOrderFailsEvenIfTheReceiptsAgree) {
  const RowId first = streams[0].next_id(1, false);
  commit(streams[0]);
  streams[0].acknowledge(land(first));
  streams[0].answered();
  EXPECT_THAT(broken(), ElementsAre("order"));
}

TEST_P(Reconciling, ARefusedRowThatLandedFails) {
  land(streams[0].next_id(1, false));
  streams[0].answered();
  EXPECT_THAT(broken(), ElementsAre("exclusion"));
  commit(streams[0]);
  EXPECT_THAT(broken(), ElementsAre("exclusion"));
}

TEST_P(Reconciling, TheUnansweredRowsOfAKilledWriterPasses) {
  land(streams[0].next_id(1, false));
  streams[0].next_id(1, false);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.doubtful_present, 1);
}

TEST_P(Reconciling, ARowThatWasSettledAsCommittedNeedsIt) {
  streams[0].except(land(streams[0].next_id(1, false)), /*committed=*/true);
  streams[0].answered();
  commit(streams[0]);
  EXPECT_THAT(broken(), IsEmpty());
  rows.erase(rows.end() - 2);
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Reconciling, ARowInsideTheHoldOfALockFails) {
  commit(streams[0], /*alone=*/true);
  EXPECT_THAT(broken(), IsEmpty());
  commit(streams[1]);
  EXPECT_THAT(broken(), ElementsAre("exclusion"));
}

TEST_P(Reconciling, ARowInOnlyOneOfItsColumnsFails) {
  const RowId id = streams[0].next_id(2, false);
  land(id, 0);
  EXPECT_THAT(broken(), ElementsAre("appends"));
  land(id, 1);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_P(Reconciling, RowsTooShortToNameTheirWriterStillChecksThem) {
  for (const std::uint32_t bytes : {0, 3, 7}) commit(streams[0], false, bytes);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.appends_verified, 15);
  damaged = rows.back().position;
  EXPECT_THAT(broken(), ElementsAre("appends"));
  rows.pop_back();
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Reconciling, ARowOfAWriterThatNeverStartedFails) {
  land({.number = 1, .stream = 2});
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Reconciling, ALargeRowThatIsDamagedOrCutShortFails) {
  commit(streams[0], false, 256 << 10);
  EXPECT_THAT(broken(), IsEmpty());
  rows.back().bytes -= 8;
  EXPECT_THAT(broken(), ElementsAre("order"));
  damaged = rows.back().position;
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Reconciling, ANewColumnThatLacksItsOnlyRowFails) {
  streams[0].acknowledge(land(streams[0].next_id(1, false), 1));
  streams[0].answered();
  EXPECT_THAT(broken(), IsEmpty());
  rows.pop_back();
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Reconciling, ARefusedRowThatLandedLongAgoFails) {
  const RowId refused = streams[0].next_id(1, false);
  streams[0].answered();
  const auto place = static_cast<std::ptrdiff_t>(rows.size());
  land(refused);
  for (std::uint32_t row = 0; row < 3 * Reconciler::kMostRowsInDoubt; ++row) commit(streams[0]);
  EXPECT_THAT(broken(), ElementsAre("exclusion"));
  rows.erase(rows.begin() + place);
  EXPECT_THAT(broken(), IsEmpty());
}

// A writer stops taking receipts, and its backlog lands while its table closes. The record is honest, so each
// accusation here is a known fault of the checker: journal/bugs/growth-run-accused.md.
TEST_P(Reconciling, UnansweredRowsThatLandedLongAgoAreAccusedOnlyIfTheAccountsComeLate) {
  const auto honest = rows;
  for (const auto& [unanswered, story] :
       {std::pair{12, "12 refused rows landed"}, {146, "110 acknowledged rows are not in their column"}}) {
    rows = honest;
    for (int row = 0; row < unanswered; ++row) land(streams[0].next_id(1, false));
    for (std::uint32_t row = 0; row < Reconciler::kMostRowsInDoubt; ++row) streams[0].next_id(1, false);
    for (int row = 0; row < 400; ++row) land(streams[0].next_id(1, false));
    EXPECT_EQ(broken().size(), GetParam() ? 1 : 0);
    if (GetParam()) {
      EXPECT_THAT(verdict.stories, ElementsAre(testing::HasSubstr(story)));
    } else {
      EXPECT_EQ(verdict.doubtful_present, unanswered + 400);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(AccountsComeLate, Reconciling, testing::Bool());

}  // namespace
}  // namespace fablock::bench
