#include "catalogue/quota_left.hpp"

#include "catalogue/extent_allocator.hpp"
#include "catalogue/foreign_jumps.hpp"
#include "catalogue/offer_space.hpp"

namespace fablock::detail {

QuotaLeft::QuotaLeft(Change& change) : change_(change), quotas_(highest_quotas(change.layout())) {
  const Layout& layout = change.layout();
  if (!layout.for_servers()) return;
  std::vector<Address> lines{quotas_line(layout, 0)};
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe)
    lines.push_back(layout.ledger(stripe));
  change.prefetch(lines);
  pages_taken_ = ExtentAllocator::pages_taken(change);
  quotas_ = decode_quotas(layout, 0, change.line(quotas_line(layout, 0)));
}

std::uint64_t QuotaLeft::default_domain_bytes() {
  if (quotas_.default_size == 0)
    quotas_.default_size = detail::default_domain_bytes(change_.layout(), change_.line(kShareLine));
  return quotas_.default_size;
}

std::optional<Error> QuotaLeft::refusal_of(std::string_view what, std::uint64_t bytes,
                                           std::uint64_t old_bytes) const {
  const Layout& layout = change_.layout();
  if (!layout.for_servers()) return {};
  if (bytes > layout.data(0).size) return {};  // No quota would help, and the allocator refuses it.
  if (pages_taken_ - pages_for(old_bytes) + pages_for(bytes) <= pages_for(quotas_.size)) return {};
  return Error(Errc::pool_full, text("cannot ", what, " with ", bytes, " bytes: the domains have ",
                                     pages_taken_ * Layout::kPageBytes, " of the region's ", quotas_.size,
                                     remedy_for_quota(layout, "--size")));
}

Error QuotaLeft::refusal_for_want_of_an_index(std::string_view what) const {
  const bool can_rise = quotas_.domains < change_.layout().geometry().domains;
  return {Errc::table_full, text("cannot ", what, ": the table has all its ", quotas_.domains, " domains",
                                 can_rise ? remedy_for_quota(change_.layout(), "--domains") : "")};
}

void QuotaLeft::note_new_extent(std::uint64_t bytes) { pages_taken_ += pages_for(bytes); }

std::string_view remedy_for_no_extent(const Layout& layout) {
  if (!layout.for_servers()) return {};
  return "; a domain lies in one stripe, and `init` or `restore --to` makes larger ones with fewer --stripes "
         "or a "
         "larger --size";
}

bool may_be_dense(std::uint64_t bytes) { return RowFraming{.dense = true}.units_in(bytes) <= kGapGrid / 2; }

// Every index below the quota can have a domain of the default size.
Quotas first_quotas(Fabric& fabric, const Layout& layout, Quotas asked) {
  const std::uint32_t stripes = layout.geometry().stripes;
  const std::uint64_t room_in_a_stripe =
      default_domain_bytes(fabric, layout) * (layout.geometry().domains / stripes);
  const std::uint64_t share =
      std::min(asked.size / asked.domains, room_in_a_stripe / ((asked.domains + stripes - 1) / stripes));
  asked.default_size = std::max<std::uint64_t>(share / Layout::kPageBytes, 1) * Layout::kPageBytes;
  return asked;
}

}  // namespace fablock::detail
