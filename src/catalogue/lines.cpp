#include "catalogue/lines.hpp"

#include <algorithm>
#include <cstring>

#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kSizeWord = kMaxNameLength / sizeof(std::uint64_t);
constexpr std::size_t kPageWord = kSizeWord + 1;  // The first page, with the checksum above it.

std::uint64_t name_checksum(const Layout& layout, DomainIndex index, std::uint64_t generation, Line line) {
  line[kPageWord] &= low_bits(kPageBits);
  return hash(std::span(line), layout.salt() ^ (generation << kIndexBits | index)) >> kPageBits;
}

bool allowed_in_name(char letter) {
  return (letter >= 'a' && letter <= 'z') || (letter >= 'A' && letter <= 'Z') ||
         (letter >= '0' && letter <= '9') || std::string_view("_./-").find(letter) != std::string_view::npos;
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

BucketPlace bucket_of(const Layout& layout, std::string_view name) {
  constexpr std::size_t kWords = std::tuple_size_v<Line>;
  const std::uint64_t bucket = hash(std::span(name), layout.salt()) % (layout.bucket_lines() * kWords);
  return {layout.bucket(bucket / kWords), bucket % kWords};
}

EntryState decode_state(const Layout& layout, DomainIndex index, const Line& line) {
  const auto state = unpack<EntryState>({line[0]});
  if (line != Line{line[0]} || state.next > layout.geometry().domains) {
    fail(Errc::corrupt, "the state of catalogue entry ", index, " is damaged");
  }
  return state;
}

Bucket decode_bucket(const Layout& layout, const BucketPlace& place, const Line& line) {
  const auto bucket = unpack<Bucket>({line[place.word]});
  if (bucket.first > layout.geometry().domains) {
    fail(Errc::corrupt, "the catalogue's bucket line at byte ", place.line, " is damaged");
  }
  return bucket;
}

EntryState read_state(Fabric& fabric, const Layout& layout, DomainIndex index) {
  const Line line = read_line(fabric, state_line(layout, index));
  // So that no crash can take back a creation or deletion once seen.
  fabric.secure(state_line(layout, index));
  return decode_state(layout, index, line);
}

Line encode_name(const Layout& layout, const DomainEntry& entry) {
  Line line{};
  std::memcpy(line.data(), entry.name.data(), entry.name.size());
  line[kSizeWord] = entry.extent.size;
  line[kPageWord] = entry.extent.address / Layout::kPageBytes;
  line[kPageWord] |= name_checksum(layout, entry.index, entry.generation, line) << kPageBits;
  return line;
}

std::optional<DomainEntry> decode_name(const Layout& layout, DomainIndex index, std::uint64_t generation,
                                       const Line& line) {
  if (line[kPageWord] >> kPageBits != name_checksum(layout, index, generation, line)) return {};
  const std::string_view padded(reinterpret_cast<const char*>(line.data()), kMaxNameLength);
  const Extent extent{(line[kPageWord] & low_bits(kPageBits)) * Layout::kPageBytes, line[kSizeWord]};
  return DomainEntry{std::string(padded.substr(0, padded.find('\0'))), index, generation, extent};
}

}  // namespace fablock::detail
