#include "catalogue/column_lines.hpp"

#include "catalogue/lines.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

// Seeded with the generation, so that an earlier domain's words do not pass.
struct Words {
  const Layout& layout;
  const DomainEntry& entry;
  Address address;
  std::string_view what;

  CheckedWord at(std::size_t word, unsigned bits) const {
    return {address, word, bits, layout.salt() + entry.generation};
  }
  std::uint64_t get(const Line& line, std::size_t word, unsigned bits) const {
    const auto value = at(word, bits).get(line);
    if (!value) fail(Errc::corrupt, "the ", what, " of the domain '", entry.name, "' is damaged");
    return *value;
  }
};

Words head_words(const Layout& layout, const DomainEntry& entry) {
  return {layout, entry, head_line(layout, entry.index), "head"};
}

Words delivery_words(const Layout& layout, const DomainEntry& entry) {
  return {layout, entry, delivery_line(layout, entry.index), "line of deliveries"};
}

enum HeadWord : std::size_t { kHead, kHorizon, kFirstCut };
enum DeliveryWord : std::size_t {
  kDeliveredTail,
  kBlank,
  kDeliveredHead,
  kProposedHead,
  kDeliveredRedo,
  kFingerprint
};

// In the first cut's tail.
constexpr std::uint64_t kNeverPromised = std::uint64_t{1} << kTailBits;
// In the second cut's.
constexpr std::uint64_t kHasAnnex = std::uint64_t{1} << kTailBits;
// In the third cut's.
constexpr std::uint64_t kPhaseShowsPromises = std::uint64_t{1} << kTailBits;

constexpr unsigned kBlankBits = 40;
constexpr std::uint64_t kUnknownBlank = low_bits(kBlankBits);
// Format 1 counted the blank lines. With this bit the count is of those before them, and outlasts a growth.
constexpr std::uint64_t kFromStart = std::uint64_t{1} << (kBlankBits - 1);

std::uint64_t lines_of(const DomainEntry& entry) { return (entry.extent.size + kLineBytes - 1) / kLineBytes; }

std::uint64_t blank_word(const Layout& layout, const DomainEntry& entry, std::uint64_t lines) {
  return lines | hash(std::span(&lines, 1), layout.salt() + entry.index) << kBlankBits |
         std::uint64_t{1} << 63;
}

std::uint64_t fingerprint(const Layout& layout, const DomainEntry& entry) {
  const std::array<std::uint64_t, 4> covered{entry.index, entry.generation, entry.extent.address,
                                             entry.extent.size};
  return hash(std::span(covered), layout.salt());
}

}  // namespace

Line encode_head_line(const Layout& layout, const DomainEntry& entry, const HeadLine& contents) {
  const Words words = head_words(layout, entry);
  Line line{};
  words.at(kHead, kPositionBits).put(line, contents.head);
  words.at(kHorizon, kEpochBits + 1).put(line, contents.horizon << 1 | (contents.erasing ? 1 : 0));
  std::size_t word = kFirstCut;
  std::array cuts = contents.cuts;
  cuts.front().tail |= contents.never_promised ? kNeverPromised : 0;
  cuts[1].tail |= contents.has_annex ? kHasAnnex : 0;
  cuts[2].tail |= contents.phase_shows_promises ? kPhaseShowsPromises : 0;
  for (const Cut& cut : cuts) {
    words.at(word++, kEpochBits).put(line, cut.epoch);
    words.at(word++, kPositionBits).put(line, cut.tail);
  }
  return line;
}

// Each hold counts from a number of its own, so it need not read what the last one left.
std::uint64_t encode_rewrites(const Layout& layout, const DomainEntry& entry, Epoch epoch,
                              std::uint64_t count) {
  HeadLine line;
  line.cuts.back().tail = (hash(std::span(&epoch, 1)) + count) & low_bits(kTailBits);
  return encode_head_line(layout, entry, line).back();
}

bool shows_rewrites(const HeadLine& line, Epoch epoch) {
  constexpr std::uint64_t kMostRewrites = std::uint64_t{1} << 36;
  return ((line.cuts.back().tail - hash(std::span(&epoch, 1))) & low_bits(kTailBits)) < kMostRewrites;
}

HeadLine decode_head_line(const Layout& layout, const DomainEntry& entry, const Line& line) {
  const Words words = head_words(layout, entry);
  const std::uint64_t horizon = words.get(line, kHorizon, kEpochBits + 1);
  HeadLine contents{
      .head = decode_head(layout, entry, line), .erasing = horizon % 2 != 0, .horizon = horizon >> 1};
  std::size_t word = kFirstCut;
  for (Cut& cut : contents.cuts) {
    cut.epoch = words.get(line, word++, kEpochBits);
    cut.tail = words.get(line, word++, kPositionBits);
  }
  contents.never_promised = (contents.cuts.front().tail & kNeverPromised) != 0;
  contents.cuts.front().tail &= ~kNeverPromised;
  contents.has_annex = (contents.cuts[1].tail & kHasAnnex) != 0;
  contents.cuts[1].tail &= ~kHasAnnex;
  contents.phase_shows_promises = (contents.cuts[2].tail & kPhaseShowsPromises) != 0;
  contents.cuts[2].tail &= ~kPhaseShowsPromises;
  return contents;
}

bool may_have_annex(const Line& line) { return (line[kFirstCut + 3] & kHasAnnex) != 0; }

std::uint64_t decode_head(const Layout& layout, const DomainEntry& entry, const Line& line) {
  return head_words(layout, entry).get(line, kHead, kPositionBits);
}

void put_deliveries(const Layout& layout, const DomainEntry& entry, const Deliveries& deliveries,
                    Line& line) {
  const Words words = delivery_words(layout, entry);
  words.at(kDeliveredTail, kPositionBits).put(line, deliveries.tail);
  words.at(kDeliveredHead, kPositionBits).put(line, deliveries.head);
  words.at(kProposedHead, kPositionBits).put(line, deliveries.proposed_head);
  words.at(kDeliveredRedo, kEpochBits).put(line, deliveries.redo);
}

Deliveries decode_deliveries(const Layout& layout, const DomainEntry& entry, const Line& line) {
  const Words words = delivery_words(layout, entry);
  return {.tail = words.get(line, kDeliveredTail, kPositionBits),
          .head = words.get(line, kDeliveredHead, kPositionBits),
          .proposed_head = words.get(line, kProposedHead, kPositionBits),
          .redo = words.get(line, kDeliveredRedo, kEpochBits)};
}

void put_blank_start(const Layout& layout, const DomainEntry& entry, std::optional<std::uint64_t> start,
                     Line& line) {
  line[kBlank] = blank_word(layout, entry, start ? kFromStart | *start / kLineBytes : kUnknownBlank);
  put_fingerprint(layout, entry, line);
}

void put_fingerprint(const Layout& layout, const DomainEntry& entry, Line& line) {
  line[kFingerprint] = fingerprint(layout, entry);
}

bool has_fingerprint(const Layout& layout, const DomainEntry& entry, const Line& line) {
  return line[kFingerprint] == fingerprint(layout, entry);
}

std::optional<std::uint64_t> decode_blank_start(const Layout& layout, const DomainEntry& entry,
                                                const Line& line) {
  const std::uint64_t lines = line[kBlank] & low_bits(kBlankBits);
  if (line[kBlank] != blank_word(layout, entry, lines)) {
    fail(Errc::corrupt, "the count of unwritten lines of domain '", entry.name, "' is damaged");
  }
  if (lines == kUnknownBlank) return {};
  return ((lines & kFromStart) != 0 ? lines - kFromStart : lines_of(entry) - lines) * kLineBytes;
}

// It is the extent's part of a name line that has no name.
void put_extent_copy(const Layout& layout, const DomainEntry& entry, Line& line) {
  DomainEntry nameless = entry;
  nameless.name.clear();
  stage_extent(layout, nameless, line);
}

void clear_extent_copy(Line& line) { line = with_staged_extent({}, line); }

std::optional<DomainEntry> decode_extent_copy(const Layout& layout, DomainIndex index,
                                              std::uint64_t generation, const Line& line) {
  return decode_name(layout, index, generation, with_staged_extent(line, {}));
}

void post_empty_column(Fabric& fabric, const Layout& layout, const DomainEntry& entry, bool has_annex) {
  post_line(fabric, head_line(layout, entry.index),
            encode_head_line(layout, entry,
                             {.head = entry.origin,
                              .never_promised = true,
                              .has_annex = has_annex,
                              .phase_shows_promises = true}));
  Line line{};
  put_deliveries(layout, entry, {}, line);
  put_blank_start(layout, entry, 0, line);
  put_extent_copy(layout, entry, line);
  post_line(fabric, delivery_line(layout, entry.index), line);
}

}  // namespace fablock::detail
