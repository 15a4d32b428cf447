/* Seats that are opened while the region runs, as in src/region/quotas.hpp. Each bank here has one seat. The domain lies
 * on a stripe other than the first, and a joiner goes by the first. An office reads the slots as the repairer does.
 *
 * It checks G1: a repairer reads the slot of every peer that can enter, or that peer sees the repair.
 *
 *   PEERS    the seats, of which only the first is open at the start
 *   WITHOUT  a step to leave out
 */
#define NOTHING 0
#define OTHER_STRIPES_FIRST 1
#define JOINING_ONLY_AN_OPEN_SEAT 2
#define BANKS_AFTER_SIGNS 3   /* Without it, the repairer goes by what it had read earlier. */
#define WRITING_NO_LATER_BANK 4  /* Without it, a resize writes all of a stripe's words. */
#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define KEEP(step) (WITHOUT != step)
#define NOBODY 255

byte open_on_first = 1, open_here = 1;
bit claiming[PEERS], door_open = 1, repaired;
byte claim = NOBODY, inside;

#define raise(open, seats) open = (KEEP(WRITING_NO_LATER_BANK) && open > seats -> open : seats)

/* They are not kept apart, since the writes of one that has lost the catalogue's lock may land late. */
active [2] proctype resize() {
  byte seats;
  select(seats : 2 .. PEERS);
  if
  :: KEEP(OTHER_STRIPES_FIRST) -> raise(open_here, seats); raise(open_on_first, seats)
  :: else -> raise(open_on_first, seats); raise(open_here, seats)
  fi
}

active [PEERS] proctype newcomer() {
  byte seat = _pid - 2;
end:
  seat < open_on_first || !KEEP(JOINING_ONLY_AN_OPEN_SEAT);
  claim = seat;
  if :: door_open :: else -> goto lost fi;
  claiming[seat] = 1;
  door_open = 0;
  atomic { if :: claim == seat -> assert(!repaired); inside++ :: else fi }
lost:
  skip
}

active proctype repairer() {
  byte known = 1, read, seat;
again:
  read = known;
  if :: !KEEP(BANKS_AFTER_SIGNS) -> known = open_here :: else fi;
  door_open = 0;
  claim = NOBODY;
  for (seat : 0 .. read - 1) {
    if :: claiming[seat] -> goto gave_up :: else fi
  }
  if :: KEEP(BANKS_AFTER_SIGNS) -> known = open_here :: else fi;
  if :: known > read -> goto again :: else fi;
  atomic { assert(inside == 0); repaired = 1 }
gave_up:
  skip
}
