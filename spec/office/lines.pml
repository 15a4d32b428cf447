/* The office, the column's rows and the sender's mailbox. */

#define MISSED_A_DEATH(r) (IS_DELEGATED(r) && r.request != DELEGATION + deaths)

byte office = NOBODY;
bit office_cut_short;        /* The dirty notice of the office's own lock. */
byte deaths;                 /* The office's cargo, with the next. */
bit serving;                 /* This term takes fenced rows. */

typedef Frame { byte end, offset }  /* The tail that covers it, and its source's offset or 0 for a plain row. */
Frame frame[RING];
byte head;
byte tail;                   /* The record's cargo. It lands with the record, but damage does not hide it. */
byte offset_at_head, opening;

bit journal_whole;
byte journal_parcel, journal_tail, journal_epoch;  /* The last two are 0 if the parcel was bounced. */
byte seal;                   /* The last parcel that the sender may take for decided. */
#ifdef FENCED
byte sent;
#else
#define sent PARCELS
#endif
bit declared, sender_revoked, farewell;

/* What the office's holder remembers. There is one at a time, so it need not be local. */
bit entered;                 /* It has committed rows here in this term, under an epoch of its own. */
bit takes_fenced_rows;

/* Only the checks read these. */
byte committed, committed_offset, decided;
bit guard_passed_on;
bit term_awaited;            /* By the repairer of the sender's guard. It stands for the term's number. */
byte terms, rows, chores;
hidden byte position;

#define OWNERS_LOCALS bit knows_source; byte known_offset, known_opening
#define NEXT_FRAME frame[tail % RING]
#define HAS_ROOM (rows < ROWS && (tail - head < RING || !KEEP(HEAD_BEFORE_REUSE)))
#define HOLDS_OFFICE (office == me)
#define OFFICE_IS_ANOTHERS (office != NOBODY && office != me)
/* Whether this peer may repair or mend a record. A tear may hide a delegation, whose steward shows in no slot. */
#define MAY_LEND(r) (!IS_DELEGATED(r) || HOLDS_OFFICE || !KEEP(ONLY_THE_OFFICE_LENDING))
#define MAY_MEND (!OFFICE_IS_ANOTHERS || !KEEP(MEND_HEEDING_THE_OFFICE))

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
    assert(holder == me && tail == committed && NEXT_FRAME.end == committed + 1);  /* J2 */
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

/* The office's holder stops being the column's. */
inline leave_column() {
  if :: entered && HOLDS_OFFICE -> entered = 0; holder = (holder == me -> NOBODY : holder) :: else fi
}

inline end_term() {
  leave_column(); forget_source();
  office = NOBODY; serving = 0; takes_fenced_rows = 0; term_awaited = 0
}
