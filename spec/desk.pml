/* The catalogue's desk: src/catalogue/desk.hpp. It checks that nothing is created for a request whose caller has
 * heard that it timed out (D1), and that no request is carried out twice (D2). Owners come one after another, as
 * lock.pml shows, and each may die at any step.
 *
 *   REQUESTS   of one seat, one after another
 *   HOLDS      of the catalogue
 *   WITHOUT    a step to leave out
 */
#define WITHDRAWING 1
#define READING_THE_MARK 2
#define WITHDRAWING_FIRST 3
#define MARKING_FIRST 4
#define READING_AGAIN 5
#define HEEDING_THE_MARK 6
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(step) (WITHOUT != step)

byte request, mark, answer;  /* Tickets, or 0. */
bool made[REQUESTS + 1], timed_out[REQUESTS + 1];

active proctype creator() {
  byte ticket, seen;
  for (ticket : 1 .. REQUESTS) {
    request = ticket;
    if
    :: answer == ticket
    :: mark == ticket  /* It loses patience, and its call is in doubt. */
    :: KEEP(WITHDRAWING_FIRST) ->
       request = (KEEP(WITHDRAWING) -> 0 : request);
       seen = (KEEP(READING_THE_MARK) -> mark : 0);
       timed_out[ticket] = seen != ticket
    :: !KEEP(WITHDRAWING_FIRST) ->
       seen = mark;
       request = 0;
       timed_out[ticket] = seen != ticket
    fi;
    assert(!timed_out[ticket] || !made[ticket])
  }
}

#define may_die if :: goto next :: skip fi

active proctype owners() {
  byte hold, ticket, again;
  for (hold : 1 .. HOLDS) {
    ticket = request;
    if
    :: ticket == 0 || (mark == ticket && KEEP(HEEDING_THE_MARK)) -> goto next
    :: else
    fi;
    if
    :: KEEP(MARKING_FIRST) -> mark = ticket; may_die; again = (KEEP(READING_AGAIN) -> request : ticket)
    :: else -> again = request; mark = ticket
    fi;
    may_die;
    if
    :: again == ticket -> atomic { assert(!timed_out[ticket] && !made[ticket]); made[ticket] = true }
    :: else
    fi;
    may_die;
    answer = ticket;
next:
    skip
  }
}
