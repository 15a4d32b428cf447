/* Those that never take this column's lock. */

#ifdef READER
active proctype reader() {
  byte least, got;
  atomic { least = committed; got = tail; if :: IS_DELEGATED(record) :: else -> goto answer fi }
  atomic { if :: frame[got % RING].end == got + 1 && KEEP(READING_THE_JOURNAL) :: else -> goto no_frame fi }
  atomic { got = (journal_whole && journal_tail > got -> journal_tail : got) }
  atomic { got = (tail > got && KEEP(READING_THE_TAIL_AGAIN) -> tail : got); goto answer }
no_frame:  /* It may have been committed, covered and erased since the record was read. */
  atomic { got = (tail > got && KEEP(READING_THE_TAIL_AFTER_NO_FRAME) -> tail : got) }
answer:
  atomic { assert(least <= got && got <= committed); least = 0; got = 0 }  /* J4 */
}
#endif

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
  /* The guard's repairer. */
  atomic { term_awaited = declared && serving && KEEP(AWAITING_THE_TERM) }
  if
  :: !term_awaited || farewell
  :: atomic { term_awaited && !farewell && KEEP(REVOKING_A_SLOW_STEWARD) -> kills++; steward = office }
     revoke[steward] ! 0
  fi;
pass_on:
  atomic { steward = 0; term_awaited = 0; guard_passed_on = 1 }
}
#endif
