// Reads that are longer than the window through which they pass.
#include <random>

#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

constexpr std::size_t kExtent = 3 << 19;

class LongRead : public testing::Test {
 protected:
  // The rows wrap round the end of the ring, and one is longer than a window.
  LongRead() {
    writer.append(bytes(pattern(500'000))).value();
    truncate_all(writer);
    std::mt19937_64 chance(1);
    for (int row = 0; row < 120; ++row) {
      texts.push_back(pattern(row == 70 ? 300'000 : chance() % (row % 4 == 0 ? 50'000 : 500), row));
      positions.push_back(writer.append(bytes(texts.back())).position);
    }
    positions.push_back(writer.bounds()->tail);
  }

  void expect_rows(const Rows& rows, std::size_t first, std::size_t end) {
    ASSERT_EQ(rows.rows.size(), end - first);
    std::string contents;
    for (std::size_t row = first; row < end; ++row) {
      EXPECT_EQ(rows.rows[row - first].position, positions[row]);
      EXPECT_TRUE(as_text(rows[row - first]) == texts[row]) << row;
      contents += texts[row];
    }
    EXPECT_TRUE(as_text(rows.bytes) == contents);
    EXPECT_EQ(rows.next, positions[end]);
  }

  Scene scene{1, {.peers = 4, .domains = 2, .size = 8 << 20, .dead_after = 10s}};
  Column writer = scene.join().column("x", kExtent);
  Peer& other = scene.join();
  Column reader = other.column("x");
  Texts texts;
  std::vector<Position> positions;
};

TEST_F(LongRead, GivesTheRowsThatFitAndAtLeastOne) {
  for (const std::size_t first : {0, 69, 70}) {
    for (const std::size_t most : {262'144, 262'208, 290'000, 600'000, 1 << 24}) {
      std::size_t end = first + 1;
      while (end < texts.size() && (positions[end + 1] - positions[first]) * detail::kLineBytes <= most)
        ++end;
      expect_rows(reader.read({.from = positions[first], .max_bytes = most}).value(), first, end);
    }
  }
}

TEST_F(LongRead, StopsAtADamagedRowOfALaterWindow) {
  for (const std::size_t row : {116, 70}) {
    const std::uint64_t place = (positions[row] + positions[row + 1]) / 2 * detail::kLineBytes % kExtent;
    detail::write_word(scene.world.memory(), scene.entry("x").extent.address + place, 1);
    expect_rows(reader.read().value(), 0, row);
    EXPECT_TRUE(reader.read({.from = positions[row]}).is(Errc::corrupt));
  }
}

TEST_F(LongRead, IsToldOfATruncationBetweenTwoWindows) {
  const auto start = scene.world.now();
  reader.read().value();
  const auto length = scene.world.now() - start;
  const Position head = reader.bounds()->head;
  auto reading = other.process.async([&] { return reader.read({.from = head}); });
  auto with_no_start = other.process.async([&] { return reader.read(); });
  scene.world.run_for(length / 2);
  ASSERT_FALSE(reading.done() || with_no_start.done());
  truncate_all(writer);
  EXPECT_TRUE(reading.get().is(Errc::truncated));
  const Rows left = with_no_start.get().value();
  EXPECT_TRUE(left.rows.empty());
  EXPECT_EQ(left.next, reader.bounds()->tail);
}

}  // namespace
}  // namespace fablock::test
