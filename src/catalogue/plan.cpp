#include "catalogue/plan.hpp"

namespace fablock::detail {

Plan::Plan(const Member& member, DomainIndex highest, std::span<const std::string_view> names)
    : change(member.fabric, member.layout) {
  std::vector<Address> lines{kRootLine};
  for (const std::string_view name : names)
    lines.push_back(bucket_line(member.layout, bucket_of(member.layout, name)));
  if (member.pool.costs().network) {
    for (std::uint32_t stripe = 0; stripe < member.layout.geometry().stripes; ++stripe)
      std::ranges::copy(ExtentAllocator(change, stripe).lines(), std::back_inserter(lines));
    // Following the free lists costs a few round trips for each name, in which this many entries could
    // travel.
    constexpr std::size_t kEntriesWorthAName = 256;
    if (names.size() > 1 && highest <= names.size() * kEntriesWorthAName) change.prefetch_entries(highest);
  }
  change.prefetch(lines);
  root = decode_root(member.layout, change.line(kRootLine));
  Chain::prefetch(change, names);
}

Plan make_plan(const Member& member, const Hold& catalogue, std::span<const std::string_view> names,
               const std::function<void(Plan&)>& fill) {
  const DomainIndex highest = tail_of(catalogue.grant().cargo);
  Plan plan(member, highest, names);
  const Result<> filled = attempt([&] {
    if (!plan.root.changing()) fill(plan);
  });
  if (!filled.is(Errc::corrupt)) filled.value();
  const bool usable = filled && !plan.root.changing();
  if (usable && !plan.met_damage) return plan;

  member.platform.mark("catalogue.recover", kCatalogueIndex);
  const Result<> recovered =
      attempt([&] { recover_catalogue(member.pool, member.fabric, member.layout, highest); });
  // A damaged entry is past recovery, but refuses only the names that it touches.
  if (usable && recovered.is(Errc::corrupt)) return plan;
  recovered.value();
  Plan second(member, highest, names);
  fill(second);
  return second;
}

void make_catalogue_whole(const Member& member, const Hold& catalogue) {
  make_plan(member, catalogue, {}, [](Plan&) {});
}

}  // namespace fablock::detail
