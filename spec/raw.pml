/* Plain bytes in two domains: transactions (src/column/redo.hpp) and a reader with no lock (src/raw/glance.hpp).
 * Each statement or `atomic` block is one access. lock.pml covers the lock, so here it is one step, which like an idle
 * or a biased acquire leaves the record as it was. Domain 0 decides for domain 1.
 *
 *   HOLDS      by both peers, each of one domain or of both
 *   KILLS      at any step
 *   READER     a reader peeks at that domain once, at any time
 *   PROMISES   a reader of rows looks once at what the decider promises
 *   WITHOUT    a step to leave out
 */
#define SAYING_WRITING 1
#define SAYING_WRITING_AFTER_A_CRASH 2
#define WRITING_UNTIL_THE_RELEASE 3
#define HEEDING_THE_PHASE 4
#define READING_THE_RECORD_AGAIN 5
#define LAYING_THE_REDO_OVER 6
#define AREA_BEFORE_RECORD 7
#define PREPARING_BEFORE_THE_COMMIT 8
#define FOLLOWER_BEFORE_DECIDER 9
#define APPLYING_BEFORE_ENDING 10
#define ASKING_THE_DECIDER 11
#define DELIVERING 12
#define PROMISE_BEFORE_DELIVERY 13
#define DELIVERING_ONLY_TO_THE_PREPARED 14
#define ENDING_UNDER_THE_CATALOGUE 15
#define FIRST_LINE_BEFORE_RECORD 16
#define READING_AN_INHERITED_REDO_AGAIN 17
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(step) (WITHOUT != step)

#define NOBODY 2
#define DEAD 3
#define me _pid

mtype = { none, writing, redo };
typedef Record { byte epoch; bit owned; mtype phase = none }
typedef Area { byte value; byte epoch; byte promised; bit follows }  /* No two have one value. */
typedef Pair { byte word[2] }

Record record[2];
Area area[2];
Pair bytes[2];
byte delivered, blank;  /* One line of domain 1. Its owner writes `blank`, and the catalogue's owner the other. */
byte holder[2] = NOBODY, catalogue = NOBODY;

Pair truth[2], left[2];  /* What an owner must find, and what the last one left. */
byte last_committed, true_blank, values, holds, kills;
bit killed[2];

#define holder_epoch(d) (record[d].epoch + 1 - record[d].owned)

#define post(d, next) d_step { record[d].epoch = holder_epoch(d); record[d].owned = 1; record[d].phase = next }
#define leave(d) left[d].word[0] = truth[d].word[0]; left[d].word[1] = truth[d].word[1]
#define forget(copy) copy.value = 0; copy.epoch = 0; copy.promised = 0; copy.follows = 0
#define assign(copy, d) \
  copy.value = area[d].value; copy.epoch = area[d].epoch; copy.promised = area[d].promised; copy.follows = area[d].follows

/* With no lock. The copy's value is 0 if no redo is in force. */
inline standing_redo(d, copy) {
  do
  :: first = area[d].value;
     if :: record[d].phase != redo -> d_step { forget(copy); first = 0 }; break :: record[d].phase == redo fi;
     atomic { assign(copy, d); if :: copy.value == first || !KEEP(FIRST_LINE_BEFORE_RECORD) -> first = 0; break :: else fi }
  od;
  skip
}

inline decide(copy) {
  if
  :: !copy.follows || !KEEP(ASKING_THE_DECIDER) -> committed = 1
  :: else ->
     committed = !KEEP(PROMISE_BEFORE_DELIVERY) && delivered == copy.epoch;
     standing_redo(0, other);
     d_step {
       committed = committed || other.promised == copy.epoch || (KEEP(PROMISE_BEFORE_DELIVERY) && delivered == copy.epoch);
       forget(other)
     }
  fi
}

inline apply(d, new) { bytes[d].word[0] = new; bytes[d].word[1] = new }
inline end_redo(d) { post(d, (KEEP(WRITING_UNTIL_THE_RELEASE) -> writing : none)); said[d] = 1 }
inline apply_and_end(d, new) {
  if :: KEEP(APPLYING_BEFORE_ENDING) -> apply(d, new); end_redo(d) :: else -> end_redo(d); apply(d, new) fi
}

inline deliver(epoch_of_follower) {
  atomic { catalogue == NOBODY -> catalogue = me }
  standing_redo(1, other);
  if
  :: other.epoch == epoch_of_follower || !KEEP(DELIVERING_ONLY_TO_THE_PREPARED) ->
     first = blank;
     d_step { delivered = epoch_of_follower; blank = first; first = 0; assert(blank == true_blank) }
  :: else
  fi;
  d_step { catalogue = NOBODY; forget(other) }
}

/* What every use of a guard does first. */
inline finish(d) {
  if
  :: record[d].phase == redo ->
     d_step { assign(mine, d) }
     if :: mine.promised && KEEP(DELIVERING) -> deliver(mine.promised) :: else fi;
     decide(mine);
     if :: committed -> apply(d, mine.value) :: else fi;
     atomic { !mine.follows || !KEEP(ENDING_UNDER_THE_CATALOGUE) || catalogue == NOBODY -> post(d, none); forget(mine) }
  :: else
  fi;
  d_step { committed = 0; assert(bytes[d].word[0] == truth[d].word[0] && bytes[d].word[1] == truth[d].word[1]) }
}

inline write(d) {
  if
  :: !said[d] && KEEP(SAYING_WRITING) && (record[d].phase == none || KEEP(SAYING_WRITING_AFTER_A_CRASH)) ->
     post(d, writing)
  :: else
  fi;
  d_step { values++; value = values; bytes[d].word[0] = value; truth[d].word[0] = value }
  d_step { bytes[d].word[1] = value; truth[d].word[1] = value; value = 0; if :: d == 1 -> blank++; true_blank++ :: else fi }
}

inline put_area(d, promise, is_follower) {
  d_step { area[d].value = value; area[d].epoch = holder_epoch(d); area[d].promised = promise * holder_epoch(1); area[d].follows = is_follower }
}

inline prepare() { put_area(1, 0, 1); post(1, redo) }

inline commit(both) {
  d_step {
    post(0, redo);
    last_committed = value;
    truth[0].word[0] = value; truth[0].word[1] = value;
    if :: both -> truth[1].word[0] = value; truth[1].word[1] = value :: else fi
  }
}

inline transact(both) {
  d_step { values++; value = values }
  if :: KEEP(AREA_BEFORE_RECORD) -> put_area(0, both, 0) :: else fi;
  if :: both && KEEP(PREPARING_BEFORE_THE_COMMIT) -> prepare() :: else fi;
  commit(both);
  if :: !KEEP(AREA_BEFORE_RECORD) -> put_area(0, both, 0) :: else fi;
  if :: both && !KEEP(PREPARING_BEFORE_THE_COMMIT) -> prepare() :: else fi;
  if :: both && KEEP(FOLLOWER_BEFORE_DECIDER) -> apply_and_end(1, value) :: else fi;
  apply_and_end(0, value);
  if :: both && !KEEP(FOLLOWER_BEFORE_DECIDER) -> apply_and_end(1, value) :: else fi;
  value = 0
}

inline lock(d) { atomic { holder[d] == NOBODY -> holder[d] = me } }

/* The record is left free, or owned by an heir that has yet to enter. */
inline pass_on(domain, skipped) {
  record[domain].epoch = holder_epoch(domain) + skipped;
  if :: record[domain].owned = 0 :: record[domain].epoch++; record[domain].owned = 1 fi;
  holder[domain] = NOBODY
}

inline unlock(d) {
  atomic {
    if :: record[d].phase == writing -> record[d].phase = none :: else fi;
    leave(d); said[d] = 0; pass_on(d, 0)
  }
}

active [2] proctype peer() {
  Area mine, other;
  byte first, value;
  bit d, committed, said[2];

end:
  atomic {
    holds < HOLDS -> holds++;
    killed[me] = 0; forget(mine); forget(other); first = 0; value = 0; d = 0; committed = 0; said[0] = 0; said[1] = 0
  }
  {
    if
    :: atomic { if :: d = 0 :: d = 1 fi }
       lock(d);
       if
       :: finish(d); if :: write(d) :: d == 0 -> transact(0) :: skip fi
       :: skip
       fi;
       unlock(d)
    :: lock(0); lock(1); finish(0); finish(1); transact(1); unlock(1); unlock(0)
    fi
  } unless { killed[me] };
  goto end
}

active proctype faults() {
  bit victim, d;
end:
  do
  :: atomic {
       kills < KILLS && (holder[0] == victim || holder[1] == victim) -> kills++; killed[victim] = 1;
       if :: catalogue == victim -> catalogue = NOBODY :: else fi;
       if :: holder[0] == victim -> holder[0] = DEAD; leave(0) :: else fi;
       if :: holder[1] == victim -> holder[1] = DEAD; leave(1) :: else fi
     }
  :: atomic { holder[d] == DEAD -> pass_on(d, 1) }  /* A repair, which keeps the phase. */
  :: d_step { kills < KILLS -> victim = 1 - victim }
  :: d_step { holder[1 - d] == DEAD -> d = 1 - d }
  od
}

#ifdef PROMISES
active proctype reader_of_rows() {
  Area other;
  byte first;

  standing_redo(0, other);
  assert(other.value <= last_committed)
}
#endif

#ifdef READER
#define d READER
active proctype reader() {
  Record seen;
  Area mine, other;
  Pair copy, expected;
  byte first, inherited;
  bit committed;

  atomic {
    !record[d].owned || record[d].phase == none || holder[d] == DEAD || !KEEP(HEEDING_THE_PHASE) ||
        (record[d].phase == redo && area[d].epoch < record[d].epoch) ->
    if :: record[d].owned && record[d].phase == redo && holder[d] != DEAD -> inherited = area[d].value :: else fi;
    seen.epoch = record[d].epoch; seen.owned = record[d].owned; seen.phase = record[d].phase;
    expected.word[0] = left[d].word[0]; expected.word[1] = left[d].word[1]
  }
  if
  :: seen.phase == redo && KEEP(LAYING_THE_REDO_OVER) ->
     standing_redo(d, mine);
     if :: mine.value -> decide(mine) :: else -> goto end fi
  :: else
  fi;
  copy.word[0] = (committed -> mine.value : bytes[d].word[0]);
  copy.word[1] = (committed -> mine.value : bytes[d].word[1]);
  atomic {
    (seen.epoch == record[d].epoch && seen.owned == record[d].owned && seen.phase == record[d].phase &&
     (!inherited || inherited == area[d].value || !KEEP(READING_AN_INHERITED_REDO_AGAIN))) ||
        !KEEP(READING_THE_RECORD_AGAIN) ->
    assert(copy.word[0] == expected.word[0] && copy.word[1] == expected.word[1])
  }
end:
  false
}
#endif
