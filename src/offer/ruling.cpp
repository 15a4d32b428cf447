#include "offer/ruling.hpp"

#include "fabric/access.hpp"
#include "offer/word_table.hpp"

namespace fablock::detail {
namespace {

// The anchor has the line's first word, and format 3 used the next two.
constexpr std::size_t kRulingWord = 3;

Address line_of(const MailboxMap& map, Seat holder) { return map.anchor(map.farewells(holder)); }
std::uint64_t ruled(const MailboxMap& map, Seat holder) {
  return map.encode_life(line_of(map, holder) + kRulingWord * kWordBytes, 0);
}

}  // namespace

VerdictWords no_verdict() { return {encode_intent(0, 0), encode_seal(0)}; }

void rule_unused_slots(Fabric& fabric, const MailboxMap& map, Seat holder, const WasUsed& was_used) {
  const VerdictWords none = no_verdict();
  const std::array back_ends{map, map.of_other_back_end()};
  request_ruling(fabric, map, holder);
  for (const MailboxMap& each : back_ends)
    fabric.invalidate(each.verdicts(holder), each.verdict_words() * kWordBytes);
  fabric.fence();
  Line line = load_line(fabric, line_of(map, holder));
  for (const MailboxMap& each : back_ends) {
    std::vector<std::uint64_t> words(each.verdict_words());
    fabric.load(each.verdicts(holder), std::as_writable_bytes(std::span(words)));
    WordTable slots(fabric, each.verdicts(holder), words.size(), map.granule());
    for (std::size_t i = 0; i < words.size(); ++i) {
      const bool fills = words[i] == 0 && !was_used(each, i / none.size() / each.window());
      slots.set(i, fills ? none[i % none.size()] : words[i]);
    }
    slots.post();
  }
  fabric.fence();
  line[kRulingWord] = ruled(map, holder);
  write_line(fabric, line_of(map, holder), line);
}

void request_ruling(Fabric& fabric, const MailboxMap& map, Seat holder) {
  request_line(fabric, line_of(map, holder));
}

bool load_ruling(Fabric& fabric, const MailboxMap& map, Seat holder) {
  return load_line(fabric, line_of(map, holder))[kRulingWord] == ruled(map, holder);
}

}  // namespace fablock::detail
