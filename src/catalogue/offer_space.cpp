#include "catalogue/offer_space.hpp"

#include <numeric>

#include "catalogue/extent_allocator.hpp"
#include "catalogue/lines.hpp"
#include "catalogue/redo_space.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kBytesForEachPair = 128 << 10;
constexpr std::uint64_t kLeastBytesForEachPair = 2 << 10;
constexpr std::uint64_t kLargestShareOfStripe = 16;
// A region in use gives up at most a quarter of one gap, so that the freed place still takes most domains.
constexpr std::uint64_t kLargestShareOfGap = 4;

// A count of pages, alone in its line. 0 means that it has not been set.
CheckedWord pages_in(const Layout& layout, Address line) { return {line, 0, kPageBits, layout.salt()}; }

std::uint64_t decode_pages(const Layout& layout, Address address, const Line& line) {
  const auto pages = pages_in(layout, address).get(line);
  if (!pages) fail_damaged_line(address);
  return *pages;
}

std::uint64_t load_pages(Fabric& fabric, const Layout& layout, Address address) {
  const Line line = load_line(fabric, address);
  fabric.secure(address);
  return decode_pages(layout, address, line);
}

std::uint64_t bytes_of_share(const Layout& layout, std::uint64_t pages) {
  return pages == 0 ? layout.default_extent_bytes() : pages * Layout::kPageBytes;
}

std::uint64_t read_pages(Fabric& fabric, const Layout& layout, Address address) {
  request_line(fabric, address);
  fabric.fence();
  return load_pages(fabric, layout, address);
}

std::uint64_t count_bytes(const Layout& layout) {
  return pages_for(layout.seats() * kSeatCountBytes) * Layout::kPageBytes;
}

std::uint64_t wanted_bytes(const Layout& layout) {
  const std::uint64_t needed = wanted_offer_bytes(layout) + wanted_redo_bytes(layout);
  return needed == 0 ? 0 : needed + count_bytes(layout);
}

// The largest share that lets as many default domains fit in the gap after the offers as before.
std::uint64_t share_after_offers(const Layout& layout, std::uint64_t gap_pages) {
  const Geometry& geometry = layout.geometry();
  const std::uint64_t before = pages_for(layout.default_extent_bytes());
  const std::uint64_t most = (geometry.domains + geometry.stripes - 1) / geometry.stripes;
  const std::uint64_t sharers = std::clamp<std::uint64_t>(gap_pages / before, 1, most);
  if (gap_pages < before) return before;
  return std::min(before, (gap_pages - pages_for(wanted_bytes(layout))) / sharers);
}

}  // namespace

std::uint64_t wanted_offer_bytes(const Layout& layout) {
  const std::uint64_t pairs = std::uint64_t{layout.seats()} * layout.seats();
  const std::uint64_t share = std::max(layout.data(0).size / kLargestShareOfStripe, count_bytes(layout));
  const std::uint64_t pages =
      std::min(pairs * kBytesForEachPair, share - count_bytes(layout)) / Layout::kPageBytes;
  return pages * Layout::kPageBytes < pairs * kLeastBytesForEachPair ? 0 : pages * Layout::kPageBytes;
}

std::uint64_t gap_needed_for_offers(const Layout& layout) {
  return wanted_bytes(layout) * kLargestShareOfGap;
}

void request_reserved(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  request_line(fabric, offers_line(layout, stripe));
}

Extent load_reserved(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  const std::uint64_t page = load_pages(fabric, layout, offers_line(layout, stripe));
  return page == 0 ? Extent{} : Extent{page * Layout::kPageBytes, wanted_bytes(layout)};
}

Extent reserved_on(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  request_reserved(fabric, layout, stripe);
  fabric.fence();
  return load_reserved(fabric, layout, stripe);
}

bool has_reserved_space(Fabric& fabric, const Layout& layout) {
  return read_pages(fabric, layout, kShareLine) != 0;
}

bool has_offer_space(Fabric& fabric, const Layout& layout) {
  return has_reserved_space(fabric, layout) && wanted_offer_bytes(layout) != 0;
}

Extent offer_space(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  if (!has_offer_space(fabric, layout)) return {};
  return {reserved_on(fabric, layout, stripe).address, wanted_offer_bytes(layout)};
}

std::vector<Extent> offer_spaces(Fabric& fabric, const Layout& layout) {
  const std::uint32_t stripes = has_offer_space(fabric, layout) ? layout.geometry().stripes : 0;
  for (std::uint32_t stripe = 0; stripe < stripes; ++stripe)
    request_line(fabric, offers_line(layout, stripe));
  fabric.fence();
  std::vector<Extent> spaces;
  for (std::uint32_t stripe = 0; stripe < stripes; ++stripe) {
    const Address line = offers_line(layout, stripe);
    if (const std::uint64_t page = load_pages(fabric, layout, line); page != 0)
      spaces.push_back({page * Layout::kPageBytes, wanted_offer_bytes(layout)});
  }
  return spaces;
}

std::uint64_t default_domain_bytes(Fabric& fabric, const Layout& layout) {
  return bytes_of_share(layout, read_pages(fabric, layout, kShareLine));
}

std::uint64_t default_domain_bytes(const Layout& layout, const Line& share) {
  return bytes_of_share(layout, decode_pages(layout, kShareLine, share));
}

void write_default_domain_pages(Fabric& fabric, const Layout& layout, std::uint64_t pages) {
  write_word(fabric, kShareLine, pages_in(layout, kShareLine).encode(pages));
}

void post_no_offer_space(Fabric& fabric, const Layout& layout) {
  std::vector<std::uint32_t> stripes(layout.geometry().stripes);
  std::iota(stripes.begin(), stripes.end(), 0);
  post_no_offer_space(fabric, layout, stripes);
}

void post_no_offer_space(Fabric& fabric, const Layout& layout, std::span<const std::uint32_t> stripes) {
  const auto clear = [&](Address line) { post_word(fabric, line, pages_in(layout, line).encode(0)); };
  clear(kShareLine);
  for (const std::uint32_t stripe : stripes) clear(offers_line(layout, stripe));
}

void reserve_offer_space(Fabric& fabric, const Layout& layout) {
  const std::uint64_t pages = pages_for(wanted_bytes(layout));
  if (pages == 0 || has_reserved_space(fabric, layout)) return;

  Change change(fabric, layout);
  std::map<std::uint32_t, ExtentAllocator::Node> hosts;
  std::uint64_t share = pages_for(layout.default_extent_bytes());
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    ExtentAllocator allocator(change, stripe);
    const bool done = reserved_on(fabric, layout, stripe).size != 0;
    const ExtentAllocator::Node host =
        done ? ExtentAllocator::kOffers : allocator.find_gap(pages_for(gap_needed_for_offers(layout)));
    if (host == 0) return;
    if (!done) hosts[stripe] = host;
    const std::uint64_t gap = done ? allocator.pages_beside_offers() + pages : allocator.gap_pages(host);
    share = std::min(share, share_after_offers(layout, gap));
  }
  if (share == 0) return;

  for (const auto& [stripe, host] : hosts) {
    const Address address = ExtentAllocator(change, stripe).place_offers(host, pages);
    fabric.discard(address, wanted_offer_bytes(layout));  // Leftovers would look like damaged verdicts.
    const Address line = offers_line(layout, stripe);
    change.put_line(line, {pages_in(layout, line).encode(address / Layout::kPageBytes)});
  }
  Root root = read_root(fabric, layout);
  while_changing(fabric, layout, root, [&] { change.write(); });
  write_default_domain_pages(fabric, layout, share);
}

}  // namespace fablock::detail
