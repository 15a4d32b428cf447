/* One peer's rows on their way into one column, through its holders' mailboxes: src/offer and src/submit. It checks
 * O1 to O4 of src/offer/mailbox_map.hpp by what they are for:
 *
 *   each row lands once, and in order;  a receipt has the row's true position;  nothing lands after its life's sweep.
 *
 * The lock is taken in one step, since lock.pml covers it. Every other access is a step of its own.
 *
 *   HOLDERS    seats that may serve
 *   HOLDS      that they take, in all
 *   ROWS
 *   WINDOW     undecided parcels in one mailbox
 *   KILLS      revocations, of a holder or of the sender. Each goes on as a new life
 *   WITHOUT    a step to leave out
 */
#define NAMING_THE_HOLD 1            /* O1 */
#define TAKING_EACH_PARCEL_ONCE 2    /* O2 */
#define CLOSING_AFTER_A_REFUSAL 3
#define ONE_WAY_AT_A_TIME 4
#define INTENT_BEFORE_COMMIT 5       /* O3 */
#define SEAL_AFTER_COMMIT 6
#define NAMING_THE_PARCEL_IN_ITS_VERDICT 7
#define RECORD_BEFORE_VERDICTS 8
#define SETTLING_AN_INTENT 9
#define SETTLING_BY_EPOCH 10
#define OPENING_THE_MAILBOX 11       /* O4 */
#define KEEPING_A_DEAD_LIFES_OPENING 12
#define OPENING_THE_INBOX 13
#define HEEDING_FAREWELLS 14
#define FAREWELL_AFTER_COMMIT 15
#define SWEEP_WAITING 16
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(step) (WITHOUT != step)

#define NOBODY 255
#define OWN_ROW 254
#define SENDER HOLDERS
#define INTENT 0
#define SEAL (HOLDERS * WINDOW)
#define PLACES (ROWS + WINDOW + 2)
#define AT(holder, number) ((holder) * WINDOW + (number) % WINDOW)

typedef Parcel { byte name, life, epoch, row }  /* `name` is the checksum, so 0 is garbage. */
typedef Word { byte name, position }

byte epoch, owner = NOBODY, tail;  /* The record. It is serving if `serving`. */
bit serving;
Parcel frames[PLACES];
Parcel ring[HOLDERS * WINDOW];
Word verdicts[2 * HOLDERS * WINDOW];
byte base[HOLDERS], end[HOLDERS];  /* The heads. */
byte opening[HOLDERS], farewell[HOLDERS], inbox[HOLDERS];
byte revoked[HOLDERS + 1], swept;

byte holds, kills, landed, landed_at[ROWS], k;
bit own_row_written;

#define COPY(to, from) to.name = from.name; to.life = from.life; to.epoch = from.epoch; to.row = from.row
#define CLEAR(parcel) parcel.name = 0; parcel.life = 0; parcel.epoch = 0; parcel.row = 0

/* A step that a revoked life cannot take. */
#define WHEN(seat, ready, step) atomic { ready -> if :: revoked[seat] >= life -> goto ended :: else -> step fi }
#define LIVE(seat, step) WHEN(seat, true, step)

inline commit(new_tail) {
  do
  :: tail < new_tail ->
     if
     :: frames[tail].row != OWN_ROW ->
        assert(frames[tail].row == landed && frames[tail].life > swept);
        landed_at[landed] = tail; landed++
     :: else
     fi;
     tail++
  :: else -> break
  od
}

inline write_verdicts(word) {
  for (i : 0 .. WINDOW - 1) {
    if
    :: taken[i].name != 0 ->
       LIVE(me, verdicts[word + AT(me, i)].name = taken[i].name; verdicts[word + AT(me, i)].position = taken[i].position)
    :: else
    fi
  }
}

inline bid_farewell() {
  bid = revoked[SENDER];
  LIVE(me, farewell[me] = bid)
}

active [HOLDERS] proctype holder() {
  byte me = _pid, life = 1, next, last, at, bid, i;
  bit closing;
  Word taken[WINDOW];

idle:
  do
  :: inbox[me] != 0 -> LIVE(me, inbox[me] = 0)
  :: WHEN(me, owner == NOBODY && holds < HOLDS, holds++; epoch++; owner = me; closing = 0; at = tail);
     LIVE(me, inbox[me] = (KEEP(OPENING_THE_INBOX) -> life : 0));
     LIVE(me, serving = 1);
     do
     :: LIVE(me, last = end[me]; next = (next > base[me] && KEEP(TAKING_EACH_PARCEL_ONCE) -> next : base[me]));
        do
        :: WHEN(me, next < last,
             i = AT(me, next);
             if
             :: ring[i].name != me * 32 + next + 1 -> last = next  /* It has been overwritten. */
             :: else ->
                next++;
                if
                :: closing || (ring[i].epoch != epoch && KEEP(NAMING_THE_HOLD)) ||
                   (ring[i].life <= bid && KEEP(HEEDING_FAREWELLS))
                :: else ->
                   if
                   :: closing = KEEP(CLOSING_AFTER_A_REFUSAL)  /* It does not fit. */
                   :: COPY(frames[at], ring[i]); frames[at].epoch = epoch;
                      taken[i % WINDOW].name = ring[i].name; taken[i % WINDOW].position = at; at++
                   fi
                fi
             fi; i = 0)
        :: next >= last -> break
        od;
        if
        :: WHEN(me, !own_row_written, own_row_written = 1; frames[at].row = OWN_ROW; frames[at].epoch = epoch; at++)
        :: skip
        fi;
        if :: KEEP(INTENT_BEFORE_COMMIT) -> write_verdicts(INTENT) :: else fi;
        if :: !KEEP(SEAL_AFTER_COMMIT) -> write_verdicts(SEAL) :: else fi;
        if :: !KEEP(FAREWELL_AFTER_COMMIT) -> bid_farewell() :: else fi;
        LIVE(me, commit(at));
        if :: !KEEP(INTENT_BEFORE_COMMIT) -> write_verdicts(INTENT) :: else fi;
        write_verdicts(SEAL);
        atomic { for (i : 0 .. WINDOW - 1) { taken[i].name = 0; taken[i].position = 0 }; i = 0; last = 0 };
        if :: bid != revoked[SENDER] -> bid_farewell() :: skip fi
     :: LIVE(me, owner = NOBODY; serving = 0; at = 0) -> break
     od
  od;

ended:
  atomic {
    if :: owner == me -> epoch++; owner = NOBODY; serving = 0 :: else fi;  /* The repair. */
    for (i : 0 .. WINDOW - 1) { taken[i].name = 0; taken[i].position = 0 };
    life = revoked[me] + 1; next = 0; last = 0; at = 0; bid = 0; i = 0; closing = 0;
    goto idle
  }
}

#define RECEIPT(row, position) assert(row < landed && landed_at[row] == position)
#define NAMES(word, name_) (word.name == name_ || (word.name != 0 && !KEEP(NAMING_THE_PARCEL_IN_ITS_VERDICT)))

active proctype sender() {
  byte life = 1, to = NOBODY, route, number[HOLDERS], i;
  byte decided, sent;  /* Rows. Those between them have parcels, or are in doubt. */
  byte offered_as;     /* The life that sent those. */
  bit route_ended, intended;
  byte position;

choose:
  do
  :: atomic { decided == ROWS -> break }

  /* Visit: the column is free, or it is being served. */
  :: WHEN(SENDER, owner == NOBODY && (sent == decided || !KEEP(ONE_WAY_AT_A_TIME)) && sent < ROWS,
       epoch++; frames[tail].row = sent; frames[tail].life = life; frames[tail].epoch = epoch; i = tail + 1;
       commit(i); i = 0; decided++; sent++)
  :: atomic { serving && sent == decided && sent < ROWS -> to = owner; route = epoch; route_ended = 0; offered_as = life }

  /* Offer. */
  :: atomic { to != NOBODY && !route_ended && offered_as == life && sent < ROWS && sent - decided < WINDOW &&
              number[to] < 2 * ROWS -> skip };
     LIVE(SENDER, opening[to] = (KEEP(OPENING_THE_MAILBOX) -> life : 0));
     LIVE(SENDER, i = AT(to, number[to]); number[to]++;
       ring[i].name = to * 32 + number[to]; ring[i].life = life; ring[i].epoch = route; ring[i].row = sent;
       sent++; i = 0);
     LIVE(SENDER, base[to] = number[to] - (sent - decided); end[to] = number[to])

  /* Read the oldest parcel's verdict, and then the record. */
  :: atomic { sent > decided -> i = number[to] - (sent - decided) };
     LIVE(SENDER, intended = NAMES(verdicts[INTENT + AT(to, i)], to * 32 + i + 1); position = verdicts[INTENT + AT(to, i)].position);
     LIVE(SENDER,
       if
       :: intended && NAMES(verdicts[SEAL + AT(to, i)], to * 32 + i + 1) && verdicts[SEAL + AT(to, i)].position == position ->
          RECEIPT(decided, position); decided++; goto next_pass
       :: else
       fi);
     if :: !KEEP(RECORD_BEFORE_VERDICTS) -> route_ended = (epoch > route || owner == NOBODY) :: else fi;
     if
     :: !route_ended -> route_ended = (epoch > route || owner == NOBODY)
     :: route_ended && !intended -> sent = decided  /* The parcels behind it were not taken either. */
     :: route_ended && intended ->
        WHEN(SENDER, owner == NOBODY,
          if
          :: !KEEP(SETTLING_AN_INTENT) ||
             (position < tail && (frames[position].epoch == route || !KEEP(SETTLING_BY_EPOCH))) ->
             RECEIPT(decided, position); decided++
          :: else -> sent = decided
          fi)
     fi;
next_pass:
     atomic { i = 0; intended = 0; position = 0 }

  /* Close an idle mailbox. A new process in the seat would know nothing of an ended life's parcels. */
  :: WHEN(SENDER, to != NOBODY && opening[to] != 0 && (sent == decided || offered_as != life) &&
       (swept == revoked[SENDER] || !KEEP(KEEPING_A_DEAD_LIFES_OPENING)), opening[to] = 0)
  od;
  goto done;

ended:
  atomic { life = revoked[SENDER] + 1; i = 0; intended = 0; position = 0; goto choose }
done:
  skip
}

active proctype sweeper() {
  byte dead, h, serves;

end_of_sweep:
  atomic { revoked[SENDER] > swept -> dead = revoked[SENDER] }
  for (h : 0 .. HOLDERS - 1) {
    if
    :: opening[h] > swept && KEEP(SWEEP_WAITING) ->
again: serves = inbox[h];
       if
       :: serves != 0 && farewell[h] < dead -> if :: revoked[h] < serves -> goto again :: else fi
       :: else
       fi
    :: else
    fi
  }
  atomic { swept = dead; dead = 0; h = 0; serves = 0; goto end_of_sweep }
}

active proctype faults() {
end_of_faults:
  do
  :: atomic { kills < KILLS -> kills++; select (k : 0 .. HOLDERS); revoked[k]++; k = 0 }
  od
}
