// Taking a seat.
#pragma once

#include "membership/member.hpp"
#include "membership/seats.hpp"

namespace fablock::detail {

struct Applicant {
  Platform& platform;
  Pool& pool;
  const Layout& layout;
  Occupant who;                       // But for the life.
  std::chrono::milliseconds lease{};  // None means the region's.
  std::uint32_t peers_seen = 0;
  bool migrator = false;
  bool is_tool = false;  // It may also take a seat that is kept for the tools.
};

// Wins the next life of some seat, trying `first` first, and rings for it. It waits for no other peer. Fails
// with Errc::no_seat when all seats have live peers or `keep_trying` says no.
std::unique_ptr<Member> take_seat(Applicant applicant, Seat first, const std::function<bool()>& keep_trying);

// The contest for one life, as which `fabric` is attached. The winner has made its first beat, and a loser
// gets null. `last` is the revocation that freed the seat.
std::unique_ptr<Member> contend(const Applicant& applicant, std::unique_ptr<Fabric> fabric, Seat seat,
                                Life life, const std::function<bool(const Door&)>& is_open,
                                const Revocation& last = {});

[[noreturn]] void fail_formatted();

}  // namespace fablock::detail
