/* The domain's lines and the control plane. cell.pml justifies reading a record or a slot in one step. */
#define me _pid
#define NOBODY 255

typedef Record { byte epoch, seat, request, cursor; bit owned, dirty, biased }
typedef Slot { byte life, request, epoch; bit waiting, claiming, dashing, inherited, repairing, outside, torn }

/* Of office.pml. The office's records have a request that no call uses. */
#define THE_OFFICE 254
#define DELEGATION 100
#define IS_DELEGATED(r) (r.owned && r.request == DELEGATION)
#ifdef DELEGATED
typedef Delegated { byte epoch = 2, seat, request = DELEGATION, cursor; bit owned = 1, dirty, biased }
Delegated record;
#else
Record record;
#endif
bit torn;                    /* The last writer of the record died halfway. Readers get the old value. */
Record previous;             /* With DAMAGE: what the last write replaced, or once it has struck, what it hides. */
Slot slot[PEERS];
byte claim = NOBODY;         /* A seat. The claim's epoch only feeds the filter, which here may say anything. */
byte door;
byte vouched_epoch, vouched_seat;  /* Sign::inside(). Here it is there from the entry on, and nothing erases it. */
bit bell_rung;
byte bell_seat, bell_request;  /* The request is 0 unless the ring is for the record's present holder. */

byte life[PEERS] = 1, revoked[PEERS], swept[PEERS];
byte calls, kills, repairs;
bit calm, struck;
hidden byte scratch;
hidden Record repaired;

#define SIGN(epoch, seat) ((epoch) * PEERS + (seat))
#define OPEN_DOOR(r) SIGN(r.epoch, r.seat)
#define HOLDER_EPOCH(r) (r.epoch + 1 - r.owned)
#define SAME(a, b) (a.epoch == b.epoch && a.owned == b.owned)  /* Enough, since each write raises one (I6). */

#define DASHES(s, at) (s.dashing && s.life > swept[at])  /* Slot::expire() */
#define TORN(s, at) (s.torn && s.life > swept[at])
#define NAMED(s, at, r) \
  (r.request == s.request && (s.waiting || s.claiming || DASHES(s, at) && KEEP(DASH_HOLDING_ITS_COMMIT)))
#define MAY_HOLD(s, at, r) \
  (r.owned -> r.seat == at && (TORN(s, at) || NAMED(s, at, r)) \
           : TORN(s, at) || DASHES(s, at) || s.claiming && s.epoch == HOLDER_EPOCH(r))
#define REPORTS_DEATH(s, r) (s.inherited && s.epoch == HOLDER_EPOCH(r))

#define LIVE(seat) (life[seat] > revoked[seat])
#define PRESENT(seat) (life[seat] > swept[seat])
#define UNSWEPT(seat) (revoked[seat] > swept[seat])
#define ANY_UNSWEPT (UNSWEPT(0) || UNSWEPT(1) || UNSWEPT(PEERS - 1))
#define WAITS(seat) (slot[seat].waiting && slot[seat].life > revoked[seat])
#define NOBODY_WAITS (!WAITS(0) && !WAITS(1) && !WAITS(PEERS - 1))

inline copy(to, from) {
  d_step {
    to.epoch = from.epoch; to.seat = from.seat; to.request = from.request; to.cursor = from.cursor;
    to.owned = from.owned; to.dirty = from.dirty; to.biased = from.biased
  }
}

inline write_slot() {
  d_step {
    slot[me].life = mine.life; slot[me].request = mine.request; slot[me].epoch = mine.epoch;
    slot[me].waiting = mine.waiting; slot[me].claiming = mine.claiming; slot[me].dashing = mine.dashing;
    slot[me].inherited = mine.inherited; slot[me].repairing = mine.repairing;
    slot[me].outside = mine.outside; slot[me].torn = 0
  }
}

/* The rest zero what will not be read again, so that states which differ only there count as one. */
inline clear_record(r) {
  d_step { r.epoch = 0; r.seat = 0; r.request = 0; r.cursor = 0; r.owned = 0; r.dirty = 0; r.biased = 0 }
}
inline clear_slot(s) {
  d_step {
    s.life = 0; s.request = 0; s.epoch = 0;
    s.waiting = 0; s.claiming = 0; s.dashing = 0; s.inherited = 0; s.repairing = 0; s.outside = 0
  }
}
inline drop_claim() { claim = (claim == me && !claim_won -> NOBODY : claim) }
inline forget_call() {
  d_step { request = 0; tried = 0; won = 0; rung = 0; door_seen = 0; drop_claim(); victim = 0; victim_life = 0 }
}
inline forget_bias() {
  d_step { clear_record(seen); claim_won = 0; door_is_mine = 0; drop_claim() }
}
inline forget_suspect() { other_life = 0; suspect_holds = 0; suspect_repairs = 0 }
inline forget_repair() {
  d_step {
    clear_record(stuck); forget_suspect(); holder_died = 0; writer_died = 0; other = 0; heir = 0; heir_request = 0;
    second = 0; second_request = 0
  }
}
inline forget_slot_epoch() { mine.epoch = (mine.claiming || mine.inherited -> mine.epoch : 0) }

inline stop_claiming() { mine.claiming = 0; mine.dashing = 0; forget_slot_epoch() }
