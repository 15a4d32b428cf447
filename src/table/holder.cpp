#include "table/holder.hpp"

#include "fabric/access.hpp"
#include "lock/census.hpp"
#include "membership/seats.hpp"

namespace fablock::detail {
namespace {

// A host's name comes from the region, and goes to logs and terminals.
std::string printable(std::string name) {
  std::ranges::replace_if(
      name, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return name;
}

std::string name_readers(Member& member, Census census) {
  std::erase_if(census.readers,
                [&](const SeatedSlot& at) { return member.roster.known_revoked(at.seat, at.slot.life); });
  if (census.readers.empty()) return {};
  const auto& [seat, slot] = census.readers.front();
  const std::size_t others = census.readers.size() - 1;
  return text("shared by ", name_process(member, seat, slot.life), ", in seat ", seat,
              others == 0 ? "" : text(", and ", others, " more"));
}

}  // namespace

std::string name_process(Member& member, Seat seat, Life life) {
  if (seat == member.seat && life == member.life) return "this process";
  const std::optional<Occupant> occupant = read_occupants(member.fabric, member.layout, {&seat, 1}).front();
  if (!occupant || occupant->life != life) return "a peer that has gone";
  return text("pid ", occupant->process.number, " on ", printable(occupant->host));
}

std::string name_holder(Member& member, DomainIndex index) {
  const ScopedDeadline bounded(member.fabric, member.platform.now());
  const Roster& roster = member.roster;
  const Census census =
      take_census(member.fabric, member.layout, {&index, 1}, roster.present_seats(), [&](Seat seat) {
        return roster.state(seat).swept;
      }).front();
  if (census.record.delegated()) return text("the steward of its stripe, epoch ", census.record.epoch);
  const bool is_held =
      std::ranges::any_of(census.holders, [](const SeatedSlot& at) { return !at.slot.awaits_readers; });
  if (std::string readers = name_readers(member, census); !is_held && !readers.empty()) return readers;
  if (census.holders.empty()) return {};
  // A slot that only reports the death of its seat's last life stands for that life.
  std::vector<SeatedLife> lives;
  for (const auto& [seat, slot] : census.holders)
    lives.push_back({seat, slot.may_hold(seat, census.record) ? slot.life : last_ended(slot.life - 1)});
  const auto revoked = [&](const SeatedLife& one) { return roster.known_revoked(one.seat, one.life); };
  const SeatedLife holder = std::ranges::min(lives, {}, revoked);
  return text(name_process(member, holder.seat, holder.life), ", in seat ", holder.seat, ", epoch ",
              census.record.holder_epoch(), revoked(holder) ? ", revoked and not yet reclaimed" : "");
}

}  // namespace fablock::detail
