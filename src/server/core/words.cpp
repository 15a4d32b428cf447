#include "server/core/words.hpp"

#include <algorithm>

#include "fabric/lines.hpp"

namespace fablock::detail::server {
namespace {

constexpr std::uint64_t kLongestStretch = 1 << 20;

Address round_down(Address address) { return address / kPageBytes * kPageBytes; }
Address round_up(Address address) { return round_down(address + kPageBytes - 1); }

}  // namespace

void toggle_masks(const Label& label, Address stripe_start, Address address, std::span<std::byte> bytes) {
  const Address table_end = stripe_start + label.spec.table_bytes;
  if (address >= table_end) return;
  bytes = bytes.first(std::min(bytes.size(), table_end - address));
  for_each_part<kLineBytes>(address, bytes, [&](Address line, std::size_t offset, std::span<std::byte> part) {
    const Line masks = label.line_garbage(line);
    const View mask = std::as_bytes(std::span(masks)).subspan(offset);
    std::size_t at = 0;
    for (std::uint64_t word = 0, bits = 0; at + sizeof word <= part.size(); at += sizeof word) {
      std::memcpy(&word, &part[at], sizeof word);
      std::memcpy(&bits, &mask[at], sizeof bits);
      word ^= bits;
      std::memcpy(&part[at], &word, sizeof word);
    }
    for (; at < part.size(); ++at) part[at] ^= mask[at];
  });
}

void Words::read(Address address, std::span<std::byte> into) const {
  static constexpr Page kZeros{};
  for_each_part<kPageBytes>(address, into, [&](Address page, std::size_t offset, std::span<std::byte> part) {
    const std::byte* const stored = pages_.find(page_of(page));
    std::ranges::copy(stored != nullptr ? View(stored + offset, part.size())
                                        : std::as_bytes(std::span(kZeros)).first(part.size()),
                      part.begin());
  });
  toggle_masks(label_, start_, address, into);
}

void Words::write(Address address, View bytes) {
  for_each_part<kPageBytes>(address, bytes, [&](Address page, std::size_t offset, View part) {
    std::byte* const stored = pages_.change(page_of(page), lines_with(offset, part.size())) + offset;
    std::ranges::copy(part, stored);  // GCC would make a memcpy() of at most a page into a slow `rep movs`.
    toggle_masks(label_, start_, page + offset, {stored, part.size()});
  });
}

void Words::discard(Address address, std::uint64_t size) {
  const Address end = address + size;
  const Address first_whole = std::min(round_up(address), end);
  const Address end_whole = std::max(round_down(end), first_whole);
  clear_part(address, first_whole);
  if (first_whole < end_whole) pages_.discard({page_of(first_whole), page_of(end_whole)});
  clear_part(end_whole, end);
}

// A page that is discarded piece by piece is freed with its last piece.
void Words::clear_part(Address begin, Address end) {
  const PageNumber page = page_of(begin);
  if (begin == end) return;
  std::byte* const stored = pages_.change(page);
  std::memset(stored + begin % kPageBytes, 0, end - begin);
  if (is_zero({stored, kPageBytes})) pages_.discard({page, page + 1});
}

AddressRange Words::next_written(AddressRange within) const {
  const PageNumber last = page_of(round_up(within.end));
  const PageNumber first = pages_.next_stored({page_of(within.begin), last});
  PageNumber end = first;
  while (end < std::min(last, first + kLongestStretch / kPageBytes) &&
         pages_.next_stored({end, end + 1}) == end)
    ++end;
  const auto address_of = [&](PageNumber page) {
    return std::clamp(start_ + page * kPageBytes, within.begin, within.end);
  };
  return {address_of(first), address_of(end)};
}

bool Words::is_stored(Address address) const {
  const PageNumber page = page_of(address);
  return pages_.next_stored({page, page + 1}) == page;
}

}  // namespace fablock::detail::server
