/* Moves of a stripe's mirrors: src/server/mirror/moving.cpp. It checks that no two mirrors are ever replaced and
 * not yet whole, whichever moves the tools ask for. mirror.pml shows that one such mirror is safe.
 *
 * Raft is taken on trust: there is one log, of which a new leader has the committed entries and any of the rest.
 * A mirror that has been replaced may still be elected, and may still report that it is whole.
 *
 *   MOVES     the longest log
 *   WITHOUT   a rule to leave out
 */
#define ONE_MOVE_AT_A_TIME 1
#define A_WHOLE_THIRD 2
#define FORGETTING_THE_OLD_REPORT 3
#define STOPPING_AT_ITS_OWN_MOVE 4
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(rule) (WITHOUT != rule)

byte log[MOVES];  /* The mirror that each entry moves. */
byte length, committed;
/* Each of these counts a mirror's moves: those that are committed, and those up to its last whole process. */
byte moved[3], whole[3];

/* The leader. It knows of the moves that it has applied, and has heard some mirrors say that they are whole. */
byte leader, applied;
byte known[3];
bit heard[3];

#define LOST(i) (moved[i] > whole[i])

active [3] proctype mirror() {
  do
  :: d_step { length < MOVES && leader != _pid && (applied == length || !KEEP(ONE_MOVE_AT_A_TIME)) &&
              (heard[3 - leader - _pid] || !KEEP(A_WHOLE_THIRD)) ->
       log[length] = _pid; length++ }
  :: d_step { committed < length && log[committed] == _pid ->
       committed++; moved[_pid]++; assert(LOST(0) + LOST(1) + LOST(2) < 2) }
  :: d_step { applied < committed && log[applied] == _pid &&
              (leader != _pid || known[_pid] < whole[_pid] || !KEEP(STOPPING_AT_ITS_OWN_MOVE)) ->
       applied++; known[_pid]++; heard[_pid] = heard[_pid] && !KEEP(FORGETTING_THE_OLD_REPORT) }
  :: d_step { whole[_pid] >= known[_pid] -> heard[_pid] = 1 }
  :: d_step { LOST(_pid) && leader != _pid -> whole[_pid] = moved[_pid] }
  /* A new leader may have applied nothing. */
  :: atomic {
       leader = _pid; applied = 0; known[0] = 0; known[1] = 0; known[2] = 0; heard[0] = 0; heard[1] = 0; heard[2] = 0;
       do
       :: length > committed -> length--; log[length] = 0
       :: break
       od }
  od
}
