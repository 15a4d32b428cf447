/* Taking the office and delegating the column. Lending it is the repair of lock/repair.pml. */
#define GO_ON if :: request == 0 -> goto end_idle :: else -> goto not_yet fi
#define JOURNAL_COUNTS (journal_whole || !KEEP(REDOING_ONLY_A_WHOLE_JOURNAL))
#define JOURNAL_IS_AHEAD \
  (JOURNAL_COUNTS && IS_DELEGATED(record) && (journal_tail > tail || journal_epoch > record.epoch))

take_office:
    atomic { deaths = deaths + (office_cut_short && KEEP(COUNTING_DEATHS)); office_cut_short = 0 }
    atomic { if :: JOURNAL_IS_AHEAD && KEEP(REDOING_THE_RECORD) -> copy(stuck, record) :: else -> goto redo_seal fi }
    atomic {
      copy(repaired, stuck);
      repaired.epoch = (KEEP(REDOING_THE_EPOCH) -> journal_epoch : stuck.epoch);
      repaired.request = (KEEP(REDO_KEEPING_THE_COUNT) -> stuck.request : DELEGATION + deaths);
      WRITE_RECORD(stuck, repaired);
      move_tail(journal_tail); clear_record(stuck)
    }
redo_seal:
    atomic {
      if :: JOURNAL_COUNTS && journal_parcel > seal && KEEP(REDOING_THE_SEAL) -> seal = journal_parcel :: else fi;
      assert(seal <= decided);  /* J1 */
      GO_ON
    }

#ifdef FENCED
start_serving:  /* A steward with a life of its own. Any other holder bounces fenced rows. */
#if KEEP(SERVING_BEFORE_REVOCATIONS)
    serving = 1;
    atomic { takes_fenced_rows = !sender_revoked || !KEEP(READING_THE_REVOCATIONS); goto end_idle }
#else
    takes_fenced_rows = !sender_revoked;
    atomic { serving = 1; goto end_idle }
#endif
#endif

delegate:  /* In place of a release, by a holder that has found the cursor at rest and the bell clear. */
    atomic {
      if
      :: !KEEP(DELEGATION_BEFORE_SLOT) && (mine.waiting || mine.claiming || mine.dashing) ->
         mine.waiting = 0; stop_claiming(); write_slot(); goto delegate
      :: else
      fi;
      clear_record(next);
      next.epoch = HOLDER_EPOCH(seen); next.owned = 1; next.seat = me; next.dirty = seen.dirty;
      next.request = DELEGATION + deaths;
      WRITE_RECORD(seen, next);
      holder = NOBODY; forget_bias(); forget_repair()
    }
    atomic { mine.waiting = 0; stop_claiming(); write_slot(); goto end_idle }
