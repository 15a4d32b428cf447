// Every append that anyone has tried on the dataset, and every row that anyone has seen in it.
#pragma once

#include "sim/check/samples.hpp"
#include "sim/search/oracles.hpp"

namespace fablock::sim {

class DatasetBook {
 public:
  using AppendId = std::size_t;
  static constexpr SampleId kMostRows = 1000;  // In one append.

  // What had been confirmed when a look began, and so must show in it.
  struct Moment {
    std::size_t confirmed = 0;
    RowRange at_least{};
  };

  explicit DatasetBook(Checker& checker) : checker_(checker) {}

  // Its samples' ids start at kMostRows times this.
  AppendId begin(std::size_t rows, RowBook::Sender sender);
  // Its call has returned, so it must come before every append that its sender begins from now on.
  void handed_over(AppendId append) { appends_[append].precedes = appends_.size(); }
  void settle(AppendId append, Outcome outcome);

  void dropping(RowNumber row) { may_be_dropped_ = std::max(may_be_dropped_, row); }
  void dropped(RowNumber row) { seen_.first = std::max(seen_.first, row); }
  bool may_be_dropped(RowNumber row) const { return row < may_be_dropped_; }

  Moment now() const { return {confirmed_.size(), seen_}; }
  void observe_bounds(const Moment& began, RowRange bounds);
  void observe_rows(RowRange range, const NumberedSamples& samples);
  // Once the dataset has been read to its end, with nobody appending. Rows are dropped only after a read.
  void audit();
  // After that.
  std::optional<RowNumber> first_row(AppendId append) const { return appends_[append].first_row; }

 private:
  struct Append {
    std::size_t rows;
    RowBook::Sender sender;
    AppendId precedes = ~AppendId{0};
    Outcome outcome = Outcome::unknown;
    std::optional<RowNumber> first_row{};
  };

  void place_appends();

  Checker& checker_;
  std::vector<Append> appends_;
  std::vector<AppendId> confirmed_;  // In the order in which that became known.
  std::map<RowNumber, SampleId> rows_;
  std::map<RowNumber, std::size_t>
      ends_;  // That looks found, each with the most that was confirmed before one.
  RowRange seen_;
  RowNumber may_be_dropped_ = 0;
};

}  // namespace fablock::sim
