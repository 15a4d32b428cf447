/* Who is next for a column that lockers and the office both want: HandoverLock::share_turns(), and the office's
 * choice of a borrower. Calls are unbounded, and nobody dies or gives up. office.pml with LOANS has the same steps on
 * the real lock, for a few calls.
 *
 *   L2  At most PEERS grants pass a waiter, counting the office's turns (promise 5).
 *   L3  At most PEERS grants pass an office that has waited since it lent the column. One that queues later is
 *       passed by at most 2 * PEERS, and by at most PEERS while one peer does not lock.
 *
 *   PEERS     seats
 *   APPENDER  a seat that never locks, as one that waits in append() does not
 *   MEMORY    a release reads the office's slot only as a round begins, or if the record says that the office waits
 *   WITHOUT   a step to leave out
 */
#define NOTHING 0
#define SPARE_TURNS_ONLY 1
#define OWING_A_LAP 2
#define OWN_TURN 3
#define ONE_SEAT_AT_A_TIME 4
#define BORROWER_FROM_THE_CURSOR 5
#define OTHERS_STAYING_OUT 6
#define KNOCKING_FOR_THE_OFFICE 7
#define KEEPING_THE_BORROWERS_PLACE 8
#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define KEEP(step) (WITHOUT != step)
#define NOBODY 255
#ifndef APPENDER
#define APPENDER NOBODY
#endif
#define OFFICE PEERS
#define me _pid

byte owner = NOBODY, borrower = NOBODY, cursor;  /* The record. */
bit owed, bell;
bit waiting[PEERS + 1];
byte place;  /* With `patient`, the rest of the office's slot. */
bit patient;

byte passed[PEERS + 1];  /* 0 unless it has announced itself; then 1 + the grants since. */
byte bound;              /* For the office. */
hidden byte i;

inline grant(to) {
  owner = to; passed[to] = 0; borrower = NOBODY;
  for (i : 0 .. PEERS) { passed[i] = (passed[i] > 0 -> passed[i] + 1 : 0) }
  for (i : 0 .. PEERS - 1) { assert(passed[i] <= PEERS + 1) }  /* L2 */
  assert(passed[OFFICE] <= bound + 1)                          /* L3 */
}
#define RING(who) bell = 1; passed[who] = (owner == who -> 0 : 1)
#define TURN_FROM(seat) (seat + (seat == me))
#define MIN(a, b) (a < b -> a : b)

active [PEERS] proctype peer() {
  byte next, end, heir = NOBODY;
  bit rests, heeds;
idle:
  me != APPENDER;
  waiting[me] = 1;
  atomic { RING(me) }
  if
  :: owner == me
  :: atomic { owner == NOBODY && (borrower == NOBODY || borrower == me || !KEEP(OTHERS_STAYING_OUT)) -> grant(me) }
  fi;

  atomic {  /* choose_heir() */
    rests = cursor == 0 || TURN_FROM(cursor) >= PEERS;
    next = (rests -> 0 : cursor);
    if :: rests && !bell -> goto release :: else fi
  }
  bell = bell && !rests;
#ifdef MEMORY
  heeds = waiting[OFFICE] && (rests || owed);
#else
  heeds = waiting[OFFICE];
#endif
  atomic {
    select (end : TURN_FROM(next) + 1 .. PEERS);  /* The slots that it reads. */
    if
    :: heeds ->  /* share_turns() */
       if :: (!owed || !patient) && KEEP(ONE_SEAT_AT_A_TIME) -> end = TURN_FROM(next) + 1 :: else fi;
       if
       :: (owed || !KEEP(OWING_A_LAP)) && KEEP(OWN_TURN) ->
          end = (place >= cursor -> (next == cursor -> MIN(end, place) : 0) : end);
          end = (rests -> MIN(end, place) : end)
       :: else
       fi;
       end = (KEEP(SPARE_TURNS_ONLY) -> end : 0)
    :: else
    fi
  }
  do  /* move_cursor() */
  :: atomic {
       next < end && heir == NOBODY ->
       next = TURN_FROM(next);
       heir = (next < end && waiting[next] -> next : NOBODY);
       next = MIN(next + 1, end)
     }
  :: else -> break
  od;
  if
  :: heeds -> bell = bell || KEEP(KNOCKING_FOR_THE_OFFICE)
  :: !heeds
  :: atomic {  /* A ringer. */
       !heeds && heir == NOBODY ->
       select (heir : 0 .. PEERS - 1);
       heir = (heir != me && waiting[heir] -> heir : NOBODY)
     }
  fi;
release:
  atomic {
    cursor = next;
    owed = heeds && heir != NOBODY && (owed || rests && place == 0);
    if
    :: heir != NOBODY -> grant(heir)
    :: heir == NOBODY && heeds -> grant(OFFICE)
    :: else -> owner = NOBODY
    fi;
    next = 0; end = 0; heir = NOBODY; rests = 0; heeds = 0
  }
  waiting[me] = 0;
  goto idle
}

#define NOBODY_HAS_ANNOUNCED (passed[0] + passed[1] + passed[PEERS - 2] + passed[PEERS - 1] == 0)
#ifdef MEMORY
#define BOUND_OF_A_LATECOMER (2 * PEERS)
#else
#define BOUND_OF_A_LATECOMER (APPENDER < PEERS -> PEERS : 2 * PEERS)
#endif

active proctype office() {
  byte seat, heir = NOBODY;
queue:  /* A place other than 0 counts only while the record owes the turn. The office looks again until it does. */
  seat = (owed && KEEP(KEEPING_THE_BORROWERS_PLACE) -> cursor - 1 : 0);
  atomic { waiting[OFFICE] = 1; place = seat; seat = 0; patient = 0; passed[OFFICE] = 0 }
  atomic {
    bell = 1; bound = BOUND_OF_A_LATECOMER;
    passed[OFFICE] = owner != OFFICE && (place == 0 || bound == PEERS)
  }
queued:
  if
  :: owner == OFFICE
  :: atomic { owner == NOBODY && borrower == NOBODY && NOBODY_HAS_ANNOUNCED -> cursor = 0; bell = 0; grant(OFFICE) }
  :: atomic { patient -> patient = 0; goto queued }
  :: owner != OFFICE && place != 0 && !owed -> goto queue
  fi;
  atomic { waiting[OFFICE] = 0; place = 0; patient = 0 }

find_borrower:
  atomic {
    if
    :: waiting[seat] && (heir == NOBODY || heir < cursor && seat >= cursor && KEEP(BORROWER_FROM_THE_CURSOR)) ->
       heir = seat
    :: else
    fi;
    seat++;
    if :: seat < PEERS -> goto find_borrower :: else -> seat = 0 fi
  }
  atomic {  /* The writes of a loan come in one batch. */
    owner = NOBODY; borrower = heir; owed = heir != NOBODY; cursor = (owed -> heir + 1 : cursor);
    heir = NOBODY;
    if
    :: bell = bell || owed; goto queue
    :: waiting[OFFICE] = 1; place = (owed -> borrower : 0);
       if :: patient = owed :: skip fi;
       RING(OFFICE); bound = (owed -> PEERS : BOUND_OF_A_LATECOMER);
       goto queued
    fi
  }
}
