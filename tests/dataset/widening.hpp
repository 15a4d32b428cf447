// A dataset that gains columns, and the rows that it should have.
#pragma once

#include "tests/dataset/ids.hpp"

namespace fablock::test {

class Widening {
 public:
  using RowTexts = std::vector<std::vector<std::string>>;
  static constexpr std::uint64_t kSize = 64 << 10;

  static Dataset open(const Table& table) {
    return Dataset::open(table, "events", {{"id", "int64", false}}, kSize).value();
  }

  static RowTexts read(const Snapshot& snapshot) {
    RowTexts rows;
    Scan scan = snapshot.scan();
    while (const std::optional<Batch> batch = scan.next().value()) {
      for (std::size_t row = 0; row < batch->size(); ++row) {
        rows.emplace_back();
        for (std::size_t column = 0; column < snapshot.schema().size(); ++column)
          rows.back().push_back(batch->text(column, row));
      }
    }
    return rows;
  }

  std::size_t width() const { return width_; }
  bool can_widen() const { return width_ <= kAdded.size(); }
  // It names the earlier columns too, since its rows have values for them.
  void widen(const Dataset& dataset) {
    for (const auto& [name, type] : std::span(kAdded).first(width_++)) dataset.add_column(name, type).value();
  }

  // A large row goes in a block of its own.
  void append(const Dataset& dataset, std::size_t columns, bool large = false) {
    const std::int64_t id = std::ssize(rows_);
    const std::string number = std::to_string(id), word = std::string(large ? 1100 : 1, 'w') + number;
    const std::array<Value, 5> values{id, word, id % 2 == 0, id % 3 == 0 ? Value() : Value(id), Value()};
    dataset.append(std::span(values).first(columns)).value();
    rows_.push_back({number, word, id % 2 == 0 ? "true" : "false", id % 3 == 0 ? "" : number, ""});
    rows_.back().resize(columns);
  }

  RowTexts rows() const {
    RowTexts padded = rows_;
    for (std::vector<std::string>& row : padded) row.resize(width_);
    return padded;
  }

 private:
  static constexpr std::array<std::pair<const char*, const char*>, 4> kAdded{
      {{"word", "string"}, {"flag", "bool"}, {"count", "int16"}, {"nothing", "null"}}};

  std::size_t width_ = 1;
  RowTexts rows_;
};

}  // namespace fablock::test
