/* What is checked. The protocol never reads these variables. */
#ifdef DELEGATED
byte holder = THE_OFFICE;
#else
byte holder = NOBODY;   /* From entering until the release has landed. */
#endif
byte last_epoch;
bit damaged;            /* A holder died, and no owner has marked the domain clean since. */
byte passed[PEERS];     /* 0 unless the peer has announced; then 1 + the grants to others since. */
byte orphan_seat, orphan_life;  /* Who died as holder or writer of the record as it stands. Life 0 is nobody. */
byte calm_repairs;

inline note_entry() {
  assert(holder == NOBODY);                    /* Exclusion (I1, I3). */
  assert(HOLDER_EPOCH(seen) > last_epoch);     /* Epochs rise. */
  assert(!damaged || seen.dirty);              /* The dirty notice (I4), */
  assert(kills > 0 || !seen.dirty);            /* and no alarm without a death. */
#ifdef OFFICE
  assert(lock_user_died || !seen.dirty);       /* J5 */
#endif
  holder = me;
  last_epoch = HOLDER_EPOCH(seen);
#ifdef BYPASS
  passed[me] = 0;
  for (other : 0 .. PEERS - 1) {
    passed[other] = (passed[other] > 0 -> passed[other] + 1 : 0);
    assert(passed[other] <= PEERS + 1)         /* The bypass bound (I5). */
  }
  other = 0
#endif
}

inline note_announcement() {
#ifdef BYPASS
  passed[me] = (passed[me] > 0 -> passed[me] : 1)
#else
  skip
#endif
}

inline note_orphan() { orphan_seat = me; orphan_life = life[me] }

inline note_death() {
  if :: holder == me -> holder = NOBODY; damaged = 1; note_orphan() :: else fi;
  passed[me] = 0
}

/* A writer has seen the last write, so writers take turns, and the epoch never falls (I6). */
inline note_record_write(basis, next) {
  assert((SAME(record, basis) || struck && torn && SAME(previous, basis)) && next.epoch >= record.epoch)
}

/* From here on repairs skip the seat, so what it left must have been repaired (I4). */
inline note_swept() { assert(struck || orphan_life == 0 || orphan_seat != victim || orphan_life > victim_life) }

/* Once calm, a repair starts only when nothing else can move, and a sweep only when nobody waits. More than a
 * few of them are a livelock. */
inline count_calm_repair() {
  calm_repairs++;
#ifdef OFFICE
  assert(calm_repairs <= PEERS + 2 * (kills > KILLS -> kills : KILLS) + 2)  /* The office lets go, and a repair follows. */
#else
  assert(calm_repairs <= PEERS + 2 * KILLS)
#endif
}
