/* The reclaim of a narrow hold on stripe A while stripe B is out, as in src/lock/reach.hpp. A life is revoked on each
 * stripe by itself. Requests to a stripe land in order, at any later time, unless the life is revoked there.
 * lock.pml justifies taking the lock itself as right: it has one repairer, who knows the holder.
 *
 * It checks that no change which a hold binds lands once that domain has its next owner, and that the seat's next life
 * begins only once the last can write nothing.
 *
 *   THREADS  that each make a bound change to B: a write, or a parcel for its steward
 *   HOLDS    how often the life takes the lock
 *   WITHOUT  a step to leave out
 */
#define NOTHING 0
#define WIDE_BEFORE_WRITING 1
#define AWAITING_THE_ANSWER 2          /* Without it, a second thread goes once the first has sent the erasure. */
#define WORD_AFTER_REVOCATION 3
#define NARROW_ONLY_ALONE 4            /* Without it, the lock of another domain says narrow beside a wide hold. */
#define REVOKING_EVERYWHERE 5
#define AWAITING_THE_FAREWELL 6
#define REUSING_ONLY_AN_ENDED_SEAT 7
#define UNLOCK_WAITING 8
#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define KEEP(step) (WITHOUT != step)

mtype = { declare, erase, claim, release, write, parcel };
chan to_a = [THREADS + 4] of { mtype };
chan to_b = [THREADS] of { mtype };
bit revoked_a, revoked_b, farewell;
bit held, narrow;  /* The slot, and the life's word. */
byte in_mailbox;
bit passed_on;

/* What the process knows. */
bit open, may_be_narrow, erasing;
byte undecided, holds;

active [THREADS] proctype thread() {
  bit sent;
end_start:
  atomic { open -> undecided++ }
  atomic {
    if
    :: may_be_narrow && KEEP(WIDE_BEFORE_WRITING) && (!erasing || KEEP(AWAITING_THE_ANSWER)) ->
       erasing = 1; sent = 1; to_a ! erase
    :: else
    fi
  }
end_wait:
  !sent || !may_be_narrow;
  if :: to_b ! write :: to_b ! parcel fi
}

active proctype guard() {
end:
  do
  :: atomic {
       !open && !held && !revoked_a && holds < HOLDS && empty(to_a) -> holds++;
       if
       :: may_be_narrow = 1; erasing = 0; to_a ! declare
       :: to_a ! erase
       fi;
       to_a ! claim
     }
  :: atomic { open && (undecided == 0 || !KEEP(UNLOCK_WAITING)) -> open = 0; to_a ! release }
  :: atomic { open && !may_be_narrow && !KEEP(NARROW_ONLY_ALONE) -> may_be_narrow = 1; to_a ! declare }
  od
}

active proctype stripes() {
  mtype request;
end:
  do
  :: atomic {
       to_a ? request ->
       if
       :: !revoked_a && request == declare -> narrow = 1
       :: !revoked_a && request == erase -> narrow = 0; may_be_narrow = 0
       :: !revoked_a && request == claim -> held = 1; open = 1; passed_on = 0
       :: !revoked_a && request == release -> held = 0; passed_on = 1
       :: else
       fi;
       request = 0
     }
  :: atomic {
       to_b ? request ->
       if
       :: !revoked_b && request == write -> assert(!passed_on); undecided--
       :: !revoked_b && request == parcel -> in_mailbox++
       :: else
       fi;
       request = 0
     }
  :: atomic { in_mailbox > 0 && !farewell -> assert(!passed_on); in_mailbox--; undecided-- }
  :: atomic { revoked_b && !farewell -> farewell = 1 }
  od
}

/* A repairer takes the lives before it for revoked everywhere. It may erase their word. */
active proctype next_life() {
end:
  revoked_a && (revoked_b || !KEEP(REUSING_ONLY_AN_ENDED_SEAT));
  assert(revoked_b);
  narrow = 0
}

active proctype repairer() {
  bit saw_narrow;
  if :: !KEEP(WORD_AFTER_REVOCATION) -> saw_narrow = narrow :: else fi;
  revoked_a = 1;
  if :: KEEP(WORD_AFTER_REVOCATION) -> saw_narrow = narrow :: else fi;
  if
  :: held && !saw_narrow && KEEP(REVOKING_EVERYWHERE) ->
     revoked_b = 1;
     farewell || !KEEP(AWAITING_THE_FAREWELL)
  :: else
  fi;
  passed_on = passed_on || held
}
