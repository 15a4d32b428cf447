// Who sits in each seat, and how its last life ended.
#pragma once

#include "fabric/job_line.hpp"
#include "inspect/region.hpp"
#include "membership/seats.hpp"

namespace fablock::inspect {

// A life, with its host and process for as long as its seat remembers them.
struct Who {
  Seat seat = 0;
  Life life = 0;
  std::optional<Occupant> occupant{};
};

struct SeatView {
  Seat seat = 0;
  SeatState state{};
  Beat beat{};
  std::optional<Occupant> occupant{};  // The latest, who may have gone.
  Revocation revocation{};             // The latest that is complete.
  ProgramVersion version = 0;

  bool is_live(Life life) const { return life > state.revoked; }
  Who who(Life life) const {
    return {seat, life, occupant && occupant->life == life ? occupant : std::nullopt};
  }
};

// One for each seat. `revocation` is read last, so it covers every life before those that the rest shows.
std::vector<SeatView> view_seats(const Region& region);

// Empty unless the seat's life is a `fablock run`.
JobNews read_job_news(const Region& region, const SeatView& seat);
// Empty unless its revocation waits for proof that its job has ended.
std::string doubt_about_job(const Who& who, const JobNews& news);

// One word, such as "silent", and a phrase that explains it.
std::string_view name(Cause cause);
std::string_view explain(Cause cause);

}  // namespace fablock::inspect
