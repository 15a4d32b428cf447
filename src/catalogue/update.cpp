// Creating and deleting domains.
#include "catalogue/blank_count.hpp"
#include "catalogue/extent_allocator.hpp"
#include "catalogue/lines.hpp"
#include "catalogue/offer_space.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// Damage can turn a record back by one write if its writer has just died, and a domain must not depend on
// that one.
constexpr int kWritesToOutlastDamage = 2;

// For an index with no domain. It is far from the next ones' stamps, or a restore could take an old stripe's
// leftovers for theirs.
std::uint32_t vacant_stamp(const DomainEntry& entry) { return entry.stamp() ^ 1U << (Cargo::kStampBits - 1); }

Hold acquire(LockTable& locks, DomainIndex index, Time deadline) {
  const ScopedDeadline bounded(locks.member().fabric, deadline);
  std::optional<Hold> hold = locks.acquire(locks.open(index), deadline);
  if (!hold) fail(Errc::timeout, "the deadline passed while waiting for the catalogue");
  return std::move(*hold);
}

void finish_last_change(Member& member) {
  Change last(member.fabric, member.layout);
  if (!last.adopt_log()) return member.platform.mark("catalogue.nothing_to_redo", kCatalogueIndex);
  member.platform.mark("catalogue.redo", kCatalogueIndex);
  last.apply();
}

EntryState state_of(Change& change, DomainIndex index) {
  return decode_state(change.layout(), index, change.line(state_line(change.layout(), index)));
}

Bucket bucket_at(Change& change, const BucketPlace& place) {
  return decode_bucket(change.layout(), place, change.line(place.line));
}

void restart_chain(Change& change, const BucketPlace& place, DomainIndex first) {
  Line line = change.line(place.line);
  line[place.word] = to_word(Bucket{first, bucket_at(change, place).changes + 1});
  change.put_line(place.line, line);
}

void unchain(Change& change, const DomainEntry& entry, DomainIndex successor) {
  const BucketPlace place = bucket_of(change.layout(), entry.name);
  const DomainIndex first = bucket_at(change, place).first;
  restart_chain(change, place, first == entry.index ? successor : first);
  DomainIndex index = first;
  for (std::uint32_t steps = 0; index != entry.index; ++steps) {
    if (index == 0 || steps > change.layout().geometry().domains) {
      fail(Errc::corrupt, "'", entry.name, "' is missing from its chain in the catalogue");
    }
    EntryState state = state_of(change, index);
    const Address line = state_line(change.layout(), index);
    index = std::exchange(state.next, successor);
    if (index == entry.index) change.put_line(line, {to_word(state)});
  }
}

// Gives `entry` an index and an extent, from the first stripe that has both.
void place(Change& change, DomainEntry& entry, std::uint64_t turn) {
  const Geometry& geometry = change.layout().geometry();
  const std::uint64_t pages = pages_for(entry.extent.size);
  bool has_index = false;
  for (std::uint32_t tried = 0; tried < geometry.stripes; ++tried) {
    ExtentAllocator allocator(change, (turn + tried) % geometry.stripes);
    change.prefetch(allocator.lines());
    entry.index = allocator.next_index();
    if (entry.index == 0) continue;
    has_index = true;
    if (const ExtentAllocator::Node host = allocator.find_gap(pages)) {
      entry.extent.address = allocator.take(host, pages);
      return;
    }
  }
  if (!has_index) {
    fail(Errc::table_full, "cannot create '", entry.name, "': the table has all its ", geometry.domains,
         " domains");
  }
  fail(Errc::pool_full, "cannot create '", entry.name, "': the pool has no free extent of ",
       entry.extent.size, " bytes");
}

// Makes garbage into locks and entries. Nobody looks at them until the catalogue's cargo covers them.
void open_indices(LockTable& locks, Hold& catalogue, const DomainEntry& entry, Epoch floor) {
  const Member& member = locks.member();
  for (DomainIndex index = catalogue.grant().cargo.value + 1; index <= entry.index; ++index) {
    const std::uint32_t stamp = index == entry.index ? entry.stamp() : vacant_stamp(entry);
    locks.protocol().post_new_domain(member.fabric, member.layout, index,
                                     {.epoch = floor, .cargo = {.stamp = stamp}});
    post_word(member.fabric, state_line(member.layout, index), to_word(EntryState{}));
  }
  member.fabric.fence();
  for (int write = 0; write < kWritesToOutlastDamage; ++write) {
    catalogue.commit({.value = entry.index, .stamp = catalogue.grant().cargo.stamp});
  }
}

// Stale handles may still be using this lock, so its record changes only through a grant.
void renew_index(LockTable& locks, const DomainEntry& entry, Epoch floor, Time deadline) {
  locks.member().platform.mark("catalogue.index_reused", entry.index);
  for (int write = 0; write < kWritesToOutlastDamage; ++write) {
    Hold hold = acquire(locks, entry.index, deadline);
    hold.release({.epoch = std::max(hold.grant().epoch, floor), .cargo = {.stamp = entry.stamp()}});
  }
}

DomainEntry add_domain(LockTable& locks, Hold& catalogue, DomainEntry entry, Time deadline) {
  Fabric& fabric = locks.member().fabric;
  const Layout& layout = locks.member().layout;
  const BucketPlace bucket = bucket_of(layout, entry.name);
  Change change(fabric, layout);
  change.prefetch(std::array{kRootLine, bucket.line});
  auto root = change.get<Root>(kRootLine);
  place(change, entry, ++root.creations);
  change.put(kRootLine, root);
  const DomainIndex successor = bucket_at(change, bucket).first;
  restart_chain(change, bucket, entry.index);

  if (entry.index > catalogue.grant().cargo.value) {
    entry.generation = 1;
    open_indices(locks, catalogue, entry, root.epoch_floor);
  } else {
    entry.generation = state_of(change, entry.index).generation + 1;
    if (entry.generation > low_bits(kGenerationBits)) {
      fail(Errc::exhausted, "catalogue entry ", entry.index, " has been reused too many times");
    }
    renew_index(locks, entry, root.epoch_floor, deadline);
  }
  post_line(fabric, layout.domain(entry.index).column(0), {});
  post_all_blank(fabric, layout, entry);
  post_line(fabric, name_line(layout, entry.index), encode_name(layout, entry));
  change.commit(state_line(layout, entry.index), to_word(EntryState{true, successor, entry.generation}));
  return entry;
}

// Everything but the pivot. Returns the pivot's word.
std::uint64_t plan_deletion(Change& change, const DomainEntry& entry, Epoch epoch) {
  EntryState state = state_of(change, entry.index);
  change.edit<Root>(kRootLine, [&](Root& root) { root.epoch_floor = std::max(root.epoch_floor, epoch); });
  unchain(change, entry, state.next);
  ExtentAllocator(change, change.layout().stripe_of(entry.index)).give_back(entry);
  state.live = false;
  return to_word(state);
}

}  // namespace

void format_catalogue(Fabric& fabric, const Layout& layout) {
  post_no_offer_space(fabric, layout);
  fabric.fence();
  reserve_offer_space(fabric, layout);
}

void with_catalogue(LockTable& locks, Time deadline, const std::function<void(Hold&)>& body) {
  Hold hold = acquire(locks, kCatalogueIndex, deadline);
  if (hold.grant().dirty) finish_last_change(locks.member());
  const Result<> done = attempt([&] { body(hold); });
  const bool refused = done.is(Errc::table_full) || done.is(Errc::pool_full);
  hold.release({.epoch = hold.grant().epoch, .dirty = !done && !refused, .cargo = hold.grant().cargo});
  done.value();
}

DomainEntry create_domain(LockTable& locks, std::string_view name, std::uint64_t size, Time deadline) {
  const Member& member = locks.member();
  std::optional<DomainEntry> entry;
  {
    const ScopedDeadline bounded(member.fabric, deadline);
    entry = find_domain(member.fabric, member.layout, name);
  }
  if (entry) return *entry;
  with_catalogue(locks, deadline, [&](Hold& catalogue) {
    entry = find_domain(member.fabric, member.layout, name);
    if (entry) return;
    const Extent wanted{.size = size != 0 ? size : default_domain_bytes(member.fabric, member.layout)};
    entry = add_domain(locks, catalogue, {.name = std::string(name), .extent = wanted}, deadline);
  });
  return *entry;
}

void delete_domain(LockTable& locks, const DomainEntry& entry, Hold hold, Time deadline) {
  const Member& member = locks.member();
  Grant outcome = hold.grant();
  const Result<> done = attempt([&] {
    with_catalogue(locks, deadline, [&](Hold&) {
      Change change(member.fabric, member.layout);
      const std::uint64_t pivot_word = plan_deletion(change, entry, outcome.epoch);
      outcome.dirty = true;  // While the deletion is in doubt, this makes every handle ask the catalogue.
      change.commit(state_line(member.layout, entry.index), pivot_word);
    });
    outcome.dirty = false;
    outcome.cargo = {.stamp = vacant_stamp(entry)};
  });
  hold.release_by(outcome, done ? kNever : deadline);
  done.value();
}

}  // namespace fablock::detail
