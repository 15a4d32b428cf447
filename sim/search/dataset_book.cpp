#include "sim/search/dataset_book.hpp"

#include <fmt/format.h>

namespace fablock::sim {

DatasetBook::AppendId DatasetBook::begin(std::size_t rows, RowBook::Sender sender) {
  appends_.push_back({rows, sender});
  return appends_.size() - 1;
}

void DatasetBook::settle(AppendId append, Outcome outcome) {
  if (outcome == Outcome::unknown) return;
  const Outcome earlier = std::exchange(appends_[append].outcome, outcome);
  if (earlier != Outcome::unknown && earlier != outcome)
    checker_.fail(fmt::format("append {} has had two outcomes", append));
  if (outcome == Outcome::committed) confirmed_.push_back(append);
}

void DatasetBook::observe_bounds(const Moment& began, RowRange bounds) {
  if (bounds.first < began.at_least.first || bounds.end < began.at_least.end || bounds.first > bounds.end)
    checker_.fail(
        fmt::format("the dataset has gone back to the rows from {} to {}", bounds.first, bounds.end));
  if (bounds.first > may_be_dropped_)
    checker_.fail(fmt::format("nobody dropped the rows before {}", bounds.first));
  seen_ = {std::max(seen_.first, bounds.first), std::max(seen_.end, bounds.end)};
  ends_[bounds.end] = std::max(ends_[bounds.end], began.confirmed);
}

void DatasetBook::observe_rows(RowRange range, const NumberedSamples& samples) {
  RowNumber expected = range.first;
  for (const auto& [row, id] : samples) {
    if (row != expected++) return checker_.fail(fmt::format("a snapshot has row {} out of turn", row));
    if (rows_.try_emplace(row, id).first->second != id)
      return checker_.fail(fmt::format("row {} has changed", row));
  }
  if (expected != range.end)
    checker_.fail(fmt::format("a snapshot stopped at row {}, and not at {}", expected, range.end));
}

void DatasetBook::place_appends() {
  std::map<RowBook::Sender, AppendId> latest;
  for (RowNumber row = 0; row < seen_.end;) {
    const auto id = static_cast<AppendId>(rows_[row] / kMostRows);
    if (id >= appends_.size() || appends_[id].first_row || appends_[id].outcome == Outcome::not_committed)
      return checker_.fail(fmt::format("row {} is of append {}, which should not be there", row, id));
    Append& append = appends_[id];
    append.first_row = row;
    for (SampleId sample = id * kMostRows; row < *append.first_row + append.rows; ++row, ++sample) {
      if (!rows_.contains(row) || rows_[row] != sample)
        return checker_.fail(fmt::format("append {} is not whole", id));
      if (row != append.first_row && ends_.contains(row))
        return checker_.fail(fmt::format("a look saw part of append {}", id));
    }
    if (append.precedes <= latest[append.sender])
      checker_.fail(fmt::format("append {} was overtaken by its sender's next", id));
    latest[append.sender] = std::max(latest[append.sender], id);
  }
}

void DatasetBook::audit() {
  place_appends();
  std::vector<RowNumber> needed{0};  // The end that so many confirmed appends need.
  for (const AppendId id : confirmed_) {
    const Append& append = appends_[id];
    if (!append.first_row) return checker_.fail(fmt::format("append {} was confirmed, and is missing", id));
    needed.push_back(std::max(needed.back(), *append.first_row + append.rows));
  }
  for (const auto& [end, confirmed] : ends_) {
    if (end < needed[confirmed])
      checker_.fail(fmt::format("a look that ended at row {} missed a confirmed append", end));
  }
}

}  // namespace fablock::sim
