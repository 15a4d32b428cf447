#include "membership/office_seat.hpp"

#include "membership/join.hpp"
#include "membership/splitter.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::microseconds kRevokeAgainAfter{200};

CheckedWord door_word(const SeatLines& lines, std::uint64_t salt) { return {lines.door(), 0, 32, salt}; }

}  // namespace

OfficeSeat::State OfficeSeat::look(Fabric& fabric) const {
  const Life life = life_after(pool_.revoked_through(seat_));
  return {life, read_door(fabric) == life};
}

std::optional<OfficeLife> OfficeSeat::try_win(Time deadline) try {
  for (;;) {
    // Whoever has just ended the last life is first at the door, and needs no look before its claim.
    bool is_first = just_ended_ != 0;
    const Life life = life_after(is_first ? std::exchange(just_ended_, 0) : pool_.revoked_through(seat_));
    std::unique_ptr<Fabric> owned = pool_.attach(seat_, life);
    if (!owned) return std::nullopt;
    Fabric& fabric = *owned;
    std::optional<Life> door;
    const auto finds_door_open = [&] {
      return std::exchange(is_first, false) || ((door = read_door(fabric)) && door != life);
    };
    const ScopedDeadline bounded(fabric, deadline);
    if (wins_splitter(platform_, fabric, lines_.claim(), finds_door_open, [&] { post_door(fabric, life); }))
      return OfficeLife{seat_, life, std::move(owned)};
    if (door) return std::nullopt;
    post_door(fabric, life);
    fabric.complete();
    if (!end(life, Cause::left, deadline)) return std::nullopt;
  }
} catch (const Error& error) {
  if (error.code() != Errc::revoked) throw;
  return std::nullopt;
}

bool OfficeSeat::end(Life life, Cause cause, Time deadline) {
  for (;; platform_.sleep_until(platform_.now() + kRevokeAgainAfter)) {
    pool_.post_revocation(seat_, {life, kNoSeat, cause});
    if (const Life revoked = pool_.revoked_through(seat_); revoked >= life)
      return just_ended_ = revoked, true;
    if (platform_.expired(deadline)) return false;
  }
}

Life OfficeSeat::life_after(Life revoked) const {
  if (revoked == kRetiredLife) fail_formatted();
  const std::optional<Life> life = next_life(revoked);
  if (!life)
    fail(Errc::no_seat, "an office of stripe ", stripe_of_office_seat(seat_), " has used up its lives");
  return *life;
}

std::optional<Life> OfficeSeat::read_door(Fabric& fabric) const {
  return door_word(lines_, salt_).get(read_line(fabric, lines_.door()));
}

void OfficeSeat::post_door(Fabric& fabric, Life life) const {
  post_word(fabric, lines_.door(), door_word(lines_, salt_).encode(life));
}

}  // namespace fablock::detail
