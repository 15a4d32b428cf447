/* src/lock/contender.cpp, its two subclasses and splitter.cpp. Wherever the code picks a path by its habits or a
 * clock, the model takes them all. */
#define GRANTED (seen.owned && seen.seat == me && seen.request == request)
#define FAVOURITE_IS_IN \
  (MAY_HOLD(slot[seen.seat], seen.seat, seen) || REPORTS_DEATH(slot[seen.seat], seen))
#define CLAIMING (won && !seen.owned)
#define LOST_DASH (mine.dashing && KEEP(LOSER_ENDING_ITS_DASH))
#define SLOT_IS_CURRENT (mine.waiting && (CLAIMING || !mine.claiming && !LOST_DASH))
#ifdef ANY_HEIR
#define MUST_RING false
#else
#define MUST_RING (!rung)
#endif
/* A waiter blocks instead of polling a record that has nothing new for it. */
#define NEWS \
  (!SAME(record, seen) || \
   (!torn && (mine.outside || GRANTED || (!seen.owned && !tried) || (won && !FAVOURITE_IS_IN))))
#ifdef DAMAGE
#define STEPS_OUTSIDE (!calm && !won)  /* Behind a long hold. Only a hidden write could make that unsafe. */
#else
#define STEPS_OUTSIDE false
#endif
#define ACCOUNTS(at) \
  (at != me && slot[at].life > revoked[at] && (MAY_HOLD(slot[at], at, seen) || slot[at].repairing))
#define ACCOUNTED_FOR (ACCOUNTS(0) || ACCOUNTS(1) || ACCOUNTS(PEERS - 1))

#define SEE_RECORD \
  tried = tried && record.epoch == seen.epoch; won = won && record.epoch == seen.epoch; \
  rung = rung && HOLDER_EPOCH(record) == HOLDER_EPOCH(seen); copy(seen, record)
#define POST_CLAIMING \
  mine.inherited = REPORTS_DEATH(mine, seen); mine.request = request; mine.claiming = 1; \
  mine.waiting = mine.waiting && KEEP(CLAIMING_KEEPING_WAITING); mine.epoch = HOLDER_EPOCH(seen)
#ifdef WITNESS
#define VOUCH if :: !seen.owned -> vouched_epoch = HOLDER_EPOCH(seen); vouched_seat = me :: else fi;
#else
#define VOUCH
#endif
#define ENTER d_step { note_entry(); VOUCH forget_call() }; goto inside

    atomic {
      skip;
and_arrive:
      if
      :: seen.biased && claim_won
      :: !seen.biased -> claim = me; goto claim_unseen
      :: !seen.biased -> goto and_look
      :: forget_bias(); goto and_dash
      fi;
      POST_CLAIMING;
      if :: KEEP(FAVOURITE_SAYING_CLAIMING) -> write_slot() :: else fi;
      door_is_mine = 0
    }
come_back:
    atomic {
      if :: claim == me || !KEEP(FAVOURITE_READING_THE_CLAIM) -> ENTER :: else -> forget_bias(); goto look fi
    }

claim_unseen:  /* The door and the record come in one batch, so in either order. */
    if
    :: atomic { door_seen = door }
       atomic {
         SEE_RECORD;
         tried = !torn && !seen.owned;
         if
         :: tried && door_seen == OPEN_DOOR(seen) -> door_seen = 0; goto pass_door
         :: else -> door_seen = 0; drop_claim(); goto not_yet
         fi
       }
    :: atomic {
         SEE_RECORD;
         tried = !torn && !seen.owned;
         if :: tried -> goto read_door :: else -> drop_claim(); goto not_yet fi
       }
    fi;

look:
    atomic {
      skip;
and_look:
      SEE_RECORD;
      if
      :: torn -> goto not_yet
      :: !torn && mine.outside && KEEP(RECORD_AFTER_OUTSIDE) -> goto say_not_outside
      :: else
      fi;
      if
      :: seen.owned ->
         claim_won = 0; door_is_mine = 0; drop_claim();
         if :: GRANTED -> ENTER :: else -> goto not_yet fi
      :: !seen.owned && !tried -> tried = 1; goto try_splitter
      :: !seen.owned && !tried -> goto dash
      :: !seen.owned && !tried -> tried = 1; goto not_yet  /* The filter. */
      :: !seen.owned && tried -> if :: won -> goto favourite_stays_out :: else -> goto not_yet fi
      fi
    }

say_not_outside:  /* It looks again at once, and goes on without that look if the record is changing. */
    atomic { mine.outside = 0; write_slot(); if :: goto look :: goto not_yet fi }

try_splitter:
    if
    :: atomic { KEEP(CLAIM_BEFORE_DOOR) -> claim = me }
    :: atomic { !KEEP(CLAIM_BEFORE_DOOR) && door == OPEN_DOOR(seen) } -> atomic { claim = me; goto pass_door }
    :: atomic { !KEEP(CLAIM_BEFORE_DOOR) && door != OPEN_DOOR(seen) -> goto not_yet }
    fi;
read_door:
    atomic { if :: door == OPEN_DOOR(seen) || !KEEP(READING_THE_DOOR) :: else -> drop_claim(); goto not_yet fi }
pass_door:  /* The two writes may share a fence, so they land in either order. */
    if
    :: atomic { POST_CLAIMING; if :: KEEP(SAYING_CLAIMING) -> write_slot() :: else fi }
       door = (KEEP(SHUTTING_THE_DOOR) -> SIGN(HOLDER_EPOCH(seen), me) : door)
    :: door = (KEEP(SHUTTING_THE_DOOR) -> SIGN(HOLDER_EPOCH(seen), me) : door);
       atomic { POST_CLAIMING; if :: KEEP(SAYING_CLAIMING) -> write_slot() :: else fi }
    fi;
    atomic {
      if :: claim == me || !KEEP(READING_THE_CLAIM) :: else -> goto not_yet fi;
      won = 1; claim_won = 1; door_is_mine = 1;
      if :: !seen.biased || !KEEP(ASKING_THE_FAVOURITE) -> ENTER :: else fi
    }

favourite_stays_out:
    atomic {
      if
      :: seen.seat == me && REPORTS_DEATH(mine, seen) && KEEP(FAVOURITE_HEEDING_ITS_OWN_DEATH) -> goto not_yet
      :: seen.seat != me && FAVOURITE_IS_IN -> goto not_yet
      :: else -> if :: seen.seat == me || !KEEP(RECORD_AFTER_FAVOURITE) -> ENTER :: else fi
      fi
    }
    atomic { if :: SAME(record, seen) && !torn -> ENTER :: else fi }

not_yet:
    if
    :: atomic { mine.dashing && !mine.waiting && !won -> forget_bias(); tried = 0; goto and_dash }  /* Blind again. */
    :: atomic {  /* announce() */
         !SLOT_IS_CURRENT ->
         mine.request = request; mine.waiting = 1;
         if
         :: CLAIMING && KEEP(CHALLENGER_KEEPING_ITS_DASH)
         :: else -> mine.claiming = mine.claiming && CLAIMING; mine.dashing = mine.dashing && !LOST_DASH
         fi;
         forget_slot_epoch(); write_slot();
         goto not_yet
       }
    :: atomic {
         SLOT_IS_CURRENT && MUST_RING ->
         bell_rung = KEEP(RINGING); bell_seat = me;
         bell_request = (HOLDER_EPOCH(seen) == HOLDER_EPOCH(record) -> request : 0);
         rung = 1;
         note_announcement();
         goto not_yet
       }
    :: atomic {
         SLOT_IS_CURRENT && !MUST_RING && (torn || struck || STEPS_OUTSIDE) && !mine.outside && KEEP(SAYING_OUTSIDE) ->
         mine.outside = 1; write_slot(); goto not_yet
       }
    :: atomic { SLOT_IS_CURRENT && !MUST_RING && NEWS -> goto and_look }
    :: atomic {
         SLOT_IS_CURRENT && !MUST_RING && !calm && repairs < REPAIRS ->
         repairs++; copy(stuck, seen); goto and_repair
       }
    :: atomic {
         calm && timeout && !ACCOUNTED_FOR && !OFFICE_IN_THE_WAY ->
         count_calm_repair(); copy(stuck, seen); goto and_repair
       }
#ifdef OFFICE
    :: atomic {
         SLOT_IS_CURRENT && !MUST_RING && OFFICE_IN_THE_WAY && office == NOBODY && (calm || terms < TERMS) &&
         KEEP(CALLER_TAKING_THE_OFFICE) ->
         terms = terms + !calm; office = me; goto take_office
       }
    :: atomic { !calm && HOLDS_OFFICE -> close_term(); goto not_yet }
    :: atomic { calm && timeout && HOLDS_OFFICE && OFFICE_IN_THE_WAY -> count_calm_repair(); goto look_at_column }
#endif
    :: atomic {  /* withdraw(). The rest of last_try() is like a repair and a call by an idle peer. */
         !calm && TIMEOUTS ->
         if
         :: mine.request == request && KEEP(WITHDRAWING) ->
            mine.waiting = 0; mine.outside = 0; stop_claiming(); write_slot();
            mine.request = mine.request - !KEEP(NEW_REQUEST_AFTER_WITHDRAWAL)
         :: else
         fi;
         passed[me] = 0; forget_call(); forget_bias(); goto end_idle
       }
    fi;
