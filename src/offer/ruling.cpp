#include "offer/ruling.hpp"

#include "fabric/access.hpp"
#include "offer/word_table.hpp"

namespace fablock::detail {
namespace {

Address line_of(const MailboxMap& map, Seat holder) { return map.anchor(map.farewells(holder)); }
// The anchor has the line's first word.
std::size_t word_of(const MailboxMap& map) { return map.for_network() ? 2 : 1; }
std::uint64_t ruled(const MailboxMap& map, Seat holder) { return map.encode_life(map.verdicts(holder), 0); }

}  // namespace

VerdictWords no_verdict() { return {encode_intent(0, 0), encode_seal(0)}; }

void rule_slots(Fabric& fabric, const MailboxMap& map, Seat holder) {
  Line line = read_line(fabric, line_of(map, holder));
  if (std::exchange(line[word_of(map)], ruled(map, holder)) == ruled(map, holder)) return;
  std::vector<std::uint64_t> words(map.verdict_words());
  read_words(fabric, map.verdicts(holder), words);
  WordTable slots(fabric, map.verdicts(holder), words.size(), map.granule());
  const VerdictWords none = no_verdict();
  for (std::size_t i = 0; i < words.size(); ++i)
    slots.set(i, words[i] != 0 ? words[i] : none[i % none.size()]);
  slots.post();
  fabric.fence();
  write_line(fabric, line_of(map, holder), line);
}

void request_ruling(Fabric& fabric, const MailboxMap& map, Seat holder) {
  request_line(fabric, line_of(map, holder));
}

bool load_ruling(Fabric& fabric, const MailboxMap& map, Seat holder) {
  return load_line(fabric, line_of(map, holder))[word_of(map)] == ruled(map, holder);
}

}  // namespace fablock::detail
