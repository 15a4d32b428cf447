// The lives of an office's own seat, which are its stewards'. Such a life is on no roster and gets no sweep.
#pragma once

#include "membership/lives.hpp"
#include "region/layout.hpp"

namespace fablock::detail {

struct OfficeLife {
  Seat seat = 0;
  Life life = 0;
  std::unique_ptr<Fabric> fabric;  // It must touch no other stripe than the office's.
};

// A small value. Only for a stripe of which Pool::has_office_seats() is true, and it needs no other stripe.
//
// The lines need no initial value. A door that is blank or damaged may hide a winner, so its life is ended
// before anybody contends. That is the fate of a seat's first life too.
class OfficeSeat {
 public:
  // The first life that is not revoked. If it is taken, it may still have no winner, or one that has died.
  struct State {
    Life life = 0;
    bool taken = false;

    bool operator==(const State&) const = default;
  };

  OfficeSeat(Platform& platform, Pool& pool, std::uint64_t salt, Seat seat, SeatLines lines)
      : platform_(platform), pool_(pool), salt_(salt), seat_(seat), lines_(lines) {}

  Seat seat() const { return seat_; }
  // Any Fabric will do.
  State look(Fabric& fabric) const;
  // Empty if the life is taken, or the contest is lost. It waits for no other process. Past the deadline it
  // may fail with Errc::timeout.
  std::optional<OfficeLife> try_win(Time deadline);
  // Revokes the life, and says whether that was complete by the deadline.
  bool end(Life life, Cause cause, Time deadline);

 private:
  Life life_after(Life revoked) const;
  std::optional<Life> read_door(Fabric& fabric) const;
  void post_door(Fabric& fabric, Life life) const;

  Platform& platform_;
  Pool& pool_;
  std::uint64_t salt_;
  Seat seat_;
  SeatLines lines_;
  Life just_ended_ = 0;  // What end() last read, for the next try. If it is stale, that try is refused.
};

}  // namespace fablock::detail
