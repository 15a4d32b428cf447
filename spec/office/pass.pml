/* One pass over one parcel, of one row. `stuck` is the record as read, and `seen` the one that the pass leaves. */
#ifdef FENCED
#define MAY_COMMIT (takes_fenced_rows || !serving && !KEEP(OTHER_HOLDERS_BOUNCING))
#else
#define MAY_COMMIT true
#endif
#define OPEN_JOURNAL(new_tail, epoch) \
  journal_whole = 0; journal_parcel = seal + 1; journal_tail = new_tail; journal_epoch = epoch
#define CLOSE_JOURNAL assert(journal_parcel == decided + 1); decided++; journal_whole = 1  /* J1 */
#define WRITE_TAIL WRITE_RECORD(stuck, seen); move_tail(journal_tail); damaged = damaged && seen.dirty

    atomic {
      skip;
and_pass:
      if
      :: IS_DELEGATED(record) && (entered || !torn || !KEEP(MENDING_BEFORE_SERVING)) && HAS_ROOM && MAY_COMMIT ->
         rows++; copy(stuck, record);
         if :: entered -> goto put_frame :: else fi
      :: goto bounce  /* Its column is lent, torn or full, or the row is not its source's next. */
      fi
    }
    atomic { if :: bell_rung && KEEP(BELL_BEFORE_FIRST_ROW) -> clear_record(stuck); goto bounce :: else fi }
put_frame:
    atomic {
      forget_bias(); copy(seen, stuck);
      seen.epoch = stuck.epoch + (!entered && KEEP(FIRST_ROW_RAISING_THE_EPOCH));
      seen.dirty = stuck.dirty || MISSED_A_DEATH(stuck) && KEEP(FIRST_ROW_COMPARING_DEATHS);
      seen.request = DELEGATION + deaths;
      if :: KEEP(FRAME_BEFORE_JOURNAL) -> write_any_frame() :: else fi
    }
    atomic { OPEN_JOURNAL(tail + 1, seen.epoch) }
#if !KEEP(JOURNAL_BEFORE_RECORD)
    atomic { WRITE_TAIL }
#endif
#if !KEEP(FAREWELL_BETWEEN_PASSES)
    farewell = sender_revoked;
#endif
    atomic {  /* The commit. */
      CLOSE_JOURNAL;
      if :: !entered -> note_entry(); entered = 1 :: else fi;
      note_commit();
      assert(!guard_passed_on);  /* F1 */
      if :: seen.dirty -> seen.dirty = 0 :: skip fi  /* The row may ask to mark the column clean. */
    }
    if  /* These two share a fence. */
    :: atomic { WRITE_TAIL } atomic { seal = journal_parcel; clear_record(stuck); clear_record(seen); goto end_idle }
    :: seal = journal_parcel; atomic { WRITE_TAIL; clear_record(stuck); clear_record(seen); goto end_idle }
    fi;

bounce:
    atomic { OPEN_JOURNAL(0, 0) }
    atomic { CLOSE_JOURNAL }
    atomic { seal = journal_parcel; goto end_idle }
