/* Taking a seat, and being known to repairers: src/membership/join.cpp and member.cpp. Each statement or `atomic`
 * block is one access. Any life may be revoked at any time, whatever its lease, and its process then joins again.
 * Nobody waits for anybody, and no heartbeat ever reads the roster.
 *
 *   PROCESSES, SEATS
 *   KILLS      revocations
 *   ACTS       that a life makes, each a claim or a repair. 0 checks only the contest for a life.
 *   DAMAGE     times that a door becomes unreadable
 *   WITHOUT    a step to leave out
 */
#define READING_THE_DOOR 1
#define READING_THE_CLAIM 2
#define FENCING_LOSERS 3        /* Let a revoked contender's writes land. */
#define RINGING 4
#define BEAT_BEFORE_RING 5
#define FRESH_RING 6            /* Ring with the same value every time. */
#define BELL_BEFORE_ROSTER 7
#define SIGNS_BEFORE_BELL 8
#define HEEDING_DAMAGE 9        /* Take a damaged door for an open one. */
#ifndef WITHOUT
#define WITHOUT 0
#endif
#ifndef DAMAGE
#define DAMAGE 0
#endif
#define KEEP(step) (WITHOUT != step)

#define me _pid
#define LIVE(p) (life[p] > revoked[seat[p]])
#define KNOWS(p, q) (roster[(p) * SEATS + seat[q]] >= life[q])
#define DAMAGED 255

/* The region, and the control plane. `signed_by` stands for a repairer's flag, door and claim on some domain. */
byte claim[SEATS], door[SEATS], beat_life[SEATS], bell;
bit signed_by[PROCESSES];
byte revoked[SEATS];
byte kills, damages, rings;

/* Each process's own memory. It is global so that the assertions can see it. */
byte seat[PROCESSES], life[PROCESSES];
byte roster[PROCESSES * SEATS];
bit won[PROCESSES];
bit passed[PROCESSES * PROCESSES];  /* The first has claimed, and did not meet the second's signs. */
hidden byte i;

inline ring() { atomic { rings++; bell = (KEEP(RINGING) -> (KEEP(FRESH_RING) -> rings : 1) : bell) } }

/* Member::meet_joiners() */
inline answer_bell() {
  bell_seen = bell;
  if
  :: bell_seen != bell_heard ->
     do
     :: atomic { other < SEATS -> roster[me * SEATS + other] = beat_life[other]; other++ }
     :: atomic { other == SEATS -> other = 0; bell_heard = (KEEP(BELL_BEFORE_ROSTER) -> bell_seen : bell); break }
     od
  :: else
  fi;
  bell_seen = 0
}

active [PROCESSES] proctype process() {
  byte other, acts, bell_seen, bell_heard;

take_seat:
  atomic { select (other : 0 .. SEATS - 1); seat[me] = other; life[me] = revoked[other] + 1; other = 0 }
  {
    /* win_life(). The first look at the door only spares collisions, so it is left out. */
    claim[seat[me]] = me;
    atomic {
      if
      :: door[seat[me]] == life[me] && KEEP(READING_THE_DOOR) -> goto end_lost
      :: door[seat[me]] == DAMAGED && KEEP(HEEDING_DAMAGE) -> goto mend
      :: else
      fi
    }
    door[seat[me]] = life[me];
    atomic {
      if :: claim[seat[me]] != me && KEEP(READING_THE_CLAIM) -> goto end_lost :: else fi;
      d_step {  /* One process for each life (I7). */
        for (i : 0 .. PROCESSES - 1) { assert(!(won[i] && seat[i] == seat[me] && life[i] == life[me])) }
        won[me] = 1
      }
    }
    if
    :: KEEP(BEAT_BEFORE_RING) -> beat_life[seat[me]] = life[me]; ring()
    :: else -> ring(); beat_life[seat[me]] = life[me]
    fi;

end_act:
    do
    :: d_step {  /* A claim. */
         acts < ACTS -> acts++;
         for (i : 0 .. PROCESSES - 1) { passed[me * PROCESSES + i] = passed[me * PROCESSES + i] || !signed_by[i] }
       }
    :: atomic { acts < ACTS -> acts++ }  /* A repair. */
       if
       :: KEEP(SIGNS_BEFORE_BELL) -> signed_by[me] = 1; answer_bell()
       :: else -> answer_bell(); signed_by[me] = 1
       fi;
       d_step {  /* It knows every peer that may be inside (I8). */
         for (i : 0 .. PROCESSES - 1) { assert(i == me || !passed[i * PROCESSES + me] || !LIVE(i) || KNOWS(me, i)) }
         signed_by[me] = 0
       }
    od;

mend:  /* Shut, since somebody may have won the life. */
    door[seat[me]] = life[me];
end_lost:  /* It tries another seat. One that it has lost stays shut until that life is revoked. */
    SEATS > 1 -> goto take_seat

  } unless atomic {
    !LIVE(me) && (KEEP(FENCING_LOSERS) || won[me]) ->
    d_step {
      won[me] = 0; signed_by[me] = 0; other = 0; acts = 0; bell_seen = 0; bell_heard = 0;
      for (i : 0 .. SEATS - 1) { roster[me * SEATS + i] = 0 }
      for (i : 0 .. PROCESSES - 1) { passed[me * PROCESSES + i] = 0 }
    }
    goto take_seat
  }
}

active proctype faults() {
  byte victim;
end:
  do
  :: atomic { kills < KILLS -> kills++; select (victim : 0 .. SEATS - 1); revoked[victim]++; victim = 0 }
  :: atomic { damages < DAMAGE -> damages++; select (victim : 0 .. SEATS - 1); door[victim] = DAMAGED; victim = 0 }
  od
}
