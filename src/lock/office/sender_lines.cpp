#include "lock/office/sender_lines.hpp"

#include "fabric/access.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

CheckedWord word_of(const OfficeMap& map, Address line, std::size_t word) {
  return {line, word, 8 * sizeof(Life), map.salt()};
}

}  // namespace

Line encode_life_line(const OfficeMap& map, Address line, Life life) {
  Line words;
  for (std::size_t word = 0; word < words.size(); ++word) word_of(map, line, word).put(words, life);
  return words;
}

std::optional<Life> decode_life_line(const OfficeMap& map, Address at, const Line& line) {
  std::optional<std::uint64_t> highest;
  for (std::size_t word = 0; word < line.size(); ++word)
    highest = std::max(highest, word_of(map, at, word).get(line));
  return highest;
}

void post_life_line(Fabric& fabric, const OfficeMap& map, Address line, Life life) {
  post_line(fabric, line, encode_life_line(map, line, life));
}

std::optional<Life> load_life_line(Fabric& fabric, const OfficeMap& map, Address line) {
  return decode_life_line(map, line, load_line(fabric, line));
}

void post_new_sender_lines(Fabric& fabric, const OfficeMap& map) {
  for (const Address table : {map.opening(0), map.declaration(0)}) {
    std::vector<Line> lines;
    while (lines.size() < map.seats())
      lines.push_back(encode_life_line(map, table + lines.size() * kLineBytes, 0));
    fabric.store(table, std::as_bytes(std::span(lines)));
    fabric.flush(table, lines.size() * kLineBytes);
  }
}

}  // namespace fablock::detail
