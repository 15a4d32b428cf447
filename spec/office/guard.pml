#ifdef FENCED
/* The sender while it holds its guard, and then whoever gets the guard's domain next. */
active proctype guard() {
  byte steward;
end_holding:
  do
  :: d_step { !calm && !declared -> declared = 1 }
  :: d_step { !calm && sent < PARCELS && (declared || !KEEP(DECLARING_FIRST)) -> sent++ }
  :: atomic { !calm && (seal == sent || !KEEP(UNLOCK_WAITING)) -> goto pass_on }
  :: atomic { !calm -> sender_revoked = 1; break }
  od;
  do  /* The guard's repairer. */
  :: !declared || !term_fenced || farewell || !KEEP(AWAITING_THE_TERM) -> break
  :: atomic { declared && term_fenced && office != NOBODY && KEEP(REVOKING_A_SLOW_STEWARD) -> kills++; steward = office }
     revoke[steward] ! 0
  :: atomic {  /* It takes the office itself. Anybody's term can be cut short, so this one may as well be one step. */
       declared && term_fenced && office == NOBODY ->
       if :: KEEP(AWAITING_THE_REDO) :: else -> break fi;
       if :: JOURNAL_IS_AHEAD -> redone(record); land(repaired); show_row() :: else fi;
       if :: journal_whole && journal_parcel > seal -> write_seal() :: else fi;
       term_open = 0; term_fenced = 0
     }
  od;
pass_on:
  atomic { steward = 0; guard_passed_on = 1 }
}
#endif
