/* src/lock/release.cpp. `seen` is the record under which this peer is inside. */
#define next stuck  /* The record that it will leave. A holder repairs nothing, so the variable is free. */

/* Leaves `turn` at the lowest live seat from `first` on that is not this peer's, or at PEERS. */
#define TURN_FROM(turn, first) \
  turn = first; \
  do :: turn < PEERS && (turn == me || !LIVE(turn)) -> turn++ :: else -> break od
#define OTHER_SEAT_AFTER(seat) (seat + 1 + (seat + 1 == me))
/* An heir may have read these slots as it entered. If they end the round, the same release begins the next. */
#define FORESEEN (seen.owned && seen.cursor == me + 1 && !rung)
/* waiter_in(). A waiter whose life is revoked may not be known to be. */
#define WAITER_IN(seat, its_request) \
  if \
  :: slot[seat].waiting -> its_request = slot[seat].request \
  :: !WAITS(seat) \
  fi
#define CLEAR_BELL bell_rung = 0; bell_seat = 0; bell_request = 0
/* A ring for this epoch may be trusted. Otherwise the ringer's slot is to be asked, which a request of NOBODY
 * stands for. A torn bell offers no heir. */
#define READ_BELL \
  if \
  :: bell_rung && bell_request > 0 && bell_seat != me -> heir = bell_seat; heir_request = bell_request \
  :: bell_rung && bell_seat != me -> heir = bell_seat; heir_request = NOBODY \
  :: skip \
  fi
#define SLOT_GOES_FIRST (!KEEP(RECORD_BEFORE_SLOT) && mine.waiting || !KEEP(DASHING_UNTIL_RELEASED) && mine.dashing)
#define SLOT_IS_BUSY (mine.waiting || mine.dashing && KEEP(WINNER_ENDING_ITS_DASH))

inside:
    if
    :: atomic {  /* commit(). After a grant it changes only the cargo. */
         !seen.owned ->
         copy(next, seen);
         next.epoch++; next.owned = 1; next.biased = 0; next.seat = me;
         next.request = (KEEP(COMMIT_NAMING_THE_REQUEST) -> mine.request : 0);
         WRITE_RECORD(seen, next);
         copy(seen, next); clear_record(next);
         goto inside
       }
#ifdef OFFICE
    :: atomic { !calm && seen.owned && HAS_ROOM -> rows++; goto append }
    :: atomic { !calm && chores < CHORES -> chores++; goto chore }
#endif
#ifdef LOANS
    :: atomic { heir = 0; heir_request = DELEGATION; goto release }  /* hand_back() */
#endif
#ifdef ANY_HEIR
    :: atomic {
         select (other : 0 .. PEERS - 1);
         if
         :: other != me && slot[other].waiting ->
            heir = other; heir_request = slot[other].request; other = 0; goto release
         :: other != me -> heir = other; heir_request = NOBODY; other = 0; goto release
         :: other = 0; goto free
         fi
       }
    fi;
#else
    :: atomic {  /* choose_heir() */
         TURN_FROM(other, (seen.cursor == 0 -> PEERS : seen.cursor));
         if :: other < PEERS -> goto move_cursor :: else -> goto and_rest fi
       }
    fi;
rest:
    atomic {
      skip;
and_rest:
      other = 0; next.cursor = 0;
      if :: !bell_rung -> goto free :: else fi;
      READ_BELL;
      rung = 1  /* Here: the bell has been read. */
    }
    atomic {
      if :: KEEP(CLEARING_THE_BELL_BEFORE_SLOTS) -> CLEAR_BELL :: else fi;
      TURN_FROM(other, 0);
      if :: other == PEERS -> goto ask_bell :: else fi
    }
move_cursor:  /* One slot, or over a network a batch, whose reads come in either order. */
    if
    :: atomic {
         second == 0 && OTHER_SEAT_AFTER(other) < PEERS ->
         TURN_FROM(second, other + 1);
         if :: second < PEERS -> WAITER_IN(second, second_request) :: else -> second = 0 fi;
         goto move_cursor
       }
    :: atomic {
         WAITER_IN(other, turn_request);
         if
         :: turn_request == 0 && second > 0 -> other = second; turn_request = second_request
         :: else
         fi;
         second = 0; second_request = 0;
         next.cursor = (KEEP(STOPPING_THE_CURSOR_AT_THE_HEIR) -> other + 1 : PEERS);
         if
         :: turn_request > 0 ->
            heir = other; heir_request = turn_request; turn_request = 0; other = 0; rung = 0; goto release
         :: else
         fi;
         TURN_FROM(other, other + 1);
         if
         :: other < PEERS -> goto move_cursor
         :: other == PEERS && FORESEEN -> goto rest
         :: other = 0
         fi
       }
    fi;
ask_bell:
    atomic {
      if :: rung && !KEEP(CLEARING_THE_BELL_BEFORE_SLOTS) -> CLEAR_BELL :: else fi;
      if
      :: !rung -> READ_BELL
      :: rung
#ifdef OLD_RINGS
      :: mine.waiting ->  /* A ring taken on trust: any request of another seat. One that is left "claiming" never rang. */
         select (heir : 0 .. PEERS - 1);
         heir = (heir == me -> (me + 1) % PEERS : heir);
         heir_request = slot[heir].request - (slot[heir].claiming && !slot[heir].waiting);
         do :: heir_request > 1 -> heir_request-- :: break od;
         heir = (heir_request > 0 -> heir : 0)
#endif
      fi;
      other = 0; rung = 0;
      if :: heir_request == 0 -> goto free :: heir_request == NOBODY :: else -> goto release fi
    }
    atomic {
      if
      :: slot[heir].waiting -> heir_request = slot[heir].request; goto release
      :: else -> heir = 0; heir_request = 0
      fi
    }
#endif

free:
    atomic {
      if
      :: door_is_mine || !KEEP(DOOR_BEFORE_RECORD)
      :: KEEP(DOOR_BEFORE_RECORD) -> door = SIGN(HOLDER_EPOCH(seen), me)
      fi;
      door_is_mine = 0
    }
release:
    if
    :: atomic { SLOT_GOES_FIRST -> mine.waiting = 0; mine.dashing = 0; write_slot(); goto release }
    :: atomic {
         !SLOT_GOES_FIRST ->
         next.owned = heir_request > 0;
         next.epoch = HOLDER_EPOCH(seen) + next.owned;
         next.seat = (next.owned -> heir : me);
         next.request = heir_request;
         if :: next.biased = claim_won && !next.owned :: next.biased = 0 fi;
         if :: next.dirty = seen.dirty :: next.dirty = 0 fi;  /* The owner may have marked it clean. */
         WRITE_RECORD(seen, next);
         holder = NOBODY;
#ifdef OFFICE
         forget_source();
#endif
         damaged = damaged && next.dirty;
         if :: next.biased -> copy(seen, next) :: else -> forget_bias() fi;
         door_seen = (KEEP(DOOR_BEFORE_RECORD) || next.owned -> 0 : OPEN_DOOR(next));
         forget_repair();
         if :: !SLOT_IS_BUSY && door_seen == 0 -> goto end_idle :: else fi
       }
    fi;
    atomic {
      if :: door_seen > 0 -> door = door_seen; door_seen = 0 :: else fi;
      if :: SLOT_IS_BUSY -> mine.waiting = 0; stop_claiming(); write_slot() :: else fi;
      goto end_idle
    }
