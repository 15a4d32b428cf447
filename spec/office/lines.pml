/* The office, the column's rows and the sender's mailbox. */

#define CLEAR 0
#define PASSING 1
#define HOLDING 2
#define LEAVING 3

byte office = NOBODY;
bit term_open, term_fenced;  /* The term line. The second stays until the redo of a term that took fenced rows. */
#ifdef DELEGATED
byte office_slot = HOLDING;
#else
byte office_slot;
#endif
byte free_epoch;             /* The rest of that slot. Here it stands for the slot's tail too. */

typedef Frame { byte end, offset }  /* The tail that covers it, and its source's offset or 0 for a plain row. */
Frame frame[RING];
byte head;
byte tail;                   /* The record's cargo. It lands with the record, but damage does not hide it. */
byte offset_at_head, opening;

bit journal_whole, journal_dirty;
byte journal_parcel, journal_tail, journal_epoch;  /* The last two are 0 if the parcel was bounced. */
byte seal;                   /* The last parcel that the sender may take for decided. */
#ifdef FENCED
byte sent;
#else
#define sent PARCELS
#endif
bit declared, sender_revoked, farewell;

/* What the office's holder remembers. There is one at a time, so it need not be local. */
byte term_epoch;             /* 0 unless it may commit rows in the column. */
bit entered;                 /* It has done so under that epoch. */
bit serving, takes_fenced_rows;
bit look_torn, look_rung, door_open;

/* Only the checks read these. */
byte committed, committed_offset, decided;
bit guard_passed_on;
bit lock_user_died;
byte terms, moves, rows, chores;
hidden byte position;

#define OWNERS_LOCALS bit knows_source; byte known_offset, known_opening
#define NEXT_FRAME frame[tail % RING]
#define HAS_ROOM (rows < ROWS && (tail - head < RING || !KEEP(HEAD_BEFORE_REUSE)))
#define HOLDS_OFFICE (office == me)
#define OFFICE_IN_THE_WAY (IS_DELEGATED(record) || office_slot != CLEAR && (!record.owned || torn))
#define NOBODY_WAS_PASSED (passed[0] <= 1 && passed[1] <= 1 && passed[PEERS - 1] <= 1)
#define JOURNAL_COUNTS (journal_whole || !KEEP(REDOING_ONLY_A_WHOLE_JOURNAL))
#define JOURNAL_IS_AHEAD (JOURNAL_COUNTS && IS_DELEGATED(record) && journal_tail > tail && journal_epoch >= record.epoch)

inline forget_source() { knows_source = 0; known_offset = 0; known_opening = 0 }

/* Whatever a new owner knows of the source, it learns from the column. Nobody else writes meanwhile. */
inline learn_source() {
  if
  :: !knows_source ->
     knows_source = 1; known_opening = opening; known_offset = offset_at_head;
     position = (KEEP(ROLLING_FORWARD) -> head : tail);
     do
     :: position < tail ->
        known_offset = (frame[position % RING].offset > 0 -> frame[position % RING].offset : known_offset);
        position++
     :: else -> break
     od
  :: else
  fi;
  assert(tail == committed)  /* J3 */
}

/* Any row that the owner would accept is taken to be on its way: a plain one, or the source's next. */
inline write_frame(of_source) {
  d_step {
    learn_source();
    assert(NEXT_FRAME.end <= head || NEXT_FRAME.end > committed);  /* J2 */
    NEXT_FRAME.end = tail + 1;
    NEXT_FRAME.offset = (of_source -> known_offset + 1 : 0)
  }
}
inline write_any_frame() { if :: write_frame(true) :: CHORES > 0 -> write_frame(false) fi }

inline note_commit() {
  d_step {
    assert(tail == committed && NEXT_FRAME.end == committed + 1);  /* J2 */
    if
    :: NEXT_FRAME.offset > 0 ->
       assert(NEXT_FRAME.offset == committed_offset + 1 && known_opening == opening);  /* S1 */
       committed_offset++; known_offset++
    :: else
    fi;
    committed++
  }
}

inline move_tail(to) { assert(to >= tail && to <= committed); tail = to }  /* J2 */

/* With the write of the record that covers the journal's row. */
inline show_row() {
  assert(!guard_passed_on);  /* F1 */
  move_tail(journal_tail); damaged = damaged && record.dirty
}

inline redone(behind) {
  copy(repaired, behind);
  repaired.epoch = (KEEP(REDOING_THE_EPOCH) -> journal_epoch : behind.epoch); repaired.dirty = journal_dirty
}

inline write_seal() {
  seal = journal_parcel;
  assert(seal <= decided);  /* J1 */
  assert(tail >= journal_tail)  /* J4 */
}

inline forget_column() {
  term_epoch = 0; entered = 0;
  if :: KEEP(FORGETTING_AT_LENDING) -> forget_source() :: else fi
}

inline forget_move() { look_torn = 0; look_rung = 0; door_open = 0; claim = (claim == THE_OFFICE -> NOBODY : claim) }

inline leave_office() { forget_column(); forget_source(); forget_move(); office = NOBODY; serving = 0; takes_fenced_rows = 0 }

inline close_term() { leave_office(); term_open = 0; term_fenced = 0 }

/* A tear is left to the office's next holder, and not to the sweep. */
#define OFFICE_WRITES(basis, next) \
  note_record_write(basis, next); \
  if \
  :: d_step { land(next) } \
  :: !calm && kills < KILLS && MORTAL(me) -> kills++; torn = 1; die(); goto end_dead \
  fi
