// Columns in ordinary coherent memory, where one fetch-and-add places a row. They stand in for the library,
// to show how many rows the benchmark itself can offer and check. They survive no fault.
#pragma once

#include <atomic>

#include "fablock/column.hpp"
#include "load/plan.hpp"
#include "shared_array.hpp"

namespace fablock::bench {

class AtomicColumns {
 public:
  // Make them before forking the peers. The plan's rows are all of one size, and all fit.
  explicit AtomicColumns(const Plan& plan);

  // Takes this process's page faults now.
  void warm() const { bytes_.warm(), tails_.warm(); }
  Receipt append(std::uint32_t domain, Bytes row) const;
  // Once the writers have stopped. It gives no rows at the end.
  Rows read(std::uint32_t domain, Position from, std::size_t most_bytes) const;

 private:
  struct alignas(64) Tail {
    std::atomic<Position> rows;
  };

  std::byte* place(std::uint32_t domain, Position row) const {
    return bytes_.data() + (first_rows_[domain] + row) * row_bytes_;
  }
  std::uint64_t capacity(std::uint32_t domain) const { return first_rows_[domain + 1] - first_rows_[domain]; }

  std::size_t row_bytes_;
  std::vector<std::uint64_t> first_rows_;  // Of each column, and then the end of the last.
  SharedArray<Tail> tails_;
  SharedArray<std::byte> bytes_;
};

}  // namespace fablock::bench
