/* The lock of src/lock, for one domain. docs/model.md says what it assumes and how to run it.
 *
 * Each `atomic` block is one access to the fabric, and the local work that follows it. Labels are named after
 * the C++ functions. A peer may be revoked between any two blocks, and its seat may then get a new life.
 * A label that starts with `and_` is inside a block, so that a mere decision to go there adds no state.
 *
 *   PEERS      seats: 2 or 3
 *   CALLS      calls of lock(), by all peers together
 *   TIMEOUTS   1 (the default) if any call may give up at any point
 *   KILLS      revocations
 *   VICTIM     the only seat that they strike, to split a search with one revocation into smaller ones
 *   REPAIRS    repairs and sweeps, begun at any time, with or without a reason
 *   BYPASS     also count the grants that pass each waiter (I5)
 *   PROGRESS   also let the faults stop, after which every call must return and every orphan be reclaimed
 *   ANY_HEIR   drop the cursor and the bell, and let a grant go to any waiter or to a withdrawn request
 *   OLD_RINGS  also let a release that had waited answer a ring of any age
 *   TORN_SLOTS also let a life die halfway through a write of its slot
 *   DAMAGE     also, once, make the record's last write look torn (I9). It implies ANY_HEIR
 *   WITNESS    also let holders vouch for themselves, however late, and repairers read empty seats' slots
 *   WITHOUT    a step from lock/steps.pml to leave out
 *
 * What stands under OFFICE belongs to office.pml.
 */
#ifndef TIMEOUTS
#define TIMEOUTS 1
#endif
#ifdef VICTIM
#define MORTAL(seat) (seat == VICTIM)
#else
#define MORTAL(seat) true
#endif
#ifdef DAMAGE
#define ANY_HEIR
#endif
#include "lock/steps.pml"
#include "lock/lines.pml"
#ifdef OFFICE
#include "office/lines.pml"
#else
#define OFFICE_IN_THE_WAY false
#endif
#include "lock/promises.pml"

inline die() {
  d_step {
    revoked[me] = life[me];
    note_death();
#ifdef OFFICE
    if :: HOLDS_OFFICE -> leave_office() :: else -> forget_source() fi;
    lock_user_died = lock_user_died || slot[me].request > 0 || slot[me].repairing || slot[me].torn;
#endif
    forget_call(); forget_repair(); forget_bias(); clear_slot(mine)
  }
}

inline land(next) {
#ifdef DAMAGE
  if :: struck -> clear_record(previous) :: else -> copy(previous, record) fi;
#endif
  bell_request = (HOLDER_EPOCH(next) == HOLDER_EPOCH(record) -> bell_request : 0);
  copy(record, next);
  torn = 0; orphan_seat = 0; orphan_life = 0
}

/* The write lands whole, or else its writer dies halfway. To a reader, a write under way has not begun. */
#define WRITE_RECORD(basis, next) \
  note_record_write(basis, next); \
  if \
  :: d_step { land(next) } \
  :: !calm && kills < KILLS && MORTAL(me) -> kills++; torn = 1; note_orphan(); die(); goto end_dead \
  fi

#ifdef TORN_SLOTS
#define TEAR_SLOT if :: slot[me].torn = 1 :: skip fi
#else
#define TEAR_SLOT skip
#endif

chan revoke[PEERS] = [0] of { bit }

active [PEERS] proctype peer() {
  Slot mine;          /* Board::mine() */
  Record seen;        /* The record as last read or written. */
  Record stuck;       /* The record that a repair is to move on. */
  byte request;       /* 0 outside a call. */
  bit tried, won;     /* The splitter, for `seen`. */
  bit rung;           /* The bell, for `seen`. */
  bit claim_won, door_is_mine;
  bit holder_died, writer_died, suspect_holds, suspect_repairs;
  byte other, other_life, door_seen, heir, heir_request, victim, victim_life;
  byte turn_request, second, second_request;  /* Of move_cursor(). */
#ifdef OFFICE
  OWNERS_LOCALS;
#endif

  {
    atomic { mine.life = 1; write_slot(); goto end_idle }

end_dead:
    atomic {  /* inherit_slot() */
      !calm ->
      life[me]++;
      mine.life = life[me];
      mine.request = (KEEP(INHERITING_REQUESTS) -> slot[me].request : 0);
      mine.inherited = !(torn && slot[me].life <= swept[me]) &&
        (KEEP(INHERITING_DEATHS) && (KEEP(INHERITING_DASHES) || !slot[me].dashing) &&
           (MAY_HOLD(slot[me], me, record) || (slot[me].repairing && torn)) ||
         KEEP(INHERITING_TWICE) && REPORTS_DEATH(slot[me], record));
      mine.epoch = (mine.inherited -> HOLDER_EPOCH(record) : 0)
    }
    write_slot();  /* sign_in() */

end_idle:
    if
    :: atomic { !calm && calls < CALLS -> calls++; request = mine.request + 1; goto and_arrive }
    :: atomic { !calm && repairs < REPAIRS -> repairs++; copy(stuck, record); goto repair }
    :: atomic { !calm && repairs < REPAIRS && ANY_UNSWEPT -> repairs++; goto and_sweep }
    :: atomic {
         calm && timeout && ANY_UNSWEPT && NOBODY_WAITS && (IS_DELEGATED(record) || !OFFICE_IN_THE_WAY) ->
         count_calm_repair(); goto and_sweep
       }
#ifdef OFFICE
    :: atomic { !calm && terms < TERMS && office == NOBODY -> terms++; office = me; goto take_office }
    :: atomic { !calm && HOLDS_OFFICE -> close_term(); goto end_idle }
    :: atomic { !calm && HOLDS_OFFICE && moves < MOVES -> moves++; goto look_at_column }
    :: atomic { !calm && HOLDS_OFFICE && seal < sent -> goto and_pass }
    :: atomic { !calm && HOLDS_OFFICE && chores < CHORES && term_epoch > 0 -> chores++; goto chore }
    :: atomic {  /* A sweeper stands in. */
         calm && timeout && office == NOBODY && ANY_UNSWEPT && OFFICE_IN_THE_WAY && !IS_DELEGATED(record) ->
         office = me; goto take_office
       }
    :: atomic {  /* It lets go on request. */
         calm && timeout && HOLDS_OFFICE && OFFICE_IN_THE_WAY && (!NOBODY_WAITS || !IS_DELEGATED(record)) ->
         count_calm_repair(); goto look_at_column
       }
#ifdef FENCED
    :: atomic { !calm && HOLDS_OFFICE && !serving -> goto start_serving }
    :: atomic {
         !calm && HOLDS_OFFICE && serving && sender_revoked && !farewell ->
         farewell = 1; takes_fenced_rows = takes_fenced_rows && !KEEP(HEEDING_ITS_OWN_FAREWELL); goto end_idle
       }
#endif
#endif
    fi;

#include "lock/acquire.pml"
#include "lock/dash.pml"
#include "lock/release.pml"
#include "lock/repair.pml"
#include "lock/mend.pml"
#ifdef OFFICE
#include "office/term.pml"
#include "office/columns.pml"
#include "office/pass.pml"
#include "office/owner.pml"
#endif

  } unless atomic { revoke[me] ? _; TEAR_SLOT; die(); goto end_dead }
}

active proctype faults() {
  byte seat;
end:
  do
  :: atomic {
       !calm && kills < KILLS ->
       select (seat : 0 .. PEERS - 1);
       if
       :: LIVE(seat) && MORTAL(seat) -> kills++; scratch = seat; seat = 0; revoke[scratch] ! 0
       :: else -> seat = 0
       fi
     }
#ifdef DAMAGE
  :: d_step {
       !struck && !torn && record.epoch > 0 ->
       copy(repaired, record); copy(record, previous); copy(previous, repaired);
       struck = 1; torn = 1
     }
#endif
#ifdef WITNESS
  :: d_step { !calm && vouched_epoch > 0 && claim != NOBODY -> claim = NOBODY }
#endif
#ifdef PROGRESS
  :: !calm -> calm = 1
#endif
  od
}
