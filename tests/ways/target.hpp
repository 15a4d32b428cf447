// A column or a dataset of texts, as one peer uses it.
#pragma once

#include "fablock/source.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {

struct FoundRow {
  std::string text;
  Position position = 0;    // A dataset does not tell this,
  std::uint64_t epoch = 0;  // nor this.
};

class Target {
 public:
  static constexpr std::uint64_t kColumnBytes = 16 << 10;

  Target(const Table& table, bool is_dataset);

  // An `offset` of 0 leaves the source out.
  Receipt append(const std::string& row, std::uint64_t offset, Deadline deadline = Deadline::never()) const;
  Result<Submission> submit(const std::string& row, std::uint64_t offset) const;
  Receipt append_under_guard(const std::string& row, bool unlock_commits) const;

  // Gives the offset at which the source goes on.
  std::uint64_t open_source();
  // The dataset's later rows have their length in the added column.
  void add_column();
  void drop_first(std::size_t rows) const;

  // In a dataset's rows a '+' stands for the right value in the added column.
  std::vector<FoundRow> rows() const;
  std::uint64_t offset() const;

  std::optional<Dataset> dataset;
  const Column column;

 private:
  std::vector<Value> values_of(const std::string& row) const;

  std::optional<Column::Source> columns_source_;
  std::optional<Dataset::Source> datasets_source_;
  bool wide_ = false;
};

}  // namespace fablock::test
