/* Repairers that can be fenced while their peers live on: src/lock/repair.cpp and src/membership/repair_lives.cpp.
 * It checks that the record has one writer at a time (I6). Holders are in lock.pml.
 *
 * A write through a repair life is sent, and lands later unless that life has been revoked. Meanwhile its sender may
 * wait for it, or give up.
 *
 *   PEERS
 *   REPAIRS    begun, by all peers
 *   FENCES     revocations of repair lives, at any time and by anyone
 *   WITHOUT    a step to leave out
 */
#define WRITING_AS_THE_REPAIR_LIFE 1
#define NAMING_THE_LIFE_IN_THE_FLAG 2  /* Pass a flag once any of its peer's repair lives is revoked. */
#define LEAVING_THE_FLAG_IN_DOUBT 3
#define WAITING_OUT_ITS_OWN_DOUBT 4
#define READING_THE_RECORD_AGAIN 5
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(step) (WITHOUT != step)

#define me _pid
#define SENDS 2

byte epoch;           /* The record. */
byte flag[PEERS];     /* The repair life that a slot names, or 0. */
byte revoked[PEERS];
byte repairs, fences;

/* Writes under way: the life that sent each, or 0, and the epoch that it had read. */
byte sent_as[PEERS * SENDS], sent_over[PEERS * SENDS];

active [PEERS] proctype repairer() {
  byte life, stuck, other, seen, given_up, send, before;

end:
  do
  :: atomic {
       repairs < REPAIRS && (revoked[me] >= given_up || !KEEP(WAITING_OUT_ITS_OWN_DOUBT)) ->
       repairs++; life = revoked[me] + 1; stuck = epoch; before = flag[me]
     }
     flag[me] = life;
     do
     :: atomic { other < PEERS -> seen = (other == me -> 0 : flag[other]) }
        atomic {
          if
          :: seen > revoked[other] && (KEEP(NAMING_THE_LIFE_IN_THE_FLAG) || revoked[other] == 0) -> goto lower
          :: else -> other++
          fi
        }
     :: other == PEERS -> break
     od;
     atomic { if :: epoch != stuck && KEEP(READING_THE_RECORD_AGAIN) -> goto lower :: else fi }
     atomic {
       send = me * SENDS + (sent_as[me * SENDS] == 0 -> 0 : 1);
       sent_as[send] == 0 -> sent_as[send] = life; sent_over[send] = stuck
     }
     if
     :: sent_as[send] == 0 && revoked[me] < life  /* Confirmed. */
     :: given_up = life; before = (KEEP(LEAVING_THE_FLAG_IN_DOUBT) -> life : 0)
     fi;
lower:
     atomic { flag[me] = before; life = 0; stuck = 0; other = 0; seen = 0; send = 0; before = 0 }
  od
}

active proctype memory() {
  byte n;
end:
  do
  :: atomic { fences < FENCES -> fences++; select (n : 0 .. PEERS - 1); revoked[n]++; n = 0 }
  :: atomic {
       select (n : 0 .. PEERS * SENDS - 1);
       if
       :: sent_as[n] > revoked[n / SENDS] || (sent_as[n] != 0 && !KEEP(WRITING_AS_THE_REPAIR_LIFE)) ->
          assert(epoch == sent_over[n]);
          epoch++
       :: else
       fi;
       sent_as[n] = 0; sent_over[n] = 0; n = 0
     }
  od
}
