/* An office's own lock: src/lock/office/term.cpp. It checks that one life holds it at a time (T1), that no pass
 * begins over one that is half done, and that a closed term has none (T2). What the holder does is in office.pml.
 *
 *   PEERS
 *   TRIES      by all peers
 *   KILLS      revocations, between any two accesses. The seat's next life then begins
 *   DAMAGE     flags or term lines that turn to garbage
 *   WITHOUT    a step to leave out
 */
#define FLAG_BEFORE_READING 1
#define NAMING_THE_LIFE 2  /* Pass a flag once any life of its seat is revoked. */
#define HEEDING_DAMAGED_FLAGS 3
#define READING_ITS_OWN_FLAG 4
#define TERM_AFTER_FLAGS 5
#define REDOING 6
#define DAMAGE_MEANING_OPEN 7
#define CLOSING_BEFORE_LOWERING 8
#define OPENING_BEFORE_PASSES 9
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(step) (WITHOUT != step)

#define me _pid
#define GARBAGE 255
#define CLOSED 0
#define OPEN 1

byte flag[PEERS];  /* The life that has raised it, or 0. */
byte revoked[PEERS];
bool seated[PEERS];
byte term;
bool half_done;    /* A pass is. */
byte holders, tries, kills, damage;

/* A revoked life writes nothing more, so it may as well stop. */
#define ACCESS(what) \
  atomic { \
    if \
    :: kills < KILLS -> kills++; revoked[me]++; seated[me] = false; holders = holders - holds; goto next \
    :: what \
    fi \
  }

active [PEERS] proctype candidate() {
  byte other, seen, damaged, previous;
  bool holds;

end:
  do
  :: atomic { tries < TRIES -> tries++; seated[me] = true; previous = (KEEP(TERM_AFTER_FLAGS) -> 0 : term) }
     ACCESS(flag[me] = (KEEP(FLAG_BEFORE_READING) -> revoked[me] + 1 : 0));
     for (other : 0 .. PEERS - 1) {
       ACCESS(seen = (other == me -> 0 : flag[other]));
       atomic {
         if
         :: seen == GARBAGE && seated[other] && KEEP(HEEDING_DAMAGED_FLAGS) -> goto lower
         :: seen == GARBAGE && !seated[other] -> damaged = other + 1
         :: seen != GARBAGE && seen > revoked[other] && (KEEP(NAMING_THE_LIFE) || revoked[other] == 0) -> goto lower
         :: else
         fi;
         seen = 0
       }
     }
     if :: !KEEP(FLAG_BEFORE_READING) -> flag[me] = revoked[me] + 1 :: else fi;
     if :: flag[me] != revoked[me] + 1 && KEEP(READING_ITS_OWN_FLAG) -> goto lower :: else fi;
     ACCESS(previous = (KEEP(TERM_AFTER_FLAGS) -> term : previous); holds = true; holders++; assert(holders == 1));
     if :: damaged != 0 -> ACCESS(flag[damaged - 1] = 0) :: else fi;
     if
     :: (previous == OPEN || (previous == GARBAGE && KEEP(DAMAGE_MEANING_OPEN))) && KEEP(REDOING) ->
        ACCESS(half_done = false)
     :: else
     fi;
     ACCESS(term = (KEEP(OPENING_BEFORE_PASSES) -> OPEN : term));
     ACCESS(assert(!half_done); half_done = true);
     if
     :: ACCESS(half_done = false);
        if :: !KEEP(CLOSING_BEFORE_LOWERING) -> atomic { flag[me] = 0; holds = false; holders-- } :: else fi;
        ACCESS(term = CLOSED)
     :: skip  /* It gives up in the middle of the pass. */
     fi;
lower:
     ACCESS(flag[me] = 0; holders = holders - holds);
next:
     atomic { other = 0; seen = 0; damaged = 0; previous = 0; holds = false }
  od
}

active proctype memory() {
  byte line;
end:
  do
  :: atomic { damage < DAMAGE -> damage++; select (line : 0 .. PEERS - 1); flag[line] = GARBAGE; line = 0 }
  :: atomic { damage < DAMAGE -> damage++; term = GARBAGE }
  :: assert(term != CLOSED || !half_done)
  od
}
