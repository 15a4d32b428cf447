#include "server/core/access_control.hpp"

#include "wire/restore_number.hpp"

namespace fablock::detail::server {

word::Ended AccessControl::newest(Seat seat) const {
  if (!is_office_seat(seat)) return ended.at(seat);
  return offices.empty() ? word::Ended{} : offices[seat % kOfficeSeatsOfAStripe];
}

void AccessControl::apply(const Command& command) {
  if (const auto* revoke = std::get_if<RevokeCommand>(&command)) {
    const Seat seat = revoke->seat;
    if (!revoke->ended.supersedes(newest(seat))) return;
    if (is_office_seat(seat)) offices.resize(kOfficeSeatsOfAStripe);
    (is_office_seat(seat) ? offices[seat % kOfficeSeatsOfAStripe] : ended[seat]) = revoke->ended;
  } else if (const auto* begin = std::get_if<BeginRestoreCommand>(&command)) {
    restoring |= begin->restore > restore;
    restore = std::max(restore, begin->restore);
  } else if (std::holds_alternative<EndRestoreCommand>(command)) {
    restoring = false;
  }
}

std::optional<Error> AccessControl::objection(const word::Attach& client) const {
  const bool is_outdated = client.region.restore < restore;
  if (is_outdated || (restoring && client.restoring == 0)) {
    if (restoring && word::is_alarm(restore)) {
      return Error(Errc::refused,
                   "its mirrors have old disks: a client has seen later state, so run `fablock restore`");
    }
    return Error(Errc::refused,
                 is_outdated ? "the region has been restored or formatted since: open it again"
                             : "it is being restored or formatted; if that was interrupted, run it again");
  }
  if (client.role == word::Role::peer && client.life <= newest(client.seat).life) {
    return Error(Errc::revoked, text("life ", client.life, " of seat ", client.seat, " is revoked"));
  }
  return std::nullopt;
}

}  // namespace fablock::detail::server
