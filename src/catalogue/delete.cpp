#include "catalogue/erase.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"
#include "catalogue/packs.hpp"
#include "catalogue/plan.hpp"
#include "catalogue/redo_space.hpp"

namespace fablock::detail {
namespace {

void plan_deletion(Plan& plan, Deletion& deletion) {
  const DomainEntry& entry = deletion.entry;
  const Result<> unchained = attempt([&] { Chain(plan.change, entry.name).remove(entry.index); });
  deletion.refusal.reset();
  if (unchained.is(Errc::corrupt)) {
    plan.met_damage = true;
    deletion.refusal = unchained.error();
    return;
  }
  unchained.value();
  ExtentAllocator(plan.change, plan.change.layout().stripe_of(entry.index)).give_back(entry);
  plan.root.epoch_floor = std::max(plan.root.epoch_floor, deletion.epoch);
  plan.root.position_floor = std::max(plan.root.position_floor, deletion.tail);
}

void persist(const Member& member, std::span<Deletion* const> deletions) {
  if (deletions.empty()) return;
  std::vector<Extent> erased;
  for (const Deletion* deletion : deletions) {
    if (deletion->used_bytes != 0 || deletion->tail != 0) erased.push_back(deletion->entry.extent);
  }
  const auto [first, last] =
      std::ranges::minmax(deletions, {}, [](const Deletion* one) { return one->entry.index; });
  persist_deletions(member.pool, member.fabric, member.layout, first->entry.index, last->entry.index, erased);
}

// The plan may have changed the entry's link too, which must wait for the state of the domain that it passes
// over.
void write(const Member& member, Change& change, std::span<Deletion* const> deletions) {
  const Layout& layout = member.layout;
  for (const Deletion* deletion : deletions)
    withdraw_pack(change, deletion->entry.index);  // [deletion-withdraws-pack]
  for (Deletion* deletion : deletions) {
    const DomainEntry& entry = deletion->entry;
    deletion->begun = true;
    Line line = change.stored_line(state_line(layout, entry.index));
    put_state(layout, entry.index,
              {.erasing = deletion->used_bytes != 0 || deletion->has_redo || deletion->has_annex,
               .generation = entry.generation},
              line);
    change.post_ahead(state_line(layout, entry.index), line);
  }
  member.fabric.fence();
  for (const Deletion* deletion : deletions) {
    const DomainEntry& entry = deletion->entry;
    erase(member.pool, member.fabric, first_pages(entry.extent, deletion->used_bytes));
    const Extent redo = deletion->has_redo ? redo_area(member.fabric, layout, entry.index) : Extent{};
    erase(member.pool, member.fabric, {redo.address, redo.address + redo.size});
    if (deletion->has_annex) erase_annex(member.pool, member.fabric, layout, entry.index);
    put_state(layout, entry.index, {.generation = entry.generation},
              change.edit_line(state_line(layout, entry.index)));
  }
  member.fabric.fence();
  persist(member, deletions);
  change.write();
}

}  // namespace

void delete_domains(LockTable& locks, Hold& catalogue, std::span<Deletion* const> deletions) {
  Member& member = locks.member();
  std::vector<std::string_view> names;
  std::vector<Address> digests;
  Stripes stripes = 0;
  for (const Deletion* deletion : deletions) {
    names.push_back(deletion->entry.name);
    if (has_packs(member.layout)) digests.push_back(digest_line(member.layout, deletion->entry.index));
    stripes |= only_stripe(member.layout.stripe_of(deletion->entry.index));
  }
  Plan plan = make_plan(member, catalogue, names, stripes, [&](Plan& attempt) {
    attempt.change.request(digests);
    Chain::prefetch(attempt.change, names);
    prefetch_free_lists(member, attempt, deletions.size());
    for (Deletion* deletion : deletions) plan_deletion(attempt, *deletion);
  });
  std::vector<Deletion*> planned;
  std::ranges::copy_if(deletions, std::back_inserter(planned),
                       [](const Deletion* one) { return !one->refusal; });
  while_changing(member.fabric, member.layout, plan.root, [&] { write(member, plan.change, planned); });

  if (plan.root.unsettled.stripes != 0) return;
  // A migrated region may now have room. Damage there is for a check to report, since the domains are gone.
  const Result<> reserved = attempt([&] { reserve_offer_space(member.fabric, member.layout); });
  if (!reserved.is(Errc::corrupt)) reserved.value();
}

}  // namespace fablock::detail
