/* One source of one column, which each of several peers opens once, sends a few rows through, and may abandon.
 *
 * The column's lock and a steward's pass are taken to be correct (office.pml), so a commit is one step. Whoever
 * commits a row checks only its opening. The row's own peer knows of every refusal, and checks the previous offset.
 * An opening finds its offset with no lock, beside truncations that may be cut short.
 *
 *   U1  No row lands from an opening that has been shut out.
 *   U2  An opening that is still the current one is given the last offset that was committed.
 *   U4  Offsets land with no hole, and none twice.
 *
 *   PEERS  openings
 *   ROWS   how many each sends, and how many the column takes in all
 */
#define STEWARD_CHECKING_THE_OPENING 1
#define VISITOR_CHECKING_THE_OPENING 2
#define FORGETTING_AT_LENDING 3
#define BOUNCING_THOSE_BEHIND 4
#define CLOSING_AT_A_REFUSAL 5
#define OFFSET_BEFORE_HEAD 6
#define RECORD_AFTER_ROWS 7
#define SHUTTING_OUT_FIRST 8
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(step) (WITHOUT != step)

byte stamp[ROWS], head, tail;  /* A row's offset, or 0 once it has been erased. */
byte opening, recorded;        /* The source's slot. */
byte stewards_opening;         /* 0 until it has been read. */
byte committed;                /* Only the checks read it. */

inline lend() { if :: KEEP(FORGETTING_AT_LENDING) -> stewards_opening = 0 :: else fi }

inline commit(offset) {
  assert(opening == me);            /* U1 */
  assert(offset == committed + 1);  /* U4 */
  committed++; stamp[tail] = offset; tail++
}

active [PEERS] proctype Peer() {
  byte me = _pid + 1, at;
  /* Offsets: what it knows to be committed, has had judged, has sent, and will stop at. */
  byte known, judged, sent, last;
  byte landed;   /* The last that the steward has committed, which the verdicts will tell. */
  bit follows;   /* The steward committed this peer's last run. */

  atomic { lend(); at = tail; known = recorded; if :: KEEP(SHUTTING_OUT_FIRST) -> opening = me :: else fi }
  do
  :: atomic { at > 0 -> at--; known = (stamp[at] > known -> stamp[at] : known) }
  :: else -> break
  od;
  atomic {
    if :: KEEP(RECORD_AFTER_ROWS) && recorded > known -> known = recorded :: else fi;
    if :: KEEP(SHUTTING_OUT_FIRST) :: else -> lend(); opening = me fi;
    assert(opening != me || known == committed);  /* U2 */
    judged = known; sent = known; landed = known; last = known + ROWS
  }
end:
  do
  :: atomic { sent < last -> follows = follows || sent == known; sent++ }  /* With none undecided, it is fresh. */
  :: atomic {
       judged < sent -> judged++;
       if :: stewards_opening == 0 -> stewards_opening = opening :: else fi;
       if
       :: (follows || !KEEP(BOUNCING_THOSE_BEHIND)) && tail < ROWS &&
          (stewards_opening == me || !KEEP(STEWARD_CHECKING_THE_OPENING)) -> commit(judged); landed = judged
       :: follows = 0
       fi
     }
  :: atomic { judged == sent && sent > known -> known = landed; judged = known; sent = known }
  :: atomic {  /* It takes the lock itself. */
       sent == known && sent < last -> lend();
       if
       :: tail < ROWS && (opening == me || !KEEP(VISITOR_CHECKING_THE_OPENING)) -> commit(known + 1)
       :: true -> if :: KEEP(CLOSING_AT_A_REFUSAL) -> break :: else fi
       fi;
       known++; judged = known; sent = known; landed = known
     }
  od
}

active proctype Truncator() {
end:
  do
  :: atomic {
       head < tail;
       if :: KEEP(OFFSET_BEFORE_HEAD) -> recorded = stamp[head] :: else fi
     }
     head++;
     stamp[head - 1] = 0
  od
}
