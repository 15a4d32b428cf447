/* Who may write while a version 1 region is migrated: src/migrate/migrate.cpp. Each statement or `atomic` block is one
 * access. Each migrator has a seat of its own, since join.pml covers the contest for one. An old program has the last.
 *
 *   MIGRATORS
 *   TRIES      by all migrators
 *   KILLS      revocations for silence, at any time
 *   WITHOUT    a step to leave out
 */
#define SEEING_EVERY_SEAT_FREE 1
#define CHOOSING_BEFORE_LOOKING 2
#define HEADER_BEFORE_REVOKING 3
#define REVOKING_THE_OTHERS 4
#define READING_THE_HEADER_AGAIN 5
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(step) (WITHOUT != step)

#define me _pid
#define SEATS (MIGRATORS + 1)

mtype = { version_1, migrating, current };
mtype header = version_1;
byte door[SEATS], revoked[SEATS];
byte life[SEATS];
bit converted;  /* Some line is in the new form. */
byte tries, kills;
hidden byte i;

inline choose() { life[me] = revoked[me] + 1 }

active [MIGRATORS] proctype migrator() {
  byte other, next;

end:
  atomic { tries < TRIES -> tries++; other = 0; next = 0 }
  if :: KEEP(CHOOSING_BEFORE_LOOKING) -> choose() :: else fi;
  do
  :: atomic {
       other < SEATS ->
       if :: door[other] > revoked[other] && KEEP(SEEING_EVERY_SEAT_FREE) -> goto end :: else -> other++ fi
     }
  :: atomic { other == SEATS -> other = 0; break }
  od;
  if :: !KEEP(CHOOSING_BEFORE_LOOKING) -> choose() :: else fi;
  {
    door[me] = life[me];
    atomic { if :: header == current && KEEP(READING_THE_HEADER_AGAIN) -> goto leave :: else fi }
    atomic { if :: KEEP(HEADER_BEFORE_REVOKING) -> assert(header != current); header = migrating :: else fi }
    do
    :: atomic { other < SEATS -> next = revoked[other] + 1 }
       atomic {
         if :: other != me && next > revoked[other] && KEEP(REVOKING_THE_OTHERS) -> revoked[other] = next :: else fi;
         other++; next = 0
       }
    :: other == SEATS -> break
    od;
    if :: !KEEP(HEADER_BEFORE_REVOKING) -> header = migrating :: else fi;
    d_step {  /* The steps run alone. */
      for (i : 0 .. MIGRATORS - 1) {
        assert(i == me || life[i] <= revoked[i] || door[i] != life[i])
      }
      assert(header == migrating);
      converted = 1
    }
    header = current;
leave:
    revoked[me] = life[me]
  } unless { life[me] <= revoked[me] };
  goto end
}

/* It attaches, reads the header, and then writes whenever it likes. */
active proctype old_program() {
end:
  do
  :: atomic { life[me] <= revoked[me] && revoked[me] < 2 -> choose() }
     header == version_1;
end_writing:
     do
     :: atomic { life[me] > revoked[me] -> assert(!converted); door[me] = life[me] }
     :: life[me] <= revoked[me] -> break
     od
  od
}

active proctype faults() {
  byte victim;
end:
  do
  :: atomic { kills < KILLS -> kills++; select (victim : 0 .. SEATS - 1); revoked[victim]++; victim = 0 }
  od
}
