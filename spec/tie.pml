/* Rows that are tied to a guard: src/table/tie.cpp and src/submit/tied.cpp. It checks that none lands once the
 * guard's domain has another owner (T1, T2). The locks themselves are in lock.pml, where a cancelled wait is a
 * timeout.
 *
 * A write is sent, and lands later unless its life has been revoked. The column may be on another stripe than the
 * guard's domain, so writes overtake each other. A sender may wait for its write, or leave it in doubt.
 *
 *   WORKERS    threads that each append or submit one row
 *   KILLS      revocations of the leader, which carries on as a new life
 *   WITHOUT    a step to leave out
 */
#define KEEPING_TO_THE_GUARDS_LIFE 1
#define NEVER_OFFERING 2
#define REFUSING_LATE_CALLS 3
#define WAITING_FOR_CALLS 4
#define CANCELLING_SUBMISSIONS 5
#define WAITING_FOR_COMMITS 6
#define OUTLASTING_DOUBTS 7
#define KEEPING_THE_LOCK_ON_GIVING_UP 8
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(step) (WITHOUT != step)

#define me _pid
#define GUARDS_LIFE 1
#define ANOTHER_PEER 255  /* A life that is never revoked. */

byte revoked;  /* The leader's lives up to this one. The next is its present life. */
bool passed_on, releasing, unlocking;
byte calls;

mtype = { absent, queued, written, ended };
mtype job[WORKERS] = absent;
bool handed[WORKERS];  /* To the tie, as pending work. */
bool doubt[WORKERS];   /* The tie must outlast its grant. */
byte sent_as[WORKERS];

/* By the caller or, for a submission, by the library's task. */
inline commit(n) {
  atomic {
    if
    :: job[n] != queued
    :: job[n] == queued && revoked >= GUARDS_LIFE && KEEP(KEEPING_TO_THE_GUARDS_LIFE) -> job[n] = ended
    :: job[n] == queued && (revoked < GUARDS_LIFE || !KEEP(KEEPING_TO_THE_GUARDS_LIFE)) ->
       job[n] = written; life = revoked + 1
    :: job[n] == queued && !KEEP(NEVER_OFFERING) -> job[n] = written; life = ANOTHER_PEER
    fi
  }
  if
  :: job[n] == written ->
     sent_as[n] = life;
     atomic {
       if
       :: sent_as[n] == 0
       :: doubt[n] = true
       fi;
       job[n] = ended; life = 0
     }
  :: else
  fi
}

active [WORKERS] proctype worker() {
  byte life;

  atomic {
    if
    :: unlocking && KEEP(REFUSING_LATE_CALLS) -> goto done
    :: else -> calls++
    fi
  }
  job[me] = queued;
  if
  :: commit(me); calls--                    /* append */
  :: unlocking -> job[me] = ended; calls--  /* One that is cancelled. */
  :: handed[me] = true; calls--; commit(me) /* submit */
  fi;
done:
}

active proctype leader() {
  byte n;

  unlocking = true;
  if
  :: calls == 0 || !KEEP(WAITING_FOR_CALLS)
  :: goto give_up
  fi;
  do
  :: n < WORKERS ->
     atomic { if :: handed[n] && job[n] == queued && KEEP(CANCELLING_SUBMISSIONS) -> job[n] = ended :: else fi }
     if
     :: !handed[n] || job[n] != written || !KEEP(WAITING_FOR_COMMITS)
     :: goto give_up
     fi;
     if
     :: !doubt[n] || sent_as[n] == 0 || !KEEP(OUTLASTING_DOUBTS)
     :: goto give_up
     fi;
     n++
  :: n == WORKERS -> break
  od;
  releasing = true;
give_up:  /* The life is revoked, or a server is silent and the life's links are shut. */
  releasing = releasing || !KEEP(KEEPING_THE_LOCK_ON_GIVING_UP)
}

active proctype memory() {
  byte n;
end:
  do
  :: atomic { revoked < KILLS -> revoked++ }
  :: atomic { !passed_on && (releasing || revoked >= GUARDS_LIFE) -> passed_on = true }
  :: atomic {
       select (n : 0 .. WORKERS - 1);
       assert(sent_as[n] <= revoked || !passed_on);
       sent_as[n] = 0; n = 0
     }
  od
}
