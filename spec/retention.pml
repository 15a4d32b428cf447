/* Dropping rows by their age: src/retention. It checks that no row goes before it is as old as the limit that
 * is in force then, whatever the dates do.
 *
 * Two peers on different hosts take turns as the timekeeper. Each may stall between any two steps, and may be
 * revoked. The locks are taken as correct, so what is done under one is a single step.
 *
 *   TICKS      of real time
 *   ROWS       that are committed
 *   ROUNDS     of each peer
 *   WITHOUT    a step to leave out
 */
#define READING_THE_TAIL_FIRST 1
#define TAKING_THE_SLOWER_CLOCK 2
#define AWAITING_THE_REVOCATION 3
#define NAMING_THE_LIMIT 4
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(step) (WITHOUT != step)

#define me _pid
#define NOBODY 2
#define UNMARKED 100

byte now, date;
bool jumped;
byte limit = 2;
byte head, tail;
byte committed_at[ROWS];

byte clock, keeper = NOBODY;
byte marked_at[ROWS + 1] = UNMARKED;  /* By position. */
byte expired, expired_under;          /* The word for the steward. */
bool revoked[2];

inline advance() {
  if
  :: date < set_at_date
  :: date >= set_at_date && (date - set_at_date <= now - set_at || !KEEP(TAKING_THE_SLOWER_CLOCK)) ->
     time = time + date - set_at_date
  :: else -> time = time + now - set_at
  fi;
  set_at = now; set_at_date = date
}

active [2] proctype Peer() {
  byte time, set_at, set_at_date, seen, known_limit, round, position;
end_standby:
  atomic {
    (keeper == NOBODY || revoked[keeper] || !KEEP(AWAITING_THE_REVOCATION)) ->
    keeper = me; time = clock; set_at = now; set_at_date = date
  }
  do
  :: round == ROUNDS -> break
  :: round < ROUNDS ->
     atomic {
       round++; known_limit = limit;
       if :: KEEP(READING_THE_TAIL_FIRST) -> seen = tail :: else -> advance() fi
     }
     atomic { if :: KEEP(READING_THE_TAIL_FIRST) -> advance() :: else -> seen = tail fi }
end_marking:
     atomic {
       !revoked[me] -> clock = time;
       if :: marked_at[seen] == UNMARKED -> marked_at[seen] = time :: else fi
     }
end_expiring:
     atomic {
       !revoked[me] ->
       for (position : 1 .. ROWS) {
         if
         :: marked_at[position] + known_limit <= time -> expired = position; expired_under = known_limit
         :: else
         fi
       }
       seen = 0; known_limit = 0
     }
  od
}

/* Time, the writers, the user, and whoever holds the column. */
active proctype World() {
end:
  do
  :: atomic { now < TICKS -> now++; date++ }
  :: atomic { !jumped -> jumped = true; if :: date = date + 3 :: date = 0 fi }
  :: atomic { tail < ROWS -> committed_at[tail] = now; tail++ }
  :: atomic { limit == 2 -> limit = 3 }
  :: atomic { keeper != NOBODY && !revoked[0] && !revoked[1] -> revoked[keeper] = true }
  :: atomic {
       expired > head && (expired_under == limit || !KEEP(NAMING_THE_LIMIT)) ->
       head = expired;
       assert(now - committed_at[head - 1] >= limit)
     }
  od
}
