/* The beginning of a term. */
#define GO_ON if :: request == 0 -> goto end_idle :: else -> goto not_yet fi

take_office:
    atomic { if :: term_open -> term_fenced = term_fenced && KEEP(FENCED_UNTIL_REDONE) :: else -> term_open = 1; goto begun fi }
    atomic { if :: JOURNAL_IS_AHEAD && KEEP(REDOING_THE_RECORD) -> copy(stuck, record) :: else -> goto redo_seal fi }
    atomic { redone(stuck); OFFICE_WRITES(stuck, repaired); show_row() }
redo_seal:
    atomic {
      if :: JOURNAL_COUNTS && journal_parcel > seal && KEEP(REDOING_THE_SEAL) -> write_seal() :: else fi;
      term_fenced = 0;
begun:
      if :: request == 0 -> goto end_idle :: else -> goto look_at_column fi
    }

#ifdef FENCED
start_serving:  /* A steward with a life of its own. Any other holder bounces fenced rows. */
    atomic { serving = 1; term_fenced = 1; takes_fenced_rows = !sender_revoked || !KEEP(READING_THE_REVOCATIONS); goto end_idle }
#endif
