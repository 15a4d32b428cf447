// Columns of numbered rows, in a simulated table whose peers beat seldom, so that minutes are cheap.
#pragma once

#include "retention/marks.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {

using detail::Duration;

inline FormatOptions slow_table() { return {.peers = 6, .domains = 8, .size = 32 << 20, .dead_after = 1s}; }

// Runs `trial(scene, step, fate)` in a new scene for every step, under so many seeds.
template <class Trial>
void at_every_crash(std::uint64_t seeds, Trial&& trial) {
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    at_every_step([&](std::uint64_t step) {
      Scene scene(seed, {.peers = 3, .domains = 4, .size = 1 << 20});
      return trial(scene, step, kFates.at(seed % kFates.size()));
    });
  }
}

// Of one to three lines.
inline std::string numbered(std::uint64_t number) {
  return std::to_string(number) + " " + pattern(number * 37 % 140, number);
}

inline void append_numbered(const Column& column, std::uint64_t first, std::uint64_t end) {
  for (std::uint64_t number = first; number < end; ++number) column.append(bytes(numbered(number))).value();
}

// The numbers of its first row and of the next. They must be in order, and intact.
inline std::pair<std::uint64_t, std::uint64_t> numbers_in(const Column& column) {
  const Texts rows = rows_unlocked(column);
  const std::uint64_t first = rows.empty() ? 0 : std::stoull(rows.front());
  for (std::size_t i = 0; i < rows.size(); ++i) EXPECT_EQ(rows[i], numbered(first + i));
  return {first, first + rows.size()};
}

inline std::uint64_t bytes_in(const Column& column) {
  const Bounds bounds = column.bounds().value();
  return framing_of(column).bytes(bounds.tail - bounds.head);
}

inline detail::RetentionLines lines_of(sim::World& world, std::string_view name) {
  const detail::DomainEntry entry = find_domain(world.memory(), world.layout(), name).value();
  return detail::retention_lines({world.memory(), world.layout(), entry}).value();
}

inline void flip(sim::World& world, detail::Address line, unsigned bit) {
  detail::Line words = read_line(world.memory(), line);
  words.at(bit / 64) ^= std::uint64_t{1} << bit % 64;
  write_line(world.memory(), line, words);
}

}  // namespace fablock::test
