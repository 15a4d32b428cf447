#include "catalogue/foreign_jumps.hpp"

#include <algorithm>
#include <vector>

#include "fabric/access.hpp"

namespace fablock::detail {
namespace {

constexpr unsigned kMultipleBits = 16;

// The multiples of the grid from `first` up to `end`, which is left out.
struct Stretch {
  std::uint64_t first = 0;
  std::uint64_t end = 0;

  void join(const Stretch& other) { *this = {std::min(first, other.first), std::max(end, other.end)}; }
};

CheckedWord word_of(const Layout& layout, std::size_t word) {
  return {kForeignJumpsLine, word, 2 * kMultipleBits, layout.salt()};
}

// In no order. A damaged line may have had any multiple below `limit`.
std::vector<Stretch> read_stretches(Fabric& fabric, const Layout& layout, std::uint64_t limit) {
  const Line line = read_line(fabric, kForeignJumpsLine);
  std::vector<Stretch> stretches;
  for (std::size_t word = 0; word < line.size(); ++word) {
    const std::optional<std::uint64_t> value = word_of(layout, word).get(line);
    if (!value) return {Stretch{0, limit}};
    if (*value != 0) stretches.push_back({*value & low_bits(kMultipleBits), *value >> kMultipleBits});
  }
  return stretches;
}

void post_stretches(Fabric& fabric, const Layout& layout, std::vector<Stretch> stretches) {
  Line line{};
  stretches.resize(line.size());
  for (std::size_t word = 0; word < line.size(); ++word)
    word_of(layout, word).put(line, stretches[word].first | stretches[word].end << kMultipleBits);
  post_line(fabric, kForeignJumpsLine, line);
}

// Has the oldest stretch take in the next, and gives that one. The positions between them then count as
// another copy's, and they are the least likely to be in use.
Stretch& free_a_stretch(Fabric& fabric, const Layout& layout, std::vector<Stretch>& stretches) {
  Stretch& oldest = *std::ranges::min_element(stretches, {}, &Stretch::first);
  Stretch& next = *std::ranges::min_element(
      stretches, {}, [&](const Stretch& each) { return std::pair(&each == &oldest, each.first); });
  oldest.join(next);
  post_stretches(fabric, layout, stretches);
  fabric.fence();
  return next;
}

}  // namespace

bool is_from_another_copy(Fabric& fabric, const Layout& layout, std::uint64_t position) {
  const std::uint64_t multiple = position / kGapGrid;
  return std::ranges::any_of(read_stretches(fabric, layout, multiple + 1), [&](const Stretch& stretch) {
    return stretch.first <= multiple && multiple < stretch.end;
  });
}

// It changes one word of a sound line at a time, so a restore that is cut short forgets nothing.
void post_foreign_jumps(Fabric& fabric, const Layout& layout, std::uint64_t reached, std::uint64_t floor) {
  // Every jump leaves out the multiple before the one that it goes to.
  const Stretch passed{reached / kGapGrid + 1, floor / kGapGrid - 1};
  std::vector<Stretch> stretches = read_stretches(fabric, layout, passed.end);
  if (passed.first < passed.end) {
    const auto latest = std::ranges::max_element(stretches, {}, &Stretch::end);
    if (latest != stretches.end() && latest->end >= passed.first) {
      latest->join(passed);
    } else if (stretches.size() < Line().size()) {
      stretches.push_back(passed);
    } else {
      free_a_stretch(fabric, layout, stretches) = passed;
    }
  }
  post_stretches(fabric, layout, std::move(stretches));
}

void post_no_foreign_jumps(Fabric& fabric, const Layout& layout) { post_stretches(fabric, layout, {}); }

}  // namespace fablock::detail
