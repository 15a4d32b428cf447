// Every way that a row goes runs the same seeded histories, and must give what the model does.
#include <random>

#include "capacity/backup.hpp"
#include "tests/support/temporary.hpp"
#include "tests/ways/model.hpp"
#include "tests/ways/route.hpp"

namespace fablock::test {
namespace {

using detail::text;

constexpr std::size_t kLongestRow = 720;

// For each kind of row, how many were committed, and how many of those took the route.
using Coverage = std::map<std::string, std::pair<int, int>>;

class History {
 public:
  History(const Route& route, bool is_dataset, std::uint64_t seed, Coverage& coverage)
      : route_(route),
        seed_(seed),
        random_(seed),
        coverage_(coverage),
        model_{.is_dataset = is_dataset, .has_steward = route.carrier >= Carrier::own_steward} {
    begin_stage({});
  }

  void run() {
    for (int step = 0; step < 150 && !testing::Test::HasFailure(); ++step) {
      const std::uint64_t choice = random_() % 100;
      SCOPED_TRACE(text("seed ", seed_, ", step ", step, ", choice ", choice));
      step == 70 ? back_up() : step == 80 ? restore() : choice < 88 ? send() : change(choice - 88);
      compare();
    }
    if (!testing::Test::HasFailure()) settle_all();
  }

 private:
  struct Peers {
    Peers(const Route& route, std::uint64_t seed, const std::string& backup, bool of_dataset)
        : stage(route, seed, backup), is_dataset(of_dataset) {}

    Stage stage;
    bool is_dataset;
    Target owner{stage.owner.table, is_dataset};
    Target sender{stage.sender.table, is_dataset};
    Target helper{stage.helper.table, is_dataset};
  };

  void begin_stage(const std::string& backup) {
    model_.is_dense = route_.network && !model_.is_dataset;
    at_.emplace(route_, seed_, backup, model_.is_dataset);
    if (model_.wide) add_column();
    reopen_source();
    at_->stage.calm_down();
  }

  std::string next_row() {
    ++rows_made_;
    return text(rows_made_, " ",
                pattern(random_() % (model_.is_dataset ? 200 : kLongestRow - 20), rows_made_));
  }

  // A guard's rows have no source.
  void send() {
    const std::string first = next_row(), row = next_row();
    const bool guarded = route_.carrier == Carrier::guard;
    const std::uint64_t offset = random_() % 3 == 0 && !guarded ? rows_made_ : 0;
    const bool submits = random_() % 2 == 0, stalled = random_() % 5 == 0 && !submits;
    const auto call = [&]() -> Receipt {
      if (guarded) return ++at_->stage.under_guards, at_->sender.append_under_guard(row, submits);
      if (!submits) return at_->sender.append(row, offset, stalled ? Deadline(40ms) : Deadline::never());
      const Result<Submission> submitted = at_->sender.submit(row, offset);
      return submitted ? submitted->wait().value() : Receipt{.error = submitted.error()};
    };
    const std::uint64_t before = at_->stage.carried();
    const auto [primer, receipt] =
        at_->stage.carry([&] { return at_->helper.submit(first, 0).value(); }, call, stalled);
    judge(first, 0, primer.wait().value(), /*stalled=*/false);
    const bool drops = model_.limit && model_.used() + model_.footprint_of(row, offset) > *model_.limit;
    if (!judge(row, offset, receipt, stalled)) return;

    const bool took_route = !receipt || at_->stage.carried() > before;
    const auto count = [&](const char* kind, bool is_one) {
      coverage_[kind].first += is_one ? 1 : 0;
      coverage_[kind].second += is_one && took_route ? 1 : 0;
    };
    count("appended", !submits);
    count("submitted", submits);
    count("under a limit", model_.limit.has_value());
    count("after a restore", restored_);
    if (!guarded) count("of a source", offset != 0);
    // A dataset's append with a deadline always takes the lock.
    if (!model_.is_dataset && route_.carrier == Carrier::other_steward) count("in doubt", !receipt);
    model_.is_dataset ? count("with an added column", model_.wide) : count("dropping", drops);
  }

  // Whether the row was committed.
  bool judge(const std::string& row, std::uint64_t offset, const Receipt& receipt, bool stalled) {
    const std::optional<Errc> refusal = offset != 0 && shut_out_          ? std::optional(Errc::source_closed)
                                        : model_.is_full_for(row, offset) ? std::optional(Errc::column_full)
                                                                          : std::nullopt;
    Outcome outcome = receipt.outcome;
    if (stalled && receipt.is(Errc::timeout)) {
      if (outcome == Outcome::unknown) outcome = settle(at_->stage.owner.table, receipt.token).value();
      EXPECT_FALSE(refusal && outcome == Outcome::committed);
    } else {
      EXPECT_EQ(receipt.error ? std::optional(receipt.error->code()) : std::nullopt, refusal)
          << (receipt.error ? receipt.error->what() : "committed");
      EXPECT_EQ(outcome, refusal ? Outcome::not_committed : Outcome::committed);
      if (refusal)
        coverage_[*refusal == Errc::column_full ? "refused as full" : "refused as closed"] = {1, 1};
    }
    if (receipt.outcome != Outcome::not_committed)
      model_.attempts.push_back({receipt.token, outcome, !receipt});
    if (receipt) {
      EXPECT_GE(receipt.epoch, std::exchange(least_epoch_, receipt.epoch));
    }
    if (outcome == Outcome::committed) model_.commit(row, offset, receipt);
    if (!receipt && offset != 0) reopen_source();
    if (!receipt) at_->stage.calm_down();
    return outcome == Outcome::committed;
  }

  void change(std::uint64_t choice) {
    const std::uint64_t amount = random_();
    if (choice < 3) {
      model_.limit = amount % 4 == 0 ? std::nullopt : std::optional(Target::kColumnBytes >> (amount % 4 - 1));
      at_->owner.column.keep({.bytes = model_.limit}).value();
      model_.make_room(0);
    } else if (choice < 5) {
      const auto count = static_cast<std::ptrdiff_t>(amount % (model_.rows.size() + 1));
      at_->owner.drop_first(count);
      model_.rows.erase(model_.rows.begin(), model_.rows.begin() + count);
    } else if (choice < 8) {
      EXPECT_EQ(at_->owner.open_source(), model_.offset);
      shut_out_ = true;
    } else if (choice == 8 && model_.is_dataset) {
      add_column();
    } else {
      const std::uint64_t epoch = at_->owner.column.domain().lock()->epoch();
      EXPECT_GT(epoch, std::exchange(least_epoch_, epoch));
    }
    at_->stage.calm_down();
  }

  void reopen_source() {
    EXPECT_EQ(at_->sender.open_source(), model_.offset);
    shut_out_ = false;
  }

  void add_column() {
    at_->helper.add_column();
    at_->sender.add_column();
    model_.wide = true;
  }

  void back_up() {
    detail::Peer& peer = detail::Access::peer(at_->stage.owner.table);
    write_backup(backup_, peer.pool(), peer.layout(),
                 [&](detail::Pool& target) { return back_up_table(peer, target, detail::kNever); });
    backed_up_ = model_;
  }

  void restore() {
    settle_all();
    // A restore forgets the verdicts, and the rows that came after the backup.
    for (Model::Attempt& attempt : backed_up_.attempts) attempt.may_be_forgotten = attempt.was_in_doubt;
    for (const Model::Attempt& lost : std::span(model_.attempts).subspan(backed_up_.attempts.size()))
      backed_up_.attempts.push_back({lost.token, Outcome::not_committed, lost.was_in_doubt, true});
    model_ = backed_up_;
    if (!model_.rows.empty()) model_.rows.back().before_gap = true;
    restored_ = true;
    ++least_epoch_;
    begin_stage(backup_);
  }

  // Where the model does not know the head, it sets bounds: the manual's "about an eighth" is at most a
  // quarter and a row.
  void follow_head(std::size_t kept) {
    const std::uint64_t limit = *model_.limit;
    if (kept < model_.rows.size()) {
      EXPECT_GT(model_.used(), model_.is_dataset ? limit / 2 : limit) << "a drop was not needed";
      model_.rows.erase(model_.rows.begin(), model_.rows.end() - static_cast<std::ptrdiff_t>(kept));
      EXPECT_GT(model_.used(), model_.is_dataset ? 0 : limit * 3 / 4 - Column::footprint(kLongestRow));
      coverage_["dropped by the limit"] = {1, 1};
    }
    EXPECT_TRUE(model_.is_dataset || model_.used() <= limit) << model_.used() << " bytes are kept";
  }

  void compare() {
    const std::vector<FoundRow> found = at_->owner.rows();
    if (model_.limit && !model_.knows_head()) follow_head(found.size());
    ASSERT_EQ(found.size(), model_.rows.size());
    for (std::size_t i = 0; i < found.size(); ++i) {
      const FoundRow& wanted = model_.rows[i];
      ASSERT_EQ(found[i].text, wanted.text);
      if (model_.is_dataset || wanted.position == Model::kUnknown) continue;
      ASSERT_EQ(found[i].position, wanted.position);
      ASSERT_EQ(found[i].epoch, wanted.epoch);
    }
    if (!model_.is_dataset && !found.empty()) {
      EXPECT_EQ(at_->owner.column.bounds()->head, found[0].position);
    }
    EXPECT_EQ(at_->owner.offset(), model_.offset);
  }

  void settle_all() {
    for (const Model::Attempt& attempt : model_.attempts) {
      const Result<Outcome> settled = settle(at_->stage.owner.table, attempt.token);
      if (attempt.may_be_forgotten && settled.is(Errc::truncated)) continue;
      ASSERT_TRUE(settled) << attempt.token.to_string() << ": " << settled.error().what();
      EXPECT_EQ(*settled, attempt.outcome) << attempt.token.to_string();
    }
  }

  const Route route_;
  const std::uint64_t seed_;
  std::mt19937_64 random_;
  Coverage& coverage_;
  const TemporaryFolder folder_{"/dev/shm"};
  const std::string backup_ = folder_.file("backup");
  std::optional<Peers> at_;
  Model model_, backed_up_;
  std::uint64_t rows_made_ = 0, least_epoch_ = 0;
  bool shut_out_ = false, restored_ = false;
};

class Ways : public testing::TestWithParam<Route> {
 protected:
  // Some rows rightly take the lock instead, as when a dataset's log has to be packed.
  static void run_histories(bool is_dataset) {
    Coverage coverage;
    for (std::uint64_t seed = 1; seed <= 4 && !HasFailure(); ++seed)
      History(GetParam(), is_dataset, seed, coverage).run();
    if (HasFailure()) return;
    EXPECT_TRUE(coverage.contains("refused as closed") || GetParam().carrier == Carrier::guard);
    EXPECT_TRUE(coverage.contains(is_dataset ? "dropped by the limit" : "refused as full"));
    for (const auto& [kind, counts] : coverage)
      EXPECT_GT(counts.second, counts.first / 2) << "of " << counts.first << " rows " << kind;
  }
};

TEST_P(Ways, GiveAColumnTheModelsRows) { run_histories(/*is_dataset=*/false); }

TEST_P(Ways, GiveADatasetTheModelsRows) {
  if (GetParam().carrier != Carrier::guard) return run_histories(/*is_dataset=*/true);
  Stage stage(GetParam(), 1);
  const Target target(stage.sender.table, /*is_dataset=*/true);
  EXPECT_TRUE(target.append_under_guard("row", /*unlock_commits=*/false).is(Errc::invalid_argument));
  EXPECT_TRUE(target.rows().empty());
}

INSTANTIATE_TEST_SUITE_P(, Ways, testing::ValuesIn(kRoutes),
                         [](const auto& info) { return info.param.name; });

std::optional<Carrier> carrier_of(detail::Way way) {
  using enum detail::Way;
  if (way == office) return Carrier::other_steward;
  if (way == callers_visit || way == first_visit || way == patient_visit || way == brief_visit)
    return Carrier::visit;
  return std::nullopt;
}

// Each input of place() is one byte, so this reaches those that are added later too.
TEST(TableOfWays, HasEveryWayThatPlaceChooses) {
  for (unsigned bits = 0; bits < 1U << sizeof(detail::Situation); ++bits) {
    std::array<std::uint8_t, sizeof(detail::Situation)> inputs{};
    for (std::size_t i = 0; i < inputs.size(); ++i) inputs[i] = bits >> i & 1;
    const auto situation = std::bit_cast<detail::Situation>(inputs);
    const detail::Way way = place(situation);
    const auto takes_it = [&](const Route& route) {
      return route.carrier == carrier_of(way) && route.network == situation.over_network;
    };
    ASSERT_TRUE(std::ranges::any_of(kRoutes, takes_it)) << "way " << static_cast<int>(way) << " has no route";
  }
}

}  // namespace
}  // namespace fablock::test
