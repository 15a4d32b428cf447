#include "catalogue/plan.hpp"

#include "catalogue/spare_extent.hpp"
#include "catalogue/unsettled.hpp"
#include "fabric/silence_limit.hpp"
#include "region/quotas.hpp"

namespace fablock::detail {
namespace {

// After a crash it may write live columns' lines, so only a recovery from something else can be given up.
void recover(Member& member, const Root& found, DomainIndex highest) {
  if (found.changing() || member.layout.geometry().stripes == 1) {
    recover_catalogue(member.pool, member.fabric, member.layout, highest);
    return;
  }
  const auto unless_silent = [&](Root& root, const std::function<void()>& work) {
    return bool(prepare_or_leave_unsettled(member, root, kEveryStripe, work));
  };
  const SeenThrough through_a_failover(member.platform, member.fabric, end_of_a_failover(member));
  const Result<bool> done = attempt(
      [&] { return recover_catalogue(member.pool, member.fabric, member.layout, highest, unless_silent); });
  if (done.is(Errc::timeout) || !*done) throw StripeNotReady();
}

// A recovery erases it, and needs every stripe. So in an outage it waits for a later change.
bool has_abandoned_spare(Member& member, Plan& plan) {
  const Result<std::optional<SpareExtent>> spare = attempt([&] { return spare_of(plan.change); });
  return spare && *spare && member.fabric.trouble().empty() &&
         member.ask_revoked((*spare)->seat, (*spare)->life);
}

Plan begin_plan(const Member& member, DomainIndex highest, std::span<const std::string_view> names) {
  if (!can_lose_one_stripe(member)) return {member, highest, names};
  const SeenThrough through_a_failover(member.platform, member.fabric, end_of_a_failover(member));
  Result<Plan> plan = attempt([&] { return Plan(member, highest, names); });
  if (plan.is(Errc::timeout)) throw StripeNotReady();
  return std::move(plan).value();
}

}  // namespace

Plan::Plan(const Member& member, DomainIndex highest, std::span<const std::string_view> names)
    : change(member.fabric, member.layout), highest(highest) {
  std::vector<Address> lines{kRootLine, kSpareLine};
  for (const std::string_view name : names)
    lines.push_back(bucket_line(member.layout, bucket_of(member.layout, name)));
  if (member.pool.costs().network) {
    for (std::uint32_t stripe = 0; stripe < member.layout.geometry().stripes; ++stripe)
      std::ranges::copy(ExtentAllocator(change, stripe).lines(), std::back_inserter(lines));
    lines.insert(lines.end(), {kRetentionBell, kShareLine});
    if (member.layout.for_servers()) lines.push_back(quotas_line(member.layout, 0));
  }
  change.prefetch(lines);
  root = decode_root(member.layout, change.line(kRootLine));
}

void prefetch_free_lists(const Member& member, Plan& plan, std::size_t names) {
  // Following them costs a few round trips for each name, in which this many entries could travel.
  constexpr std::size_t kEntriesWorthAName = 256;
  if (member.pool.costs().network && names > 1 && plan.highest <= names * kEntriesWorthAName)
    plan.change.prefetch_entries(plan.highest);
}

Plan make_plan(Member& member, const Hold& catalogue, std::span<const std::string_view> names,
               Stripes stripes, const std::function<void(Plan&)>& fill) {
  const DomainIndex highest = tail_of(catalogue.grant().cargo);
  Plan plan = begin_plan(member, highest, names);
  const bool is_striped = member.layout.geometry().stripes > 1;
  const bool whole = !plan.root.changing() && (plan.root.unsettled.stripes & stripes) == 0 &&
                     !has_abandoned_spare(member, plan);
  const Result<> filled = attempt([&] {
    // A few of a stripe's links lie in the stripe itself.
    std::optional<SeenThrough> through_a_failover;
    if (is_striped) through_a_failover.emplace(member.platform, member.fabric, end_of_a_failover(member));
    if (whole) fill(plan);
  });
  // If every server answers again already, there is nothing to wait for, and the caller tries again at once.
  if (is_striped && filled.is(Errc::timeout) && !member.fabric.trouble().empty()) throw StripeNotReady();
  if (!filled.is(Errc::corrupt)) filled.value();
  const bool usable = filled && whole;
  if (usable && !plan.met_damage) return plan;

  require_every_stripe(member);
  require_settled(member, plan.root);
  member.platform.mark("catalogue.recover", kCatalogueIndex);
  const Result<> recovered = attempt([&] { recover(member, plan.root, highest); });
  // A damaged entry is past recovery, but refuses only the names that it touches.
  if (usable && recovered.is(Errc::corrupt)) return plan;
  recovered.value();
  Plan second(member, highest, names);
  fill(second);
  return second;
}

void make_catalogue_whole(Member& member, const Hold& catalogue) {
  make_plan(member, catalogue, {}, /*stripes=*/0, [](Plan&) {});
}

}  // namespace fablock::detail
