/* The sweep of src/reclaim/clearance.cpp, with several deaths at once. It checks that a life is marked as swept only when
 * nothing that it left in the domain needs a repair (I4), so that the next owner is told of a death.
 *
 * Any sweeper may take any death at any time, and keeps it. That covers the duty, the baton, and rosters that disagree
 * about either. A peer's threads count as sweepers of their own. It may also put off any repair.
 * lock.pml justifies taking a dash, a release and a repair in one step.
 *
 *   SWEEPERS
 *   CALLS      calls of lock(), by both seats together
 *   KILLS      revocations. A seat then gets a new life
 *   WITHOUT    a step to leave out
 */
#define NOTING_THE_LIFE_BEFORE_THE_PASS 1
#define PASSING_FOR_EACH_DEATH 2         /* Count a pass for an earlier death. */
#define READING_THE_SLOTS_OF_OLD_DUTIES 3
#define KEEPING_LEFTOVERS 4
#define KEEPING_GRANTS_TO_THE_DEAD 5
#define GRANTING_WITHOUT_SERVING 6
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(step) (WITHOUT != step)

#define SEATS 2
#define me _pid
#define EACH(s) for (s : 0 .. SEATS - 1)

/* `epoch` is the holder's. A life stands for its request, and a free record has none. */
typedef Record { byte epoch, seat, life; bit serving }
typedef Slot { byte life, inherited; bit dashing, waiting }

Record record;
bit door_shut, dirty;
Slot slot[SEATS];
byte revoked[SEATS], swept[SEATS];
byte calls, kills;

/* For the checks alone. A life of 0 is nobody. */
byte orphan_seat, orphan_life;    /* Died inside the record as it stands. */
byte granter_seat, granter_life;  /* Made its grant. A granter that lives follows that up by itself. */
bit damaged;

#define LIVE(s) (slot[s].life > revoked[s])
#define MAY_HOLD(s, r) \
  (r.life > 0 -> r.seat == s && r.life == slot[s].life && slot[s].waiting : slot[s].dashing && slot[s].life > swept[s])
#define DIED_IN(s, r) (slot[s].inherited == r.epoch || MAY_HOLD(s, r) && !LIVE(s))
#define LIVES_IN(s, r) (MAY_HOLD(s, r) && LIVE(s))

inline move_on(heir, granted) {
  record.epoch++;
  record.seat = (granted -> heir : 0);
  record.life = (granted -> slot[heir].life : 0);
  record.serving = record.serving && (granted) && !KEEP(GRANTING_WITHOUT_SERVING);
  door_shut = door_shut && (granted);
  orphan_seat = 0; orphan_life = 0; granter_seat = 0; granter_life = 0
}

mtype = { Idle, Dashing, Waiting, Inside, Leaving }

active [SEATS] proctype peer() {
  mtype state = Idle;
  atomic { slot[me].life = 1; record.epoch = (record.epoch == 0 -> 1 : record.epoch) }
end:
  do
  :: d_step { LIVE(me) && state == Idle && calls < CALLS -> calls++; slot[me].dashing = 1; state = Dashing }
  :: d_step {
       state == Dashing ->
       if
       :: record.life == 0 && !door_shut -> assert(!damaged || dirty); state = Inside
       :: else -> slot[me].dashing = 0; slot[me].waiting = 1; state = Waiting
       fi;
       door_shut = 1
     }
  :: d_step { state == Waiting && MAY_HOLD(me, record) -> assert(!damaged || dirty); state = Inside }
  :: d_step {  /* post_commit() */
       state == Inside && record.life > 0 && !record.serving -> record.serving = 1; granter_seat = 0; granter_life = 0
     }
  :: atomic {  /* It need not have heard of its heir's death. */
       state == Inside ->
       if
       :: slot[1 - me].waiting -> move_on(1 - me, true); granter_seat = me; granter_life = slot[me].life
       :: move_on(0, false)
       fi;
       state = Leaving
     }
  :: d_step { state == Leaving -> slot[me].dashing = 0; slot[me].waiting = 0; state = Idle }
  :: d_step {
       LIVE(me) && kills < KILLS ->
       kills++; revoked[me] = slot[me].life;
       if :: state == Inside -> damaged = 1; orphan_seat = me; orphan_life = slot[me].life :: else fi;
       state = Idle
     }
  :: d_step {  /* inherit_slot() */
       !LIVE(me) ->
       slot[me].inherited = (DIED_IN(me, record) -> record.epoch : 0);
       slot[me].life++; slot[me].dashing = 0; slot[me].waiting = 0
     }
  od
}

active [SWEEPERS] proctype sweeper() {
  byte duty[SEATS];      /* The life that it sweeps after, or 0. */
  bit passed[SEATS];
  byte leftover[SEATS];  /* The epoch under which that life may still hold the domain, or 0. */
  Record seen;
  bit seen_idle, suspect, holds[SEATS], any_dead;
  byte s;

#define READS(s) \
  (seen.life > 0 -> seen.seat == s : !seen_idle && duty[s] > 0 && (KEEP(READING_THE_SLOTS_OF_OLD_DUTIES) || !passed[s]))
#define STILL_HELD(s) \
  (suspect && (holds[s] || !holds[1 - s] || seen.life > 0 && !seen.serving && any_dead && KEEP(KEEPING_GRANTS_TO_THE_DEAD)))

end:
  do
  :: atomic {  /* note_deaths() and take_duties() */
       select (s : 0 .. SEATS - 1);
       if
       :: revoked[s] > swept[s] && revoked[s] > duty[s] ->
          duty[s] = revoked[s]; leftover[s] = 0; passed[s] = !KEEP(PASSING_FOR_EACH_DEATH) && passed[1 - s]
       :: else
       fi;
       s = 0
     }
  :: d_step {  /* pass_over_all(), or retry() */
       duty[0] > 0 || duty[1] > 0 ->
       seen.epoch = record.epoch; seen.seat = record.seat; seen.life = record.life; seen.serving = record.serving;
       seen_idle = record.life == 0 && !door_shut
     }
     d_step {
       EACH(s) {
         holds[s] = READS(s) && (MAY_HOLD(s, seen) || DIED_IN(s, seen));
         any_dead = any_dead || READS(s) && DIED_IN(s, seen)
       }
       suspect = any_dead || seen.life > 0 && !holds[seen.seat];
       s = 0
     }
     atomic {
       if
       :: suspect && record.epoch == seen.epoch && !LIVES_IN(0, record) && !LIVES_IN(1, record) ->
          dirty = dirty || DIED_IN(0, record) || DIED_IN(1, record);
          s = (slot[0].waiting && LIVE(0) -> 0 : 1);
          move_on(s, slot[s].waiting && LIVE(s));
          suspect = 0
       :: suspect = suspect && KEEP(KEEPING_LEFTOVERS)
       fi;
       d_step {  /* keep_only() */
         EACH(s) {
           leftover[s] = (duty[s] > 0 && (!passed[s] || leftover[s] == seen.epoch) && STILL_HELD(s) -> seen.epoch : 0);
           passed[s] = duty[s] > 0
         }
         seen.epoch = 0; seen.seat = 0; seen.life = 0; seen.serving = 0;
         seen_idle = 0; suspect = 0; holds[0] = 0; holds[1] = 0; any_dead = 0; s = 0
       }
     }
  :: atomic {  /* record_swept() */
       select (s : 0 .. SEATS - 1);
       if
       :: duty[s] > 0 && passed[s] && leftover[s] == 0 ->
          duty[s] = (KEEP(NOTING_THE_LIFE_BEFORE_THE_PASS) -> duty[s] : revoked[s]);
          swept[s] = (duty[s] > swept[s] -> duty[s] : swept[s]);
          duty[s] = 0; passed[s] = 0;
          assert(orphan_life == 0 || orphan_life > swept[orphan_seat]);
          assert(granter_life == 0 || granter_life > swept[granter_seat] || record.life > swept[record.seat])
       :: else
       fi;
       s = 0
     }
  od
}
