/* src/lock/torn_record.cpp: the repairer allows for a finished write that damage has made to look torn (I9). */
#define MAY_HOLD_LATER(s) \
  (s.torn || s.dashing && KEEP(MEND_HEEDING_DASHERS) || \
   s.claiming && s.epoch > HOLDER_EPOCH(stuck) && KEEP(MEND_HEEDING_CLAIMERS) || \
   s.waiting && !s.outside && KEEP(MEND_HEEDING_WAITERS))
#define NEXT_PRESENT(first) \
  other = first; \
  do :: other < PEERS && (other == me || !PRESENT(other)) -> other++ :: else -> break od

mend:
    door = (KEEP(MEND_SHUTTING_THE_DOOR) -> NOBODY : door);
    atomic { claim = (KEEP(MEND_TAKING_THE_CLAIM) -> NOBODY : claim); NEXT_PRESENT(0) }

anyone_inside:
    if
    :: atomic {
         other < PEERS ->
         if
         :: MAY_HOLD_LATER(slot[other]) -> other_life = slot[other].life
         :: else -> NEXT_PRESENT(other + 1); goto anyone_inside
         fi
       }
       atomic {
         if
         :: other_life <= revoked[other] -> other_life = 0; NEXT_PRESENT(other + 1); goto anyone_inside
         :: else -> forget_repair(); goto gave_up
         fi
       }
    :: atomic {
         other == PEERS ->
         other = 0;
         if
         :: SAME(record, stuck) && torn || !KEEP(MEND_READING_THE_RECORD_AGAIN)
         :: else -> forget_repair(); goto gave_up
         fi
       }
    fi;
    atomic {
      clear_record(repaired);
      repaired.epoch = HOLDER_EPOCH(stuck) + KEEP(MEND_SKIPPING_AN_EPOCH);
      repaired.dirty = stuck.dirty || KEEP(MEND_SETTING_DIRTY);
      repaired.seat = me;
      repaired.cursor = stuck.cursor;
      WRITE_RECORD(stuck, repaired);
      copy(stuck, repaired);
      if :: heir_request > 0 -> goto write_repaired :: else -> goto finish fi
    }
