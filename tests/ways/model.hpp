// What a column or a dataset should hold, by the manual. It knows nothing of the ways.
#pragma once

#include "tests/ways/target.hpp"

namespace fablock::test {

struct Model {
  struct Row : FoundRow {
    std::uint64_t footprint;
    bool before_gap = false;  // It was the last when the region was restored.
  };

  std::uint64_t footprint_of(const std::string& row, std::uint64_t its_offset) const {
    constexpr std::size_t kStampBytes = 16;
    const std::size_t size = row.size() + (its_offset != 0 ? kStampBytes : 0);
    return is_dense ? (size + (size <= 240 ? 16 : 32) + 7) / 8 * 8 : Column::footprint(size);
  }

  bool is_full_for(const std::string& row, std::uint64_t its_offset) const {
    return !is_dataset && !limit && used() + footprint_of(row, its_offset) > Target::kColumnBytes;
  }

  void commit(const std::string& row, std::uint64_t its_offset, const Receipt& receipt) {
    if (its_offset != 0) offset = its_offset;
    make_room(footprint_of(row, its_offset));
    rows.push_back({{row + (wide ? "+" : ""), receipt ? receipt.position : kUnknown, receipt.epoch},
                    footprint_of(row, its_offset)});
  }

  // A column drops the rows that the limit needs gone, and then as many more as stay within an eighth of it.
  void make_room(std::uint64_t more) {
    if (!knows_head() || !limit || used() + more <= *limit) return;
    const std::uint64_t needed = used() + more - *limit;
    for (std::uint64_t dropped = 0; !rows.empty(); rows.pop_front()) {
      const Row& next = rows.front();
      if (dropped >= needed && dropped + next.footprint > *limit / 8) break;
      dropped += next.footprint;
    }
  }

  // A dataset drops whole blocks, a steward knows only some rows' starts, and a gap hides the start before
  // it.
  bool knows_head() const {
    return !is_dataset && !has_steward && std::ranges::none_of(rows, &Row::before_gap);
  }

  std::uint64_t used() const {
    std::uint64_t bytes = 0;
    for (const Row& row : rows) bytes += row.footprint;
    return bytes;
  }

  static constexpr Position kUnknown = ~Position{0};  // Of a row whose append ended in doubt.

  bool is_dataset = false, has_steward = false, wide = false;
  bool is_dense = false;
  std::deque<Row> rows{};
  std::optional<std::uint64_t> limit{};
  std::uint64_t offset = 0;
  struct Attempt {
    Token token;
    Outcome outcome;
    bool was_in_doubt;
    bool may_be_forgotten = false;
  };
  std::vector<Attempt> attempts{};
};

}  // namespace fablock::test
