// Growing a domain: what must be copied, and where to. catalogue/growth.hpp has the commit.
#include "capacity/copy.hpp"
#include "capacity/copy_ahead.hpp"
#include "catalogue/erase.hpp"
#include "catalogue/growth.hpp"
#include "column/gaps.hpp"
#include "column/owner.hpp"
#include "fabric/lines.hpp"
#include "packed/upkeep.hpp"
#include "table/doubt.hpp"
#include "table/guards_change.hpp"

namespace fablock {

using namespace detail;

namespace {

DomainEntry with_size(DomainEntry entry, std::uint64_t size) {
  entry.extent.size = size;
  return entry;
}

Growth plan_for_rows(const Owner& owner, std::uint64_t size) {
  const Ring& ring = owner.ring;
  const Bounds bounds = owner.bounds();
  const std::uint64_t lines = lines_used(ring, bounds);
  if (bounds.head > bounds.tail || lines > ring.capacity())
    fail(Errc::corrupt, "the column '", ring.entry.name, "' claims more rows than its extent holds");
  const bool has_gap = lines != bounds.tail - bounds.head;
  const DomainEntry longer = with_size(ring.entry, has_gap ? size_that_keeps_gaps(ring, size) : size);
  return {.size = longer.extent.size,
          // Dropped rows that wait to be erased go with the old extent.
          .may_stay = keeps_its_places(ring, bounds, longer.extent.size) && !ring.read_head_line().erasing,
          .copy = [&ring, bounds, lines](const DomainEntry& grown, bool /*is_copied_ahead*/) {
            if (grown.extent.address != ring.entry.extent.address)
              copy_lines(ring, {ring.fabric, ring.layout, grown}, bounds.head, lines);
          }};
}

// Its log may grow too, and must not take room from its blocks.
Growth plan_for_dataset(const Owner& owner, std::uint64_t size) {
  const DomainEntry& entry = owner.ring.entry;
  DomainEntry grown = entry;
  for (grown.extent.size = size;
       grown.extent.size - grown.ring_bytes() < entry.extent.size - entry.ring_bytes();)
    grown.extent.size = entry.extent.size - entry.ring_bytes() + grown.ring_bytes();
  const Growth log = plan_for_rows(owner, grown.extent.size);
  const Ring& ring = owner.ring;
  return {.size = log.size,
          .may_stay = log.may_stay && stays_beside_log(ring, {ring.fabric, ring.layout, grown}),
          .copy = [&ring, copy_log = log.copy](const DomainEntry& moved, bool /*is_copied_ahead*/) {
            if (moved.extent.address == ring.entry.extent.address) return;
            copy_beside_log(ring, {ring.fabric, ring.layout, moved});
            copy_log(moved, false);
          }};
}

Growth plan_for_plain_data(Holding& holding, const Ring& ring, std::uint64_t size) {
  const auto copy = [&holding, &ring](const DomainEntry& grown, bool /*is_copied_ahead*/) {
    Pool& pool = holding.tenure().member->pool;
    const Extent& old = ring.entry.extent;
    const std::uint64_t old_bytes = LineRange(0, old.size).end;
    const std::optional<std::uint64_t> start = holding.blank().fix_start(grown);
    const bool stays = grown.extent.address == old.address;
    // Where nothing says which part is blank, all of it must be zeros.
    const Address cleared = grown.extent.address + start.value_or(LineRange(0, grown.extent.size).end);
    erase(pool, ring.fabric, {grown.extent.address + (stays ? old_bytes : 0), cleared});
    ring.fabric.fence();
    if (!stays) copy_plain(pool, ring, {ring.fabric, ring.layout, grown}, start.value_or(old_bytes));
  };
  return {.size = size, .may_stay = true, .copy = copy};
}

void grow_held(Holding& holding, Owner& owner, std::uint64_t size, Time deadline, CallDoubt& doubt,
               InAnOutage outage, CopyAhead* ahead = nullptr) {
  const DomainEntry& entry = holding.entry();

  if (size <= entry.extent.size) return owner.ring.fabric.complete();
  Member& member = *holding.tenure().member;
  size = std::min(size, member.layout.stripe_bytes());  // Any more is refused alike, and could overflow.
  Growth growth = entry.dataset                  ? plan_for_dataset(owner, size)
                  : owner.tail() == entry.origin ? plan_for_plain_data(holding, owner.ring, size)
                                                 : plan_for_rows(owner, size);
  if (ahead != nullptr && ahead->has_copy()) ahead->hand_to(growth, owner.ring, owner.bounds());
  growth.copy = [&, copy = std::move(growth.copy)](const DomainEntry& grown, bool is_copied_ahead) {
    ++owner.memory.drafts;  // A draft lies past the tail, and is left behind.
    member.fabric.catch_up(entry.extent.address);
    holding.warn_of_growth();
    copy(grown, is_copied_ahead);
    member.fabric.complete();
    doubt.begin();
  };
  // A write to a stripe that is out would hold back the catalogue's release until that stripe was back.
  if (member.pool.costs().network) read_line(member.fabric, member.layout.domain(entry.index).record());
  Result<> grown;
  bool had_catalogue = false;
  const auto grow = [&](Hold& catalogue) {
    had_catalogue = true;
    grown = attempt_in_memory([&] { grow_domain(member, catalogue, DomainEntry(entry), growth); });
    // A life that cannot tell where its domain is must not go on holding it. After a timeout its caller
    // unlocks.
    member.or_end([&] { holding.find_extent(); }, {Errc::timeout});
    if (grown.is(Errc::no_space)) std::ignore = attempt([&] { make_catalogue_whole(member, catalogue); });
  };
  const Result<> ended = attempt([&] { with_catalogue(holding.tenure().locks, deadline, grow, outage); });
  // The domain's next owner does not depend on an entry that has only been staged.
  if (had_catalogue && !doubt.begun())
    member.fabric.follow(only_stripe(member.layout.stripe_of(entry.index)));
  // A server's refusal ends the life, but a caller that heard only that would try again.
  if (!grown.is(Errc::no_space)) ended.value();
  grown.value();
}

constexpr std::chrono::milliseconds kPause{2};

}  // namespace

Result<> Guard::grow(std::uint64_t size, Deadline deadline) {
  if (!holding_) return Error(Errc::not_held, "the guard holds no lock");
  Result<GuardsChange> change = GuardsChange::of(*this);
  if (!change) return change.error();
  Platform& platform = holding_->peer().platform();
  const Time until = deadline.from(platform.now());
  // The guard's own wait for a backup knows no deadline.
  Result<> rested = holding_->peer().call([&] {
    for (; holding_->is_hushed() && !holding_->tenure().member->over;
         platform.sleep_until(platform.now() + kPause)) {
      if (platform.expired(until)) fail(Errc::timeout, "a backup is copying the region");
    }
  });
  if (!rested) return rested;
  CallDoubt doubt;
  const std::shared_ptr<Holding> holding = holding_;
  const SeenThrough seen_through = holding->see_through(until);
  const Result<> done = doubt.in_memory([&] {
    return as_owner(
        *this, [&](Owner& owner) { grow_held(*holding_, owner, size, until, doubt, InAnOutage::waits); },
        until);
  });
  change->end();
  // It may have moved, and then this guard must not write to the old extent.
  if (doubt.ran_out(done) || (doubt.begun() && (done.is(Errc::corrupt) || done.is(Errc::unavailable))))
    Access::release_under_caller(std::array{this});
  return doubt.judge(done);
}

Result<> Domain::grow(std::uint64_t size, Deadline deadline) const {
  return grow_copying_ahead(*this, size, deadline, kBytesCopiedUnderLocks);
}

Result<> detail::grow_copying_ahead(const Domain& domain, std::uint64_t size, Deadline deadline,
                                    std::uint64_t bytes_under_locks) {
  OpenDomain& open = *Access::open(domain);
  CallDoubt doubt;
  return doubt.run([&]() -> Result<> {
    const Time asked = deadline.from(open.peer().platform().now());
    CopyAhead ahead(open, std::min(size, open.peer().layout().stripe_bytes()), bytes_under_locks);
    const Result<Duration> copying = open.peer().call([&] { return ahead.run(asked); });
    if (!copying) return copying.error();
    return with_all_locked_for_catalogue(
        std::array{Column(domain)}, asked == kNever ? asked : asked + *copying, doubt,
        [&](std::span<Guard> guards, Time until) {
          Holding& holding = holding_of(guards.front());
          Owner owner(holding);
          owner.repair(until);
          grow_held(holding, owner, size, until, doubt, InAnOutage::gives_up, &ahead);
        });
  });
}

}  // namespace fablock
