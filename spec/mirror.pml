/* Raft on three mirrors whose disks can go back: the rules of src/server/mirror/startup.hpp. Any mirror may restart
 * at any time. One at a time may come back with an older copy of its disk, or with none, and it stays the only one
 * until it is whole again. Each `d_step` is one event at one mirror, or one message from send to receipt.
 *
 *   TERMS, ENTRIES   the highest term, and the longest log: at most 7 and 4
 *   RESTARTS
 *   OLD_COPIES       a disk may come back as it was at any earlier moment, and not only empty
 *   NARROW           no restart until an entry is acknowledged, and no second election until the last restart
 *   PLEDGES          how many pledges are made, by the rules of src/server/mirror/pledges.hpp
 *   WITHOUT          a rule to leave out
 */
#define HEARING_BOTH 1
#define FRESH_REPORTS 2         /* Take an answer to an earlier start. */
#define ADOPTING_THE_TERM 3
#define SPENDING_THE_VOTE 4
#define FLOOR_FOR_VOTES 5
#define FLOOR_FOR_CAMPAIGNS 6
#define WHOLE_ON_DISK 7         /* Count entries that are only in memory. */
#define WHOLE_BY_A_LEADER 8     /* Be whole on reaching the floor. */
#define SHUNNING 9
#define CATCHING_UP 10          /* Hold a pledge as soon as it is made. */
#define TAKING_UP 11            /* Start on the holder's word, and then deal with both. */
#define THE_RELEASE 12          /* Withdraw a pledge without telling its holder. */
#define PLEDGING_WHOLE 13
#ifndef PLEDGES
#define PLEDGES 0
#endif
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(rule) (WITHOUT != rule)

#define NOBODY 3
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A log is its entries' terms, as octal digits with the first entry lowest. */
#define LENGTH(log) ((log) >= 512 -> 4 : ((log) >= 64 -> 3 : ((log) >= 8 -> 2 : ((log) >= 1 -> 1 : 0))))
#define PREFIX(log, n) ((log) & ((1 << 3 * (n)) - 1))
#define LAST_TERM(log) ((log) == 0 -> 0 : (log) >> 3 * (LENGTH(log) - 1))
#define POSITION(log) (LAST_TERM(log) * 8 + LENGTH(log))
#define EXTENDS(log, start) (PREFIX(log, LENGTH(start)) == (start))

#define ASKING 0
#define FOLLOWER 1
#define CANDIDATE 2
#define ELECTED 3               /* A vote is on its way. */
#define LEADER 4

/* On disk. The mirrors are alike, so let mirror 0 be the first candidate. */
byte term[3] = {1, 0, 0};
byte vote[3] = {0, 3, 3};
short stored[3];
/* In memory. `acknowledged` is how many entries each follower has told a leader that it has stored. */
byte role[3] = {CANDIDATE, FOLLOWER, FOLLOWER};
byte target[3];
bit whole[3] = 1;
short log[3];
byte acknowledged[6];
/* What mirror i last heard from the one after it (2i), and from the one before it (2i + 1). */
bit heard[6];
byte heard_term[3], heard_position[6];
#define FROM(i, j) (2 * (i) + ((j) == ((i) + 1) % 3 -> 0 : 1))
#define FLOOR(i) MAX(heard_position[2 * (i)], heard_position[2 * (i) + 1])

/* In memory too: to whom each is bound, and whose pledges each holds. While a pledge is on its way, or
 * its holder catches up, the goal has its position and one more than its term. */
byte holder[3] = NOBODY;
byte goal_term[3], goal_position[3];
bit holds[6];
byte pledges;
#define OPEN_TO(i, j) (holder[i] == NOBODY || holder[i] == (j) || !KEEP(SHUNNING))
#define LINKED(i, j) (OPEN_TO(i, j) && OPEN_TO(j, i))

/* A copy of one mirror's disk. */
byte copy_of = NOBODY, old_term, old_vote = NOBODY;
short old_stored;
byte restarts, gone_back = NOBODY;

#ifdef NARROW
#define MAY_RESTART (restarts < RESTARTS && (restarts > 0 || acknowledged[0] > 0))
#define MAY_CAMPAIGN (restarts == RESTARTS)
#else
#define MAY_RESTART (restarts < RESTARTS)
#define MAY_CAMPAIGN true
#endif

/* For the assertions. */
short committed;
byte committed_in, led;

inline forget_reports(i) {
  heard[2 * i] = 0; heard[2 * i + 1] = 0; heard_position[2 * i] = 0; heard_position[2 * i + 1] = 0; heard_term[i] = 0
}

inline follow(i, new_term) {
  if
  :: new_term > term[i] -> term[i] = new_term; vote[i] = NOBODY
  :: else
  fi;
  role[i] = FOLLOWER; acknowledged[2 * i] = 0; acknowledged[2 * i + 1] = 0
}

inline aim(i, leader) {
  if
  :: role[leader] == LEADER && term[leader] >= term[i] && target[i] / 8 < term[leader] ->
     target[i] = POSITION(log[leader])
  :: else
  fi
}

inline forget_goal(i) { goal_term[i] = 0; goal_position[i] = 0 }

inline restart(i) {
  restarts++; role[i] = ASKING; whole[i] = 0; target[i] = 0; log[i] = stored[i];
  acknowledged[2 * i] = 0; acknowledged[2 * i + 1] = 0;
  forget_reports(i);
  holder[i] = NOBODY; forget_goal(i); holds[2 * i] = 0; holds[2 * i + 1] = 0;
  /* A report from before anything happened has been on its way all this time. */
  heard[2 * i] = !KEEP(FRESH_REPORTS)
}

inline append(i) { log[i] = log[i] | term[i] << 3 * LENGTH(log[i]) }

/* The steps of mirror i that involve mirror j. */
#define WITH(i, j)                                                                                                 \
  :: d_step { !whole[i] ->                                                                                         \
       heard[FROM(i, j)] = 1; heard_position[FROM(i, j)] = POSITION(log[j]);                                       \
       heard_term[i] = (role[i] == ASKING -> MAX(heard_term[i], term[j]) : 0); aim(i, j);                          \
       holder[i] = (role[i] == ASKING && holds[FROM(j, i)] -> j : holder[i]) }                                     \
  :: d_step { pledges < PLEDGES && restarts < RESTARTS && role[i] != ASKING &&                                     \
              (whole[i] || !KEEP(PLEDGING_WHOLE)) && (holder[i] == NOBODY || holder[i] == j) ->                    \
       pledges++; holder[i] = j; goal_term[i] = term[i] + 1; goal_position[i] = POSITION(log[i]) }                 \
  :: d_step { holder[j] == i && goal_term[j] != 0 && whole[i] &&                                                   \
              (term[i] + 1 >= goal_term[j] && POSITION(stored[i]) >= goal_position[j] || !KEEP(CATCHING_UP)) ->    \
       holds[FROM(i, j)] = 1; forget_goal(j) }                                                                     \
  :: d_step { holds[FROM(i, j)] -> holds[FROM(i, j)] = 0 }                                                         \
  :: d_step { holder[i] == j && role[i] != ASKING && (!holds[FROM(j, i)] || !KEEP(THE_RELEASE)) ->                 \
       holder[i] = NOBODY; forget_goal(i) }                                                                        \
  :: d_step { role[i] == CANDIDATE && role[j] != ASKING && LINKED(i, j) &&                                         \
              (term[j] < term[i] || term[j] == term[i] && vote[j] == NOBODY) &&                                    \
              POSITION(log[i]) >= POSITION(log[j]) && (POSITION(log[i]) >= FLOOR(j) || !KEEP(FLOOR_FOR_VOTES)) ->  \
       follow(j, term[i]); vote[j] = i; role[i] = ELECTED }                                                        \
  :: d_step { role[i] == LEADER && role[j] != ASKING && term[j] <= term[i] && LINKED(i, j) ->                      \
       follow(j, term[i]); log[j] = log[i] }                                                                       \
  :: d_step { role[i] == LEADER && role[j] == FOLLOWER && term[j] == term[i] && LAST_TERM(stored[j]) == term[i] && \
              LINKED(i, j) ->                                                                                      \
       acknowledged[FROM(i, j)] = MAX(acknowledged[FROM(i, j)], LENGTH(stored[j])) }

hidden short entries, highest;
inline commit(i) {
  entries = (LAST_TERM(stored[i]) == term[i] -> LENGTH(stored[i]) : 0);
  entries = MIN(entries, MAX(acknowledged[2 * i], acknowledged[2 * i + 1]));
  entries = MAX(entries, MIN(acknowledged[2 * i], acknowledged[2 * i + 1]));
  entries = PREFIX(log[i], entries);
  assert(EXTENDS(entries, committed) || EXTENDS(committed, entries));
  if
  :: entries > committed -> committed = entries; committed_in = term[i]
  :: else
  fi
}

active [3] proctype mirror() {
  byte after = (_pid + 1) % 3, before = (_pid + 2) % 3;
  do
  WITH(_pid, after)
  WITH(_pid, before)
  :: d_step { role[_pid] == ASKING &&
              (holder[_pid] != NOBODY || heard[2 * _pid] + heard[2 * _pid + 1] >= (KEEP(HEARING_BOTH) -> 2 : 1)) ->
       holder[_pid] = (KEEP(TAKING_UP) -> holder[_pid] : NOBODY);
       highest = (KEEP(ADOPTING_THE_TERM) -> heard_term[_pid] : 0);
       follow(_pid, highest);
       vote[_pid] = (KEEP(SPENDING_THE_VOTE) -> _pid : vote[_pid]);
       heard_term[_pid] = 0; heard[2 * _pid] = 1; heard[2 * _pid + 1] = 1 }
  :: d_step { role[_pid] != ASKING && !whole[_pid] &&
              (KEEP(WHOLE_BY_A_LEADER) -> target[_pid] != 0 && target[_pid] / 8 >= term[_pid] : 1) &&
              POSITION((KEEP(WHOLE_ON_DISK) -> stored[_pid] : log[_pid])) >=
                  (KEEP(WHOLE_BY_A_LEADER) -> target[_pid] : FLOOR(_pid)) ->
       whole[_pid] = 1; target[_pid] = 0; forget_reports(_pid);
       gone_back = (gone_back == _pid -> NOBODY : gone_back) }
  :: d_step { role[_pid] != ASKING && role[_pid] != LEADER && term[_pid] < TERMS && stored[_pid] == log[_pid] &&
              MAY_CAMPAIGN && (POSITION(log[_pid]) >= FLOOR(_pid) || !KEEP(FLOOR_FOR_CAMPAIGNS)) ->
       term[_pid]++; vote[_pid] = _pid; role[_pid] = CANDIDATE }
  :: d_step { role[_pid] == ELECTED && LENGTH(log[_pid]) < ENTRIES ->
       assert(!(led >> term[_pid] & 1));
       assert(term[_pid] < committed_in || EXTENDS(log[_pid], committed));
       led = led | 1 << term[_pid]; role[_pid] = LEADER; append(_pid);
       if
       :: !whole[_pid] -> aim(_pid, _pid)
       :: else
       fi }
  :: d_step { role[_pid] == LEADER && LENGTH(log[_pid]) < ENTRIES -> append(_pid) }
  :: d_step { stored[_pid] != log[_pid] -> stored[_pid] = log[_pid] }
  :: d_step { role[_pid] == LEADER -> commit(_pid) }
  :: d_step { MAY_RESTART -> restart(_pid) }
#ifdef OLD_COPIES
  :: d_step { copy_of == NOBODY && restarts < RESTARTS ->
       copy_of = _pid; old_term = term[_pid]; old_vote = vote[_pid]; old_stored = stored[_pid] }
#endif
  :: d_step { MAY_RESTART && (gone_back == NOBODY || gone_back == _pid) ->
       term[_pid] = (_pid == copy_of -> old_term : 0); vote[_pid] = (_pid == copy_of -> old_vote : NOBODY);
       stored[_pid] = (_pid == copy_of -> old_stored : 0); gone_back = _pid; restart(_pid) }
  od
}
