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
    stream.answered(rows.back().id);
  }
  void commit_blocks(std::uint32_t blocks) {
    for (std::uint32_t row = 0; row < blocks * RowId::kRowsInABlock; ++row) commit(streams[0]);
  }

  void read_back(Reconciler& reconciler) const {
    for (const Placement& row : rows) {
      if (row.position >= dropped.first && row.position < dropped.second) {
        reconciler.add_dropped(row.domain, 1);
        continue;
      }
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
  std::pair<Position, Position> dropped;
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
  streams[0].answered(early.id);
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
  streams[0].answered(rows.back().id);
  EXPECT_THAT(broken(), ElementsAre("order"));
}

TEST_P(Reconciling, ARefusedRowThatLandedFails) {
  land(streams[0].next_id(1, false));
  streams[0].answered(rows.back().id);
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
  streams[0].answered(rows.back().id);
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
  streams[0].answered(rows.back().id);
  EXPECT_THAT(broken(), IsEmpty());
  rows.pop_back();
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Reconciling, ARefusedRowThatLandedLongAgoFails) {
  const auto place = std::ssize(rows);
  streams[0].answered(land(streams[0].next_id(1, false)).id);
  commit_blocks(3);
  EXPECT_THAT(broken(), ElementsAre("exclusion"));
  rows.erase(rows.begin() + place);
  EXPECT_THAT(broken(), IsEmpty());
}

// A writer stops taking receipts, and some of its backlog lands while its table closes.
class Overloaded : public Reconciling {
 protected:
  Overloaded() {
    commit_blocks(2);
    first_unanswered = std::ssize(rows);
    for (int row = 0; row < 146; ++row) land(streams[0].next_id(1, false));
    refused = streams[0].next_id(1, false);
    streams[0].answered(refused.packed());
    for (int row = 0; row < 1 << 17; ++row) streams[0].next_id(1, false);
    for (int row = 0; row < 400; ++row) land(streams[0].next_id(1, false));
  }

  std::ptrdiff_t first_unanswered;
  RowId refused;
};

TEST_P(Overloaded, UnansweredRowsThatLandedLongAgoPass) {
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.appends_verified, first_unanswered);
  EXPECT_EQ(verdict.doubtful_present, 546);
}

TEST_P(Overloaded, ALostRowFails) {
  rows.erase(rows.begin() + 20);
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Overloaded, TheLossOfTheLastAcknowledgedRowFails) {
  rows.erase(rows.begin() + first_unanswered - 1);
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Overloaded, AnUnansweredRowThatLandedTwiceFails) {
  rows.push_back(rows.back());
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Overloaded, AMisplacedRowFails) {
  ++rows[20].position;
  EXPECT_THAT(broken(), ElementsAre("order"));
}

TEST_P(Overloaded, ARefusedRowAmongTheUnansweredOnesFails) {
  rows[first_unanswered + 145].id = refused.packed();
  EXPECT_THAT(broken(), ElementsAre("exclusion"));
}

TEST_P(Reconciling, ARowInDoubtLongAgoMayBeThereOrNot) {
  const auto place = std::ssize(rows);
  streams[0].except(land(streams[0].next_id(1, false)), /*committed=*/false);
  streams[0].answered(rows.back().id);
  commit_blocks(3);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.doubtful_present, 1);
  rows.erase(rows.begin() + place);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.doubtful_absent, 1);
  rows.erase(rows.begin() + place);
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

TEST_P(Reconciling, ABlockIsVouchedForOnceItsLastRowIsAnsweredAndNeverWithARowInDoubt) {
  const auto blocks_vouched_for_by_the_next = [&] {
    const std::size_t first = rows.size();
    commit_blocks(1);
    std::set<std::uint32_t> blocks;
    for (const Placement& row : std::span(rows).subspan(first)) {
      if (const RowId id = RowId::of(row.id); id.vouches != 0) blocks.insert(id.picked_block().value());
    }
    return blocks;
  };
  const RowId late = streams[0].next_id(1, false);
  commit_blocks(1);
  streams[0].except(land(streams[0].next_id(1, false)), /*committed=*/false);
  streams[0].answered(rows.back().id);
  commit_blocks(2);
  EXPECT_THAT(blocks_vouched_for_by_the_next(), ElementsAre(2));
  streams[0].answered(late.packed());
  EXPECT_THAT(blocks_vouched_for_by_the_next(), ElementsAre(0, 2, 3));
}

TEST_P(Reconciling, RowsThatRetentionTookFromAFollowerAreCountedAndNotLost) {
  for (int row = 0; row < 3; ++row) commit(streams[0]);
  dropped = {9, 13};  // With the second writer's last rows.
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_EQ(verdict.rows_dropped_unread, 4);
  EXPECT_EQ(verdict.rows_unmatched, 11);
  EXPECT_EQ(verdict.appends_verified, 0);
  rows.pop_back();
  EXPECT_THAT(broken(), ElementsAre("appends"));
}

INSTANTIATE_TEST_SUITE_P(AccountsComeLate, Reconciling, testing::Bool());
INSTANTIATE_TEST_SUITE_P(AccountsComeLate, Overloaded, testing::Bool());

}  // namespace
}  // namespace fablock::bench
