/* One pass over one parcel, of one row. `stuck` is the record before it, and `seen` the one that it leaves. */
#ifdef FENCED
#define MAY_COMMIT (takes_fenced_rows || !serving && !KEEP(OTHER_HOLDERS_BOUNCING))
#else
#define MAY_COMMIT true
#endif
#define OPEN_JOURNAL(new_tail, epoch) \
  journal_whole = 0; journal_parcel = seal + 1; journal_tail = new_tail; journal_epoch = epoch; journal_dirty = 0
#define CLOSE_JOURNAL assert(journal_parcel == decided + 1); decided++; journal_whole = 1  /* J1 */
#define WRITE_TAIL OFFICE_WRITES(stuck, seen); show_row()

    atomic {
      skip;
and_pass:
      if
      :: term_epoch > 0 && HAS_ROOM && MAY_COMMIT -> rows++
      :: goto bounce  /* Its column is lent or full, or the row is not its source's next. */
      fi;
      if :: torn -> copy(stuck, previous) :: else -> copy(stuck, record) fi;  /* It remembers what damage hides. */
      forget_bias(); copy(seen, stuck); seen.epoch = term_epoch;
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
      assert(holder == THE_OFFICE);
      if :: !entered -> assert(NOBODY_WAS_PASSED);  /* J6 */
         holder = NOBODY; note_entry(); holder = THE_OFFICE; entered = 1 :: else fi;
      note_commit();
      assert(!guard_passed_on);  /* F1 */
      if :: seen.dirty -> seen.dirty = 0 :: skip fi;  /* The row may ask to mark the column clean. */
      journal_dirty = seen.dirty
    }
#if !KEEP(RECORD_BEFORE_SEAL)
    atomic { write_seal() }
#endif
    atomic { WRITE_TAIL; clear_record(stuck); clear_record(seen) }
    atomic { write_seal(); goto end_idle }

bounce:
    atomic { OPEN_JOURNAL(0, 0) }
    atomic { CLOSE_JOURNAL }
    atomic { write_seal(); goto end_idle }
