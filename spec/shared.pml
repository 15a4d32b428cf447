/* Shared holds and loans on one column: lock/readers.hpp, on the turns of turns.pml. The
 * splitter and a repair are one step each, and no waiter withdraws. A peer may be revoked between any two steps.
 *
 *   S1-S3  No writer is inside, and the office commits no row, beside a live reader.
 *   S4     A reader passes no waiter that had announced itself before it read the bell.
 *   S5     The domain is dirty if a writer died inside, and only if one died.
 *   L2     At most PEERS grants pass a waiter, counting readers that queued and the office's turns.
 *   L4     The office has the column within PEERS grants of its sender's announcement.
 *
 *   PEERS, KILLS  seats and revocations
 *   CALLS         calls by all peers together. Without it they are unbounded
 *   OFFICE        the column has an office, which keeps wanting it
 *   PROGRESS      with CALLS, and no timeouts: every call of a live peer returns
 *   WITHOUT       a step to leave out
 */
#define NOTHING 0
#define SAYING_READING_FIRST 1
#define READING_THE_DOOR 2
#define READING_THE_BELL 3
#define BELL_BEFORE_RECORD 4
#define READING_BEFORE_RELEASE 5
#define AWAITING_READERS 6
#define PASSING_THE_DEAD 7
#define SHARED_AFTER_A_TIMEOUT 8
#define SHARED_AFTER_A_REPAIR 9
#define SAYING_FOR_READING 10
#define WRITER_ENDING_ITS_WAIT 11
#define SLOT_AFTER_REVOCATION 12
#define PASSING_OVER_THE_OFFICE 13
#define OFFICE_HEEDING_SHARED 14
#define SENDER_MAKING_WAY 15
#define SENDER_COMMITTING_NOTHING 16
#define KEEPING_READERS_APART 17  /* It is no step. Its "violation" shows that readers do overlap. */
#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define KEEP(step) (WITHOUT != step)

#define me _pid
#define NOBODY 255
#define THE_OFFICE PEERS
#define BIT(seat) (1 << (seat))
#define LIVE(seats) ((seats) & ~revoked)
#define MIN(a, b) (a < b -> a : b)
#define TURN_FROM(seat) (seat + (seat == me))
#define READ 1
#define WRITE 2
#define ERRAND 3

/* The record. Its owner may also be the splitter's winner, and then the record reads as free. */
byte owner = NOBODY, borrower = NOBODY, cursor;
bit granted, shared, dirty, owed, bell;
/* The slots, with a bit for each seat, the office's slot, and the control plane. */
byte waiting, reading, harmless, revoked;
bit office_waits;
byte place;
/* For each reader: whether the door has been shut since the record that it read was freed. */
byte door_shut;

/* For the assertions. */
byte passed[PEERS];  /* 0 unless it has announced itself; then 1 + the grants since. */
byte ahead[PEERS];   /* For a reader: the waiters that had announced themselves when it read the bell. */
byte announced, readers, writer = NOBODY, errand = NOBODY, kills, calls;
bit damaged, writer_died, errand_done;
hidden byte i;

inline count_grant() {
  for (i : 0 .. PEERS - 1) { passed[i] = (passed[i] > 0 -> passed[i] + 1 : 0); assert(passed[i] <= PEERS + 1) }
}
inline give(to) {
  owner = to; borrower = NOBODY; door_shut = 255;
  if :: to < PEERS -> passed[to] = 0; announced = announced & ~BIT(to) :: else -> errand = NOBODY fi;
  for (i : 0 .. PEERS - 1) { ahead[i] = ahead[i] & announced }
}
inline enter_as_reader() {
  assert(writer == NOBODY && (told || !damaged));
  assert(readers == 0 || KEEP(KEEPING_READERS_APART));
  readers = readers | BIT(me); reading = reading | BIT(me); told = 0
}

active [PEERS] proctype peer() {
  byte kind, next, end, heir = NOBODY;
  bit told, rests, heeds, stays_shared, began_round, for_office;
  {
    skip;
end_idle:
    atomic {
#ifdef CALLS
      calls < CALLS -> calls++;
#endif
      if
      :: kind = READ
      :: kind = WRITE; goto lock
      :: office_waits && shared && errand == NOBODY -> kind = ERRAND; errand = me; goto lock
      fi
    }

    reading = reading | (KEEP(SAYING_READING_FIRST) -> BIT(me) : 0);
    atomic {
      ahead[me] = announced;
      if :: bell && KEEP(READING_THE_BELL) && KEEP(BELL_BEFORE_RECORD) -> goto back_out :: else fi
    }
    atomic {
      if :: !granted && shared && cursor == 0 :: else -> goto back_out fi;
      told = dirty; door_shut = door_shut & ~BIT(me) | (owner != NOBODY) << me
    }
    atomic {
      if :: door_shut & BIT(me) && KEEP(READING_THE_DOOR) -> goto back_out :: else -> door_shut = door_shut | BIT(me) fi
    }
#if !KEEP(BELL_BEFORE_RECORD)
    atomic { ahead[me] = announced; if :: bell -> goto back_out :: else fi }
#endif
    atomic { assert(ahead[me] == 0); enter_as_reader(); goto read }  /* S4 */
back_out:
    atomic {
      reading = reading & ~BIT(me);
      ahead[me] = 0; told = 0; door_shut = door_shut | BIT(me)
    }

lock:
    atomic { waiting = waiting | BIT(me); harmless = harmless | (kind == READ && KEEP(SAYING_FOR_READING)) << me }
    if
    :: atomic { owner != me -> bell = 1; passed[me] = 1; announced = announced | BIT(me) }
    :: owner == me || owner == NOBODY && (borrower == NOBODY || borrower == me)
    fi;
    if
    :: owner == me
    :: atomic { owner == NOBODY && (borrower == NOBODY || borrower == me) -> give(me); count_grant() }
    :: atomic { owner != me && passed[me] == 0 -> goto lock }
    fi;

    atomic {
      stays_shared = shared || kind == READ;
      if
      :: kind == READ ->
         told = dirty; reading = reading | (KEEP(READING_BEFORE_RELEASE) -> BIT(me) : 0); goto release
      :: else -> next = (shared && KEEP(AWAITING_READERS) -> 0 : PEERS)
      fi
    }
    do  /* Readers::outwait() */
    :: atomic { next < PEERS && (!(reading & BIT(next)) || revoked & BIT(next) && KEEP(PASSING_THE_DEAD)) -> next++ }
    :: atomic { next < PEERS && reading & BIT(next) && !(harmless & BIT(me)) -> harmless = harmless | BIT(me) }
#ifndef PROGRESS
    :: atomic {
         next < PEERS && kind == WRITE -> next = 0; stays_shared = KEEP(SHARED_AFTER_A_TIMEOUT); goto release
       }
#endif
    :: atomic {
         next == PEERS ->
         next = 0; stays_shared = harmless >> me & 1;
         harmless = (KEEP(WRITER_ENDING_ITS_WAIT) -> harmless & ~BIT(me) : harmless); break
       }
    od;
    if  /* HandoverLock::outwait_readers() */
    :: atomic {
         (shared || kind == ERRAND) && office_waits ->
         stays_shared = 0; bell = 1; errand_done = errand == me;
         for_office = kind == ERRAND && KEEP(SENDER_MAKING_WAY);
         if :: for_office && KEEP(SENDER_COMMITTING_NOTHING) -> goto release :: else fi
       }
    :: else
    fi;
    atomic { assert(writer == NOBODY && readers == 0 && (dirty || !damaged)); writer = me }
    atomic { writer = NOBODY; if :: kills > 0 -> dirty = 0; damaged = 0 :: skip fi }

release:
    atomic {
      next = cursor;
      if :: for_office -> heeds = 1; goto write_record :: else fi
    }
round:
    atomic {
      rests = next == 0 || TURN_FROM(next) >= PEERS;
      next = (rests -> 0 : next);
      if :: rests && (!bell || began_round) -> goto write_record :: else -> began_round = began_round || rests fi
    }
    bell = bell && !rests;
    atomic {  /* finish_round(), or choose_heir() and share_turns() */
      heeds = office_waits && (!stays_shared || !KEEP(PASSING_OVER_THE_OFFICE));
      end = TURN_FROM(next) + 1;
      if
      :: heeds && owed ->
         end = (place >= cursor -> (next == cursor -> MIN(end, place) : 0) : end);
         end = (rests -> MIN(end, place) : end)
      :: else
      fi
    }
    atomic {
      if
      :: next < end ->
         next = TURN_FROM(next);
         heir = (next < end && LIVE(waiting) & BIT(next) -> next : NOBODY);
         next = MIN(next + 1, end)
      :: else
      fi;
      end = 0;
      if :: stays_shared && !heeds && heir == NOBODY -> goto round :: else fi
    }
    bell = bell || heeds;
write_record:
    atomic {
      cursor = next; shared = stays_shared;
      owed = heeds && heir != NOBODY && (owed || rests && place == 0);
      granted = heir != NOBODY || heeds;
      if
      :: heir != NOBODY -> give(heir); count_grant()
      :: heir == NOBODY && heeds ->
         give(THE_OFFICE);
         if :: !for_office || !KEEP(SENDER_COMMITTING_NOTHING) -> count_grant() :: else fi
      :: else -> owner = NOBODY
      fi;
      assert(!errand_done || owner == THE_OFFICE);  /* L4, since L2 has bounded the sender's own wait. */
      errand_done = 0; errand = (errand == me -> NOBODY : errand);
      next = 0; heir = NOBODY; rests = 0; heeds = 0; stays_shared = 0; began_round = 0; for_office = 0;
      waiting = waiting & ~BIT(me); harmless = harmless & ~BIT(me);
      if :: kind != READ -> kind = 0; goto end_idle :: else fi
    }
    atomic { enter_as_reader() }
read:
    atomic { readers = readers & ~BIT(me); reading = reading & ~BIT(me); kind = 0; goto end_idle }
  } unless atomic {
    revoked & BIT(me) ->
    kind = 0; next = 0; end = 0; heir = NOBODY;
    told = 0; rests = 0; heeds = 0; stays_shared = 0; began_round = 0; for_office = 0
  }
}

#if KILLS > 0
active proctype survivors() {
  byte seat, suspect = NOBODY;
  bit seemed_harmless;
end:
  do
  :: atomic {
       kills < KILLS ->
       kills++; select (seat : 0 .. PEERS - 1);
       revoked = revoked | BIT(seat); readers = readers & ~BIT(seat); announced = announced & ~BIT(seat);
       passed[seat] = 0; ahead[seat] = 0;
       for (i : 0 .. PEERS - 1) { ahead[i] = ahead[i] & announced }
       if :: errand == seat -> errand = NOBODY; errand_done = 0 :: else fi;
       writer_died = writer_died || waiting & BIT(seat) && peer[seat]:kind != READ;
       if :: writer == seat -> writer = NOBODY; damaged = 1 :: else fi;
       seat = 0
     }
#if !KEEP(SLOT_AFTER_REVOCATION)
  :: atomic { owner < PEERS && harmless & BIT(owner) -> suspect = owner; seemed_harmless = 1 }
#endif
  :: d_step {  /* A repair. A slot that only says `reading` never causes one. */
       owner < PEERS && revoked & BIT(owner) || borrower < PEERS && revoked & BIT(borrower) ->
       dirty = dirty || owner < PEERS && !(harmless & BIT(owner)) && !(seemed_harmless && suspect == owner);
       assert(!dirty || writer_died);  /* S5 */
       shared = shared && KEEP(SHARED_AFTER_A_REPAIR);
       owner = NOBODY; borrower = NOBODY; granted = 0; door_shut = 255;
       for (i : 0 .. PEERS - 1) {
         seat = (cursor + i) % PEERS;
         if :: !granted && LIVE(waiting) & BIT(seat) -> granted = 1; owner = seat :: else fi
       }
       seat = owner;
       if
       :: granted -> cursor = seat + 1; bell = bell || LIVE(waiting) & BIT(seat) - 1; give(seat); count_grant()
       :: else -> owed = 0
       fi;
       seat = 0
     }
  od
}
#endif

#ifdef OFFICE
active proctype office() {
  byte seat, heir = NOBODY;
  atomic { office_waits = 1; bell = 1 }
end_queued:
  if
  :: owner == THE_OFFICE
  :: atomic {
       owner == NOBODY && borrower == NOBODY && announced == 0 && (!shared || !KEEP(OFFICE_HEEDING_SHARED)) ->
       cursor = 0; bell = 0; granted = 1; give(THE_OFFICE)
     }
  :: atomic { owner != THE_OFFICE && (!bell || place != 0 && !owed) -> bell = 1; place = (owed -> place : 0); goto end_queued }
  fi;
  atomic { assert(writer == NOBODY && readers == 0); office_waits = 0; place = 0; shared = 0 }  /* S3: it commits rows. */
end_holding:
  LIVE(waiting) != 0;
find_borrower:
  atomic {
    if :: LIVE(waiting) & BIT(seat) && (heir == NOBODY || heir < cursor && seat >= cursor) -> heir = seat :: else fi;
    seat++;
    if :: seat < PEERS -> goto find_borrower :: else -> seat = 0 fi
  }
  atomic {
    owner = NOBODY; granted = 0; borrower = heir; owed = heir != NOBODY; cursor = (owed -> heir + 1 : cursor);
    office_waits = 1; place = (owed -> heir : 0); bell = 1; heir = NOBODY;
    goto end_queued
  }
}
#endif
