#include "catalogue/growth.hpp"

#include "catalogue/column_lines.hpp"
#include "catalogue/erase.hpp"
#include "catalogue/packs.hpp"
#include "catalogue/plan.hpp"
#include "catalogue/quota_left.hpp"
#include "catalogue/unsettled.hpp"
#include "catalogue/writer.hpp"
#include "fabric/silence_limit.hpp"

namespace fablock::detail {
namespace {

template <class Edit>
void write_state_line(Change& change, DomainIndex index, Edit&& edit) {
  const Address address = state_line(change.layout(), index);
  edit(change.edit_line(address));
  change.post(address);
  change.fabric().fence();
}

void write_state(Change& change, const DomainEntry& entry, bool moved, bool erasing) {
  const EntryState state{.live = true, .erasing = erasing, .generation = entry.generation, .moved = moved};
  write_state_line(change, entry.index,
                   [&](Line& line) { put_state(change.layout(), entry.index, state, line); });
}

void stage(Change& change, const DomainEntry& entry) {
  write_state_line(change, entry.index, [&](Line& line) { stage_extent(change.layout(), entry, line); });
}

// Damage that showed only after the commit would leave the caller in doubt.
void require_sound_entry(Change& change, DomainIndex index) {
  const Layout& layout = change.layout();
  std::vector lines{state_line(layout, index), name_line(layout, index), neighbours_line(layout, index)};
  if (has_packs(layout)) lines.push_back(digest_line(layout, index));
  change.prefetch(lines);
  decode_entry(layout, index, change.stored_line(lines[0]), change.stored_line(lines[1]));
}

// Whoever finishes another's growth does not own the domain, and so must leave this line alone.
template <class Edit>
void write_delivery_line(const Member& member, DomainIndex index, Edit&& edit) {
  const Address address = delivery_line(member.layout, index);
  Line line = read_line(member.fabric, address);
  edit(line);
  write_line(member.fabric, address, line);
}

// The whole file would take as long as other domains' owners keep writing. The whole table is needed, or the
// entry of a deleted domain could come back over the new extent.
void persist_table(Pool& pool, Fabric& fabric, const Layout& layout, DomainIndex index) {
  if (pool.costs().network) return;  // A server keeps its writes in order.
  const auto persist = [&](std::uint32_t stripe) {
    pool.persist_part(
        {stripe * layout.stripe_bytes(), stripe * layout.stripe_bytes() + layout.table_bytes()});
  };
  fabric.complete();
  if (layout.stripe_of(index) != 0) persist(layout.stripe_of(index));
  persist(0);
}

bool is_current(const std::optional<SpareExtent>& mine, const std::optional<SpareExtent>& stored) {
  return mine && stored && mine->is_same_call(*stored);
}

Extent whole_pages(const Extent& extent) {
  return {extent.address, pages_for(extent.size) * Layout::kPageBytes};
}

}  // namespace

void grow_domain(Member& member, const Hold& catalogue, const DomainEntry& entry, const Growth& growth) {
  std::optional<Address> address;
  const std::uint32_t stripe = member.layout.stripe_of(entry.index);
  if (entry.framing.dense && !may_be_dense(growth.size))
    fail(Errc::pool_full, "cannot grow '", entry.name,
         "': a column that was made with 2 TiB or less cannot have more");
  std::optional<Error> over_quota;
  std::optional<SpareExtent> spare;
  Plan plan = make_plan(member, catalogue, {}, only_stripe(stripe), [&](Plan& attempt) {
    if (growth.copied_ahead != nullptr) attempt.change.request(std::array{kSpareLine + kLineBytes});
    require_sound_entry(attempt.change, entry.index);
    over_quota =
        QuotaLeft(attempt.change).refusal_of("grow '" + entry.name + "'", growth.size, entry.extent.size);
    const bool has_copy =
        growth.copied_ahead != nullptr && is_current(*growth.copied_ahead, spare_of(attempt.change));
    spare = has_copy ? *growth.copied_ahead : std::nullopt;
    ExtentAllocator allocator(attempt.change, stripe);
    if (spare) allocator.trade_for_spare(entry, spare->extent);
    address =
        spare ? spare->extent.address : allocator.enlarge(entry, pages_for(growth.size), growth.may_stay);
  });
  if (over_quota) throw Error(*over_quota);
  if (!address) {
    fail(Errc::pool_full, "cannot grow '", entry.name,
         "': ", member.layout.geometry().stripes == 1 ? "the pool" : "its stripe, which it cannot leave,",
         " has no free extent of ", growth.size,
         growth.size == member.layout.stripe_bytes() ? " bytes or more" : " bytes",
         remedy_for_no_extent(member.layout));
  }
  DomainEntry grown = entry;
  grown.extent = {*address, growth.size};
  Result<> copied;
  while_changing(member.fabric, member.layout, plan.root, [&] {
    withdraw_pack(plan.change, entry.index);  // [growth-withdraws-pack]
    if (spare) growth.copied_ahead->reset();
    stage(plan.change, grown);
    write_state(plan.change, entry, /*moved=*/false, /*erasing=*/true);
    if (spare) write_no_spare(plan.change);
    copied = prepare_or_leave_unsettled(member, plan.root, only_stripe(stripe),
                                        [&] { growth.copy(grown, /*is_copied_ahead=*/spare.has_value()); });
    if (!copied) return;
    write_delivery_line(member, entry.index, clear_extent_copy);
    member.fabric.complete();
    for (const Extent& extent : {entry.extent, grown.extent})
      member.pool.persist_part(first_pages(extent, extent.size));
    persist_table(member.pool, member.fabric, member.layout, entry.index);
    member.platform.mark("catalogue.grows", entry.index);
    write_state(plan.change, entry, /*moved=*/true, /*erasing=*/true);
    write_delivery_line(member, entry.index,
                        [&](Line& line) { put_extent_copy(member.layout, grown, line); });
    if (spare) {
      member.platform.mark("growth.was_copied_ahead", entry.index);
      spare->extent = whole_pages(entry.extent);
      write_spare(plan.change, *spare);
      write_state(plan.change, entry, /*moved=*/true, /*erasing=*/false);
    }
    finish_growth(member.pool, plan.change, entry.index);
    plan.change.write();
  });
  if (!copied) throw StripeNotReady();
}

std::optional<SpareExtent> take_spare(Member& member, const Hold& catalogue, const DomainEntry& entry,
                                      const Growth& growth, std::optional<SpareExtent>& mine) {
  if (entry.framing.dense && !may_be_dense(growth.size)) return {};
  const std::uint32_t stripe = member.layout.stripe_of(entry.index);
  const std::uint64_t pages = pages_for(growth.size);
  std::optional<SpareExtent> others;
  std::optional<Address> address;
  Plan plan = make_plan(member, catalogue, {}, only_stripe(stripe), [&](Plan& attempt) {
    Change& change = attempt.change;
    address.reset();
    others.reset();
    const auto now =
        decode_entry(member.layout, entry.index, change.line(state_line(member.layout, entry.index)),
                     change.line(name_line(member.layout, entry.index)));
    if (!now || now->generation != entry.generation || now->extent != entry.extent) return;
    ExtentAllocator allocator(change, stripe);
    if (growth.may_stay && allocator.has_room_after(entry, pages)) return;
    if (QuotaLeft(change).refusal_of("grow", growth.size, entry.extent.size)) return;
    others = spare_of(change);
    if (!others) address = allocator.take_spare(pages);
  });
  if (!address) return others;
  mine = {{*address, pages * Layout::kPageBytes},
          member.seat,
          member.life,
          member.platform.random() & low_bits(SpareExtent::kTicketBits)};
  while_changing(member.fabric, member.layout, plan.root, [&] {
    write_spare(plan.change, *mine);
    plan.change.write();
  });
  return {};
}

// Nobody else ends or moves a live call's spare extent, so what it reads of that without the lock stays true.
void give_spare_back(LockTable& locks, const SpareExtent& mine, Duration patience) {
  Member& member = locks.member();
  std::optional<SeenThrough> seen_through(std::in_place, member.platform, member.fabric,
                                          member.platform.now() + patience);
  const Result<std::optional<SpareExtent>> found =
      attempt([&] { return decode_spare(member.layout, read_line(member.fabric, kSpareLine)); });
  if (found.is(Errc::corrupt) || !is_current(mine, *found)) return;  // A torn line is another's.
  const Extent extent = found.value().value().extent;
  erase(member.pool, member.fabric, first_pages(extent, extent.size));  // [spare-is-erased]
  member.fabric.complete();
  seen_through.reset();
  with_catalogue(locks, member.platform.now() + patience, [&](Hold& catalogue) {
    const auto stripe = static_cast<std::uint32_t>(extent.address / member.layout.stripe_bytes());
    bool is_mine = false;
    Plan plan = make_plan(member, catalogue, {}, only_stripe(stripe), [&](Plan& attempt) {
      is_mine = is_current(mine, spare_of(attempt.change));
      if (is_mine) ExtentAllocator(attempt.change, stripe).free_spare(extent);
    });
    if (!is_mine) return;
    clear_spare(plan.change);
    while_changing(member.fabric, member.layout, plan.root, [&] { plan.change.write(); });
  });
}

void finish_growth(Pool& pool, Change& change, DomainIndex index) {
  const Layout& layout = change.layout();
  const Line first = change.line(state_line(layout, index));
  const Line second = change.line(name_line(layout, index));
  const EntryState state = decode_state(layout, index, first);
  const DomainEntry entry = decode_entry(layout, index, first, second).value();
  if (state.moved) persist_table(pool, change.fabric(), layout, index);
  if (state.erasing) {
    const auto other = decode_name(layout, index, state.generation,
                                   state.moved ? second : with_staged_extent(first, second));
    if (other && other->extent.address != entry.extent.address) {
      change.fabric().complete();  // Readers must be able to tell that it has moved, before its bytes go.
      erase(pool, change.fabric(), first_pages(other->extent, other->extent.size));
      change.fabric().fence();
    }
    write_state(change, entry, state.moved, /*erasing=*/false);
  }
  if (state.moved) {
    change.post_ahead(name_line(layout, index), encode_name(layout, entry));
    change.fabric().fence();
    write_state(change, entry, /*moved=*/false, /*erasing=*/false);
  }
  if (!stages_size_of(entry, first)) stage(change, entry);
}

}  // namespace fablock::detail
