#include "catalogue/blank_count.hpp"

#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

constexpr unsigned kCountBits = 40;                         // A checksum fills the word.
constexpr std::uint64_t kCounted = std::uint64_t{1} << 63;  // A word of zeros is no count: nothing is blank.

std::uint64_t round_up(std::uint64_t offset) { return (offset + kLineBytes - 1) / kLineBytes * kLineBytes; }

}  // namespace

std::uint64_t encode_blank_start(const Layout& layout, const DomainEntry& entry, std::uint64_t start) {
  const std::uint64_t count = (round_up(entry.extent.size) - start) / kLineBytes;
  return count | hash(std::span(&count, 1), layout.salt() + entry.index) << kCountBits | kCounted;
}

void post_all_blank(Fabric& fabric, const Layout& layout, const DomainEntry& entry) {
  Line line{};
  line[kBlankWord] = encode_blank_start(layout, entry, 0);
  post_line(fabric, blank_line(layout, entry.index), line);
}

std::uint64_t decode_blank_start(const Layout& layout, const DomainEntry& entry, const Line& line) {
  const std::uint64_t word = line[kBlankWord];
  const std::uint64_t start = round_up(entry.extent.size) - (word & low_bits(kCountBits)) * kLineBytes;
  if (word != 0 && word != encode_blank_start(layout, entry, start)) {
    fail(Errc::corrupt, "the count of unwritten lines of domain '", entry.name, "' is damaged");
  }
  return start;
}

}  // namespace fablock::detail
