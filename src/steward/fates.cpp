#include "steward/fates.hpp"

#include "fabric/access.hpp"
#include "lock/office/drain.hpp"
#include "lock/office/sender_lines.hpp"

namespace fablock::detail {
namespace {

void for_each_verdict_piece(Extent ring, const Seal& seal, auto&& visit) {
  if (seal.verdicts != 0)
    for_each_piece(ring, seal.first_verdict * RunVerdict::kBytes, seal.verdicts * RunVerdict::kBytes, visit);
}

void load_fates(Fabric& fabric, Extent ring, const Seal& seal, KeptFates& fates) {
  if (seal.verdicts == 0) return fates.push_back({.parcel = seal.parcel, .kind = KeptFate::all_bounced});
  std::vector<std::byte> stored(seal.verdicts * RunVerdict::kBytes);
  for_each_verdict_piece(ring, seal, [&](Address address, std::size_t offset, std::size_t size) {
    fabric.load(address, std::span(stored).subspan(offset, size));
  });
  std::vector<RunVerdict> verdicts(seal.verdicts);
  if (decode_verdicts(seal, stored, verdicts)) add_fates(fates, seal.parcel, 0, verdicts);
}

[[noreturn]] void fail_as_undecided(const OfficeMap& map, Seat sender) {
  fail(Errc::timeout, "the steward of stripe ", map.stripe(), " may still commit rows that seat ", sender,
       " sent to it; ask again");
}

}  // namespace

MailboxRemains::MailboxRemains(Fabric& fabric, const OfficeMap& map, Seat sender, Life final_through) {
  request_line(fabric, map.opening(sender));
  fabric.invalidate(map.cursor(sender), SenderCursor::kBytes);
  fabric.invalidate(map.seal(sender, 0), map.seal(sender + 1, 0) - map.seal(sender, 0));
  fabric.fence();
  opening = load_life_line(fabric, map, map.opening(sender));
  std::array<std::byte, Seal::kBytes> stored{};
  fabric.load(map.cursor(sender), std::span(stored).first(SenderCursor::kBytes));
  cursor = decode_cursor(map, sender, stored);
  for (ParcelNumber place = 0; place < OfficeMap::kWindow; ++place) {
    fabric.load(map.seal(sender, place), stored);
    if (const std::optional<Seal> seal = decode_seal(map, sender, place, stored)) seals.push_back(*seal);
  }
  fabric.secure(map.cursor(sender));

  const Extent ring = verdict_ring(map, ParcelLimits(map), sender);
  for (const Seal& seal : seals) {
    for_each_verdict_piece(ring, seal, [&](Address address, std::size_t, std::size_t size) {
      fabric.invalidate(address, size);
    });
  }
  fabric.fence();
  for (const Seal& seal : seals) load_fates(fabric, ring, seal, fates);

  // A restore sets the cursor back, but it wipes the opening too.
  if (!cursor || opening.value_or(0) == 0 || *opening > final_through || cursor->life > *opening) return;
  const ParcelNumber next = cursor->life == *opening ? cursor->next : 0;
  fates.push_back({.parcel = {*opening, next}, .kind = KeptFate::never_judged});
}

// The cursor passes a parcel before its seal lands.
bool MailboxRemains::is_decided(const ParcelId& parcel) const {
  if (opening && *opening != parcel.life) return true;
  if (!cursor || !cursor->has_passed(parcel.life, parcel.number)) return false;
  return cursor->sealed || std::ranges::any_of(seals, [&](const Seal& seal) {
           return seal.parcel.life == parcel.life && !comes_before(seal.parcel.number, parcel.number) &&
                  (seal.parcel.number - parcel.number) % OfficeMap::kWindow == 0;
         });
}

KeptFates MailboxRemains::unseen() const {
  KeptFates wanted = fates;
  std::erase_if(wanted, [&](const KeptFate& fate) {
    const auto was_cut_after_it = [&](const Seal& seal) {
      return seal.parcel.life == fate.parcel.life &&
             comes_before(fate.parcel.number, seal.parcel.number - seal.undecided);
    };
    return (opening && fate.parcel.life != *opening) || std::ranges::any_of(seals, was_cut_after_it);
  });
  return wanted;
}

ParcelFates::ParcelFates(Fabric& fabric, const OfficeMap& map, Seat sender, Life final_through)
    : remains_(fabric, map, sender, final_through) {
  std::ranges::copy(read_kept_log(fabric, map, sender).fates, std::back_inserter(remains_.fates));
}

RunVerdict ParcelFates::verdict(const ParcelId& parcel, std::uint32_t run) const {
  for (const KeptFate& fate : remains_.fates) {
    if (const std::optional<RunVerdict> found = fate.verdict(parcel, run)) return *found;
  }
  return {RunVerdict::in_doubt};
}

bool are_parcels_final(LockTable& locks, const OfficeMap& map, SeatedLife sender) {
  Member& member = locks.member();
  if (member.roster.known_swept(sender.seat, sender.life)) return true;
  return member.ask_revoked(sender.seat, sender.life) &&
         locks.office_drain().is_final_in(map, {sender.seat, 0, sender.life});
}

void pause_for_office(const Member& member, const OfficeMap& map, Seat sender) {
  member.require_alive();
  const Time deadline = member.fabric.deadline();
  if (member.platform.expired(deadline)) fail_as_undecided(map, sender);
  member.platform.sleep_until(std::min(deadline, member.platform.now() + OfficeDrain::kInterval));
}

void await_final(LockTable& locks, const OfficeMap& map, SeatedLife sender) {
  while (!are_parcels_final(locks, map, sender)) pause_for_office(locks.member(), map, sender.seat);
}

ParcelFates final_verdicts(LockTable& locks, const OfficeMap& map, SeatedLife sender) {
  await_final(locks, map, sender);
  return {locks.member().fabric, map, sender.seat, sender.life};
}

ParcelFates observe_final_verdicts(Platform& platform, Pool& pool, const OfficeMap& map, SeatedLife sender) {
  const std::unique_ptr<Fabric> observer = pool.observe();
  OfficeSpaces spaces(map.layout());
  if (pool.revoked_through(sender.seat) < sender.life ||
      !OfficeDrain(platform, pool, *observer, spaces).is_final_in(map, {sender.seat, 0, sender.life}))
    fail_as_undecided(map, sender.seat);
  return {*observer, map, sender.seat, sender.life};
}

}  // namespace fablock::detail
