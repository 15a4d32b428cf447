#include "catalogue/lines.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kSizeWord = kMaxNameLength / sizeof(std::uint64_t);
constexpr std::size_t kPageWord = kSizeWord + 1;               // The first page, with the checksum above it.
constexpr std::uint64_t kDatasetBit = std::uint64_t{1} << 63;  // In the size word.
constexpr std::uint64_t kDenseBit = kDatasetBit >> 1;

std::uint64_t size_word(const DomainEntry& entry) {
  return entry.extent.size | (entry.dataset ? kDatasetBit : 0) | (entry.framing.dense ? kDenseBit : 0);
}

std::uint64_t name_checksum(const Layout& layout, DomainIndex index, std::uint64_t generation, Line line) {
  line[kPageWord] &= low_bits(kPageBits);
  return hash(std::span(line), layout.salt() ^ (generation << kIndexBits | index)) >> kPageBits;
}

bool allowed_in_name(char letter) {
  return (letter >= 'a' && letter <= 'z') || (letter >= 'A' && letter <= 'Z') ||
         (letter >= '0' && letter <= '9') || std::string_view("_./-").find(letter) != std::string_view::npos;
}

constexpr std::array kRootFields{&Root::epoch_floor, &Root::position_floor, &Root::creations, &Root::version,
                                 &Root::truncation};
constexpr std::size_t kBucketsPerLine = std::tuple_size_v<Line>;

CheckedWord root_word(const Layout& layout, std::size_t word) {
  const bool is_position = word < kRootFields.size() && kRootFields.at(word) == &Root::position_floor;
  return {kRootLine, word, is_position ? kPositionBits : kEpochBits, layout.salt()};
}

// Each of these is all zeros if its value is 0, as in the formats that did not have them.
enum UnsettledWord : std::size_t { kLowStripes = kRootFields.size(), kHighStripes, kCreator };

// The first word of the line is left to a migration, which reads format 1's state there.
CheckedWord state_word(const Layout& layout, DomainIndex index) {
  return {state_line(layout, index), 1, kGenerationBits + 3, layout.salt()};
}

CheckedWord link_word(const Layout& layout, DomainIndex index) {
  return {state_line(layout, index), 2, 2 * kIndexBits + 1, layout.salt()};
}

CheckedWord origin_word(const Layout& layout, const DomainEntry& entry) {
  return {state_line(layout, entry.index), 3, kPositionBits, layout.salt() + entry.generation};
}

CheckedWord bucket_word(const Layout& layout, Bucket bucket) {
  return {bucket_line(layout, bucket), bucket % kBucketsPerLine, kIndexBits, layout.salt()};
}

[[noreturn]] void fail_damaged_entry(std::string_view part, DomainIndex index) {
  fail(Errc::corrupt, "the ", part, " of catalogue entry ", index, " is damaged");
}

}  // namespace

void check_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameLength) {
    fail(Errc::invalid_argument, "a domain's name has 1 to ", kMaxNameLength, " characters, not ",
         name.size());
  }
  const auto* const stray = std::ranges::find_if_not(name, allowed_in_name);
  if (stray != name.end()) {
    fail(Errc::invalid_argument, "a domain's name may hold only A-Z a-z 0-9 _ . / -, but character ",
         stray - name.begin() + 1, " is byte 0x", std::hex, unsigned{static_cast<unsigned char>(*stray)});
  }
}

std::uint64_t DomainEntry::ring_bytes() const {
  constexpr std::uint64_t kShareOfLog = 16;
  constexpr std::uint64_t kSmallestLog = 1 << 10;
  constexpr std::uint64_t kLargestLog = 1 << 20;
  if (!dataset) return extent.size;
  return std::min(extent.size,
                  std::clamp(std::bit_floor(extent.size / kShareOfLog), kSmallestLog, kLargestLog));
}

void require_no_dataset(const DomainEntry& entry) {
  if (entry.dataset) {
    fail(Errc::invalid_argument, "domain '", entry.name,
         "' is a dataset: a program must open it as one, and `fablock import` adds rows to it");
  }
}

void fail_damaged_line(Address address) {
  fail(Errc::corrupt, "the catalogue's line at byte ", address, " is damaged");
}

Line encode_root(const Layout& layout, const Root& root) {
  Line line{};
  for (std::size_t word = 0; word < kRootFields.size(); ++word)
    root_word(layout, word).put(line, root.*kRootFields[word]);
  const auto put_unless_zero = [&](std::size_t word, std::uint64_t value) {
    if (value != 0) root_word(layout, word).put(line, value);
  };
  put_unless_zero(kLowStripes, root.unsettled.stripes & low_bits(32));
  put_unless_zero(kHighStripes, root.unsettled.stripes >> 32);
  put_unless_zero(kCreator, std::uint64_t{root.unsettled.seat} << 32 | root.unsettled.life);
  return line;
}

Root decode_root(const Layout& layout, const Line& line) {
  const auto get = [&](std::size_t word) -> std::uint64_t {
    if (word >= kRootFields.size() && line[word] == 0) return 0;
    const auto value = root_word(layout, word).get(line);
    if (!value) fail(Errc::corrupt, "the catalogue's root is damaged");
    return *value;
  };
  Root root;
  for (std::size_t word = 0; word < kRootFields.size(); ++word) root.*kRootFields[word] = get(word);
  root.unsettled = {get(kHighStripes) << 32 | get(kLowStripes), static_cast<Seat>(get(kCreator) >> 32),
                    static_cast<Life>(get(kCreator))};
  return root;
}

Root read_root(Fabric& fabric, const Layout& layout) {
  return decode_root(layout, read_line(fabric, kRootLine));
}

void write_root(Fabric& fabric, const Layout& layout, const Root& root) {
  fabric.catch_up(kRootLine);
  write_line(fabric, kRootLine, encode_root(layout, root));
}

void put_state(const Layout& layout, DomainIndex index, const EntryState& state, Line& line) {
  state_word(layout, index).put(line, pack(state)[0]);
}

void put_link(const Layout& layout, DomainIndex index, const Link& link, Line& line) {
  link_word(layout, index).put(line, pack(link)[0]);
}

void put_origin(const Layout& layout, const DomainEntry& entry, Line& line) {
  origin_word(layout, entry).put(line, entry.origin);
  stage_extent(layout, entry, line);
}

EntryState decode_state(const Layout& layout, DomainIndex index, const Line& line) {
  const auto word = state_word(layout, index).get(line);
  if (!word) fail_damaged_entry("state", index);
  return unpack<EntryState>({*word});
}

Link decode_link(const Layout& layout, DomainIndex index, const Line& line) {
  const auto word = link_word(layout, index).get(line);
  if (!word || unpack<Link>({*word}).next >= index) fail_damaged_entry("link", index);
  return unpack<Link>({*word});
}

Line unused_state_line(const Layout& layout, DomainIndex index) {
  Line line{};
  put_state(layout, index, {}, line);
  put_link(layout, index, {}, line);
  return line;
}

void stage_extent(const Layout& layout, const DomainEntry& entry, Line& state) {
  const Line name = encode_name(layout, entry);
  for (const std::size_t word : {kSizeWord, kPageWord}) state[word] = name[word];
}

bool stages_size_of(const DomainEntry& entry, const Line& state) {
  return state[kSizeWord] == size_word(entry);
}

Line with_staged_extent(const Line& state, Line name) {
  for (const std::size_t word : {kSizeWord, kPageWord}) name[word] = state[word];
  return name;
}

Line encode_name(const Layout& layout, const DomainEntry& entry) {
  Line line{};
  std::memcpy(line.data(), entry.name.data(), entry.name.size());
  line[kSizeWord] = size_word(entry);
  line[kPageWord] = entry.extent.address / Layout::kPageBytes;
  line[kPageWord] |= name_checksum(layout, entry.index, entry.generation, line) << kPageBits;
  return line;
}

std::optional<DomainEntry> decode_name(const Layout& layout, DomainIndex index, std::uint64_t generation,
                                       const Line& line) {
  if (line[kPageWord] >> kPageBits != name_checksum(layout, index, generation, line)) return {};
  const std::string_view padded(reinterpret_cast<const char*>(line.data()), kMaxNameLength);
  const std::string_view name = padded.substr(0, padded.find('\0'));
  // Whoever can write the region can make a checksum, and tools print names as they are.
  if (!std::ranges::all_of(name, allowed_in_name)) return {};
  const Extent extent{(line[kPageWord] & low_bits(kPageBits)) * Layout::kPageBytes,
                      line[kSizeWord] & ~(kDatasetBit | kDenseBit)};
  return DomainEntry{.name = std::string(name),
                     .index = index,
                     .generation = generation,
                     .extent = extent,
                     .dataset = (line[kSizeWord] & kDatasetBit) != 0,
                     .framing = {.dense = (line[kSizeWord] & kDenseBit) != 0}};
}

std::optional<std::uint64_t> decode_origin(const Layout& layout, const DomainEntry& entry,
                                           const Line& state) {
  return origin_word(layout, entry).get(state);
}

std::optional<DomainEntry> decode_entry(const Layout& layout, DomainIndex index, const Line& state,
                                        const Line& name) {
  const EntryState found = decode_state(layout, index, state);
  if (!found.live) return {};
  std::optional<DomainEntry> entry =
      decode_name(layout, index, found.generation, found.moved ? with_staged_extent(state, name) : name);
  if (!entry) fail_damaged_entry("name", index);
  const auto origin = decode_origin(layout, *entry, state);
  if (!origin) fail_damaged_entry("origin", index);
  entry->origin = *origin;
  return entry;
}

Bucket bucket_count(const Layout& layout) { return layout.bucket_lines() * kBucketsPerLine; }

Bucket bucket_of(const Layout& layout, std::string_view name) {
  return hash(std::span(name), layout.salt()) % bucket_count(layout);
}

Address bucket_line(const Layout& layout, Bucket bucket) { return layout.bucket(bucket / kBucketsPerLine); }

void put_first(const Layout& layout, Bucket bucket, DomainIndex first, Line& line) {
  bucket_word(layout, bucket).put(line, first);
}

DomainIndex decode_first(const Layout& layout, Bucket bucket, const Line& line) {
  const auto first = bucket_word(layout, bucket).get(line);
  if (!first || *first > layout.geometry().domains) fail_damaged_line(bucket_line(layout, bucket));
  return *first;
}

}  // namespace fablock::detail
