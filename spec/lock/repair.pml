/* src/lock/repair.cpp, and the sweep of suspects.cpp and sweep.cpp for one dead life at a time. Any peer may
 * sweep at any time. sweep.pml has several deaths, and their sweepers' duties. */
#define met_office suspect_holds  /* It is free until the scan. */
#define SET_FLAG(flag) stop_claiming(); mine.repairing = flag; write_slot()
#ifdef ANY_HEIR
#define CONSIDER(s) if :: s.waiting -> heir = other; heir_request = s.request :: !s.waiting || heir_request > 0 fi
#define CURSOR_AFTER(seat) 0
#else
#define FROM_CURSOR(seat) (seat >= stuck.cursor)
#define CONSIDER(s) \
  if \
  :: s.waiting && (heir_request == 0 || (!FROM_CURSOR(heir) && FROM_CURSOR(other))) -> \
     heir = other; heir_request = s.request \
  :: else \
  fi
#define CURSOR_AFTER(seat) (seat + 1)
#endif
#define PASS_MYSELF if :: other == me -> CONSIDER(mine); other++ :: else fi
#define NEXT_SEAT other++; PASS_MYSELF
#define ABANDONED_BY(at) \
  (KEEP(SWEEP_HEEDING_INHERITED_DEATHS) && REPORTS_DEATH(slot[at], stuck) || \
   MAY_HOLD(slot[at], at, stuck) && slot[at].life <= revoked[at])
#define LOST(at) \
  (!stuck.owned && vouched_epoch == HOLDER_EPOCH(stuck) && \
   (vouched_seat != at || !KEEP(VOUCHING_FOR_ONE_SEAT)))
#ifdef WITNESS
#define READS(at) true  /* As over a network. */
#else
#define READS(at) (PRESENT(at) || (stuck.owned && stuck.seat == at))
#endif

    atomic {
      skip;
and_sweep:
      if
      :: UNSWEPT(0) -> victim = 0
      :: UNSWEPT(1) -> victim = 1
      :: UNSWEPT(PEERS - 1) -> victim = PEERS - 1
      :: else -> goto end_idle
      fi;
      victim_life = revoked[victim];
      copy(stuck, record);
#ifdef OFFICE
      if :: IS_DELEGATED(stuck) -> goto record_swept :: else fi;
#endif
      if :: torn && KEEP(SWEEP_HEEDING_TORN_RECORDS) -> goto reclaim :: else fi
    }
    atomic {
      if
      :: stuck.owned || (stuck.biased && stuck.seat == victim)
      :: else -> if :: door != OPEN_DOOR(stuck) && KEEP(SWEEP_HEEDING_THE_DOOR) :: else -> goto record_swept fi
      fi
    }
    atomic { if :: ABANDONED_BY(victim) :: !ABANDONED_BY(victim) || LOST(victim) -> goto record_swept fi }
reclaim:  /* A record that has moved since is clear of the victim. */
    atomic { if :: SAME(record, stuck) && KEEP(SWEEP_SEEING_THE_RECORD_MOVE) :: else -> goto record_swept fi }

repair:
    atomic {
      skip;
and_repair:
      won = 0;
      holder_died = REPORTS_DEATH(mine, stuck);
      writer_died = holder_died;
#ifdef OFFICE
      if
      :: IS_DELEGATED(stuck) && KEEP(REPAIR_HEEDING_DELEGATION) ->
         forget_repair();
         if :: request == 0 -> forget_call(); goto end_idle :: else -> goto not_yet fi
      :: else
      fi;
#endif
      SET_FLAG(KEEP(REPAIR_FLAG));
      if :: stuck.owned -> goto take_claim :: else fi
    }
#ifdef OFFICE
    met_office = stuck.request == DELEGATION && office_slot != CLEAR && KEEP(OFFICE_SLOT_BEFORE_SIGNS);
#endif
    door = (KEEP(REPAIR_SHUTTING_THE_DOOR) -> NOBODY : door);
take_claim:
    atomic { claim = (KEEP(REPAIR_TAKING_THE_CLAIM) -> NOBODY : claim); PASS_MYSELF }
#ifdef OFFICE
    atomic {
      if
      :: met_office || !stuck.owned && office_slot != CLEAR && KEEP(OFFICE_SLOT_AFTER_SIGNS) -> forget_repair(); goto gave_up
      :: else
      fi
    }
#endif

scan:
    if
    :: atomic {
         other < PEERS ->
         if :: READS(other) :: else -> NEXT_SEAT; goto scan fi;
         holder_died = holder_died || REPORTS_DEATH(slot[other], stuck);
         writer_died = writer_died || REPORTS_DEATH(slot[other], stuck);
         suspect_holds = MAY_HOLD(slot[other], other, stuck);
         suspect_repairs = slot[other].repairing;
         if
         :: suspect_holds || suspect_repairs -> other_life = slot[other].life; goto ask_revoked
         :: !suspect_holds && !suspect_repairs && (!calm || slot[other].life > revoked[other]) ->
            CONSIDER(slot[other])
         :: !suspect_holds && !suspect_repairs && slot[other].life <= revoked[other]
         fi;
         NEXT_SEAT;
         goto scan
       }
    :: atomic {
         other == PEERS ->
         other = 0;
         if
         :: SAME(record, stuck) || !KEEP(REPAIR_READING_THE_RECORD_AGAIN)
         :: !SAME(record, stuck) || !calm -> forget_repair(); goto gave_up  /* Or a peer has joined. */
         fi;
         assert(!torn || writer_died || struck);  /* No false report of damage. */
         if
         :: torn && !writer_died -> forget_repair(); goto gave_up
         :: torn && writer_died && KEEP(MENDING) -> holder_died = 0; writer_died = 0; goto mend
         :: else -> writer_died = 0
         fi;
         if :: heir_request > 0 -> goto write_repaired :: else -> goto finish fi
       }
    fi;

ask_revoked:
    atomic {
      if
      :: other_life <= revoked[other] && KEEP(REPAIR_IGNORING_THE_DEAD) ||
         suspect_holds && !KEEP(REPAIR_HEEDING_HOLDERS) ->
         holder_died = holder_died ||
           suspect_holds && other_life <= revoked[other] && (KEEP(DEAD_DASH_MEANING_DIRTY) || !slot[other].dashing);
         writer_died = writer_died || other_life > swept[other];
         forget_suspect(); NEXT_SEAT; goto scan
      :: else ->
         if
         :: !suspect_holds && other > me && victim_life == 0 -> forget_suspect()
         :: suspect_holds || other < me || request == 0 -> forget_repair(); goto gave_up
         fi
      fi
    }
    if  /* It waits out a repairer in a higher seat. */
    :: atomic { !slot[other].repairing || slot[other].life <= revoked[other] -> goto scan }
    :: atomic { !SAME(record, stuck) || !calm -> forget_repair(); goto gave_up }
    fi;

finish:
    door = SIGN(HOLDER_EPOCH(stuck) + KEEP(REPAIR_SKIPPING_AN_EPOCH), me);
write_repaired:
    atomic {
      repaired.epoch = HOLDER_EPOCH(stuck) + KEEP(REPAIR_SKIPPING_AN_EPOCH);
      repaired.dirty = stuck.dirty || holder_died && KEEP(REPAIR_SETTING_DIRTY);
      repaired.owned = heir_request > 0;
      repaired.biased = 0;
      repaired.seat = (repaired.owned -> heir : me);
      repaired.request = heir_request;
      repaired.cursor = (repaired.owned -> CURSOR_AFTER(heir) : stuck.cursor);
      WRITE_RECORD(stuck, repaired);
      forget_repair()
    }
    atomic { SET_FLAG(0); if :: request == 0 -> goto record_swept :: else -> goto not_yet fi }

gave_up:
    atomic { SET_FLAG(0); if :: request == 0 -> forget_call(); goto end_idle :: else -> goto not_yet fi }

record_swept:
    atomic {
      note_swept();
      swept[victim] = (victim_life > swept[victim] -> victim_life : swept[victim]);
      forget_repair(); forget_call(); goto end_idle
    }
