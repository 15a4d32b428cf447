#include "run/atomic_columns.hpp"

#include <cstring>

namespace fablock::bench {
namespace {

std::vector<std::uint64_t> lay_out(const Plan& plan) {
  if (!plan.all_last()) {
    detail::fail(
        Errc::invalid_argument,
        "--lock atomic needs columns that hold the whole run: give a lower --rate or fewer --seconds");
  }
  std::vector<std::uint64_t> first_rows{0};
  for (const std::uint32_t domain : plan.all_domains()) {
    first_rows.push_back(first_rows.back() +
                         plan.column_bytes(domain) / Column::footprint(plan.settings().bytes));
  }
  return first_rows;
}

}  // namespace

AtomicColumns::AtomicColumns(const Plan& plan)
    : row_bytes_(plan.settings().bytes),
      first_rows_(lay_out(plan)),
      tails_(plan.settings().domains),
      bytes_(first_rows_.back() * row_bytes_ + 1) {}

// Each row is given an epoch of its own.
Receipt AtomicColumns::append(std::uint32_t domain, Bytes row) const {
  const Position position = tails_[domain].rows.fetch_add(1, std::memory_order_relaxed);
  if (position >= capacity(domain))
    detail::fail(Errc::column_full, "column ", domain, " got more rows than planned");
  std::ranges::copy(row, place(domain, position));
  return {.outcome = Outcome::committed, .position = position, .epoch = position + 1};
}

Rows AtomicColumns::read(std::uint32_t domain, Position from, std::size_t most_bytes) const {
  const Position end = std::min(tails_[domain].rows.load(), from + most_bytes / (row_bytes_ + 1) + 1);
  Rows rows{.bytes = {place(domain, from), place(domain, end)}, .next = end};
  rows.rows.reserve(end - from);
  for (Position row = from; row < end; ++row) {
    rows.rows.push_back({row, row + 1, (row - from) * row_bytes_, row_bytes_});
  }
  return rows;
}

}  // namespace fablock::bench
