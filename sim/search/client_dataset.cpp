// One dataset, so small that its log is packed every few rows, and its blocks soon wrap.
#include <fmt/format.h>

#include "catalogue/catalogue.hpp"
#include "packed/upkeep.hpp"
#include "sim/search/stage.hpp"

namespace fablock::sim {
namespace {

constexpr std::string_view kName = "dataset";
constexpr std::size_t kMostPending = 8;

}  // namespace

Dataset Client::open_dataset() {
  const std::shared_ptr<Session> mine = session();
  while (!mine->dataset) {
    const Result<Dataset> opened = Dataset::open(mine->table, kName, sample_schema(), kMinDatasetBytes);
    if (succeeded(opened)) mine->dataset = opened->independent();
  }
  return *mine->dataset;
}

// Mostly single rows. A few go in one frame, and more in one block or several.
std::size_t Client::pick_sample_count() {
  return world_.random(6) != 0 ? 1 : 2 + world_.random(80 >> world_.random(6));
}

void Client::append_samples() {
  const std::shared_ptr<Session> mine = session();
  const Dataset dataset = open_dataset();
  const std::size_t rows = pick_sample_count();
  const DatasetBook::AppendId append = stage_.samples.begin(rows, sender(*mine));
  const Receipt receipt =
      sim::append_samples(dataset, append * DatasetBook::kMostRows, rows, pick_deadline());
  stage_.samples.handed_over(append);
  conclude_samples(append, receipt);
}

void Client::submit_samples() {
  const std::shared_ptr<Session> mine = session();
  const Dataset dataset = open_dataset();
  const std::size_t rows = pick_sample_count();
  const DatasetBook::AppendId append = stage_.samples.begin(rows, sender(*mine));
  const Result<Submission> submission = sim::submit_samples(dataset, append * DatasetBook::kMostRows, rows);
  process_.stop_if_dead();
  if (!submission) return stage_.checker.fail(fmt::format("a submit failed: {}", submission.error().what()));
  stage_.samples.handed_over(append);
  pending_samples_.emplace_back(append, *submission);
  if (pending_samples_.size() > kMostPending) collect_samples();
}

void Client::collect_samples() {
  for (const auto& [append, submission] : std::exchange(pending_samples_, {})) {
    const Result<Receipt> receipt = submission.wait();
    if (!succeeded(receipt)) return stage_.checker.fail("a wait for a receipt was told of a revocation");
    if (receipt->is(Errc::revoked) || (receipt->is(Errc::timeout) && !ever_left_))
      stage_.checker.fail(fmt::format("append {} was given up: {}", append, receipt->error->what()));
    conclude_samples(append, *receipt);
  }
}

void Client::conclude_samples(DatasetBook::AppendId append, const Receipt& receipt, RowOrigin origin) {
  process_.stop_if_dead();
  stage_.samples.settle(append, receipt.outcome);
  explain(receipt, origin);
  // A token that is in no doubt must settle as its receipt said.
  if (receipt.outcome == Outcome::unknown || (receipt && world_.random(16) == 0)) {
    for (Result<Outcome> outcome = Error(Errc::revoked, ""); outcome.is(Errc::revoked);) {
      const Table table = session()->table;
      outcome = settle(table, receipt.token);
      if (succeeded(outcome)) stage_.samples.settle(append, *outcome);
    }
  }
  if (receipt.is(Errc::column_full)) drop_samples();
}

// Empty if a drop overtook it.
std::optional<RowRange> Client::read_samples_from(std::optional<RowNumber> from) {
  const Dataset dataset = open_dataset();
  const DatasetBook::Moment began = stage_.samples.now();
  const auto may_go_on = [&](const auto& result, std::optional<RowNumber> row) {
    if (succeeded(result, {Errc::truncated})) return true;
    if (!result.is(Errc::truncated) || !row || !stage_.samples.may_be_dropped(*row))
      stage_.checker.fail(fmt::format("a read failed for no cause: {}", result.error().what()));
    return false;
  };
  const Result<Snapshot> snapshot = dataset.snapshot({.from = from});
  if (!may_go_on(snapshot, from)) return {};
  const RowRange range = snapshot->range();
  stage_.samples.observe_bounds(began, {from ? began.at_least.first : range.first, range.end});
  if (range.first < began.at_least.first) stage_.checker.fail("a snapshot has rows that had been dropped");
  const Result<NumberedSamples> samples = sim::read_samples(*snapshot);
  if (!may_go_on(samples, range.first)) return {};
  stage_.samples.observe_rows(range, *samples);
  return range;
}

void Client::read_samples() {
  const RowNumber end = stage_.samples.now().at_least.end;
  read_samples_from(
      world_.random(3) == 0
          ? std::nullopt
          : std::optional(end - std::min<RowNumber>(end, world_.random(400) >> world_.random(12))));
}

void Client::drop_samples() {
  const std::optional<RowRange> read = read_samples_from({});
  if (!read) return;
  const RowNumber row = read->end - (world_.random(read->end - read->first + 1) >> world_.random(6));
  stage_.samples.dropping(row);
  const Dataset dataset = open_dataset();
  const Deadline deadline = pick_deadline();
  if (changed(dataset.drop_before(row, deadline), deadline, {Errc::timeout})) stage_.samples.dropped(row);
}

void Client::wait_for_samples() {
  const Dataset dataset = open_dataset();
  const DatasetBook::Moment began = stage_.samples.now();
  const Result<RowRange> bounds = dataset.wait(began.at_least.end, Duration(world_.random(200'000)));
  if (!succeeded(bounds, {Errc::timeout})) return;
  if (bounds->end <= began.at_least.end) stage_.checker.fail("a wait ended with no new row");
  stage_.samples.observe_bounds(began, *bounds);
}

// So that the peers who meet it serve each other afterwards.
void Client::hold_dataset() {
  if (const std::optional<Guard> guard = take(open_dataset().domain(), pick_deadline()))
    process_.sleep_for(Duration(world_.random(60'000)));
}

// Far enough for its log to double.
void Client::grow_dataset() {
  const Domain domain = open_dataset().domain();
  const std::uint64_t size =
      std::min(domain.size() + 1 + world_.random(kMinDatasetBytes), 4 * kMinDatasetBytes);
  const Deadline deadline = pick_deadline();
  changed(domain.grow(size, deadline), deadline, {Errc::timeout});
}

void Client::audit_dataset() {
  if (!read_samples_from({})) return;
  stage_.samples.audit();
  const detail::DomainEntry entry = detail::find_domain(world_.memory(), world_.layout(), kName).value();
  succeeded(detail::attempt([&] { detail::verify_dataset({world_.memory(), world_.layout(), entry}); }));
}

}  // namespace fablock::sim
