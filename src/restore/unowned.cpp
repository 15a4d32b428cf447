#include "restore/unowned.hpp"

#include "catalogue/erase.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"

namespace fablock::detail {
namespace {

// Calls `visit` with the address of each page that is not all zeros, until it gives false.
template <class Visit>
void for_each_used_page(Pool& pool, Fabric& fabric, const Extent& extent, Visit&& visit) {
  constexpr std::uint64_t kBytesPerRead = 1 << 18, kPage = Layout::kPageBytes;
  std::vector<std::byte> bytes;
  for (AddressRange left = first_pages(extent, extent.size); left.begin < left.end;) {
    const AddressRange written = next_written(pool, fabric, left);
    if (written.begin == written.end) break;
    const Address first = written.begin / kPage * kPage;
    bytes.resize(std::min((written.end - first + kPage - 1) / kPage * kPage, kBytesPerRead));
    fabric.invalidate(first, bytes.size());
    fabric.fence();
    fabric.load(first, bytes);
    for (std::size_t offset = 0; offset < bytes.size(); offset += kPage) {
      const bool used = std::ranges::count(std::span(bytes).subspan(offset, kPage), std::byte{0}) != kPage;
      if (used && !visit(first + offset)) return;
    }
    left.begin = first + bytes.size();
  }
}

}  // namespace

bool is_erased(Pool& pool, Fabric& fabric, const Extent& extent) {
  bool erased = true;
  for_each_used_page(pool, fabric, extent, [&](Address) { return erased = false; });
  return erased;
}

std::vector<Extent> find_unowned_contents(Pool& pool, Fabric& fabric, const Layout& layout,
                                          std::vector<Extent> owned, std::span<const Extent> leftovers,
                                          Losses& losses) {
  const std::uint32_t stripes = layout.geometry().stripes;
  for (std::uint32_t stripe = 0; stripe < stripes; ++stripe)
    owned.insert(owned.end(), {reserved_on(fabric, layout, stripe), office_extent(fabric, layout, stripe)});
  const auto is_left_over = [&](Address page) {
    return std::ranges::any_of(leftovers, [&](const Extent& one) { return page - one.address < one.size; });
  };
  std::vector<Extent> to_erase;
  for (std::uint32_t stripe = 0; stripe < stripes; ++stripe) {
    std::size_t lost = 0;
    Address first_lost = 0;
    for (const Extent& run : pages_outside(layout, stripe, owned)) {
      for_each_used_page(pool, fabric, run, [&](Address page) {
        if (to_erase.empty() || to_erase.back() != run) to_erase.push_back(run);
        if (!is_left_over(page) && lost++ == 0) first_lost = page;
        return true;
      });
    }
    if (lost == 0) continue;
    losses.name({}, "stripe ", stripe, " has ", count_of(lost, "page"), " of data, from address ", first_lost,
                ", that no domain accounts for; that data is erased");
  }
  return to_erase;
}

}  // namespace fablock::detail
