// What a peer has learnt from its tries at one column. It only chooses the way for the column's jobs.
#pragma once

#include "column/ring.hpp"
#include "lock/protocol.hpp"
#include "submit/pacing.hpp"

namespace fablock::detail {

struct SeenTail {
  Time time = Time::min();
  Position tail = 0;
};

// A column's tries since one of its jobs was last decided.
struct Tries {
  // Whether brief tries will not do, so that a thread or a task must wait for the column.
  bool need_patience(Time now) const { return in_task || must_wait || need_a_place(now); }
  // On memory, a queue that moves is short. A task would take longer to wake, and to take its turn, and so
  // would make others queue behind it. So the next brief try joins the queue, once.
  bool may_queue_briefly() const { return grants_missed >= kGrantsPastALook && !in_task && !must_wait; }
  bool need_a_place(Time now) const {
    const bool looked_long =
        last_look - still_since >= look_for || now - first >= pacing::kLooksInAll * look_for;
    return grants_missed >= kGrantsPastALook || (count != 0 && looked_long);
  }

  std::uint32_t count = 0;
  Duration look_for{};
  Time first{};
  Time still_since{};  // When the lock was last seen to move.
  Time last_look{};
  Time due{};  // The next, if it is a brief one.
  Epoch last_seen = 0;
  Epoch grants_missed = 0;
  bool was_away = false;    // Since its last look, this peer has missed one that was due.
  bool others_due = false;  // Other columns wait for this thread, so a first try is one look.
  bool watched = false;     // The last was longer than one look.
  bool stalled = false;     // The last was turned away.
  bool in_task = false;     // It waits for something that a brief try cannot outlast.
  bool must_wait = false;   // Only the lock itself will do.

  Time bounced_since = kNever;  // When the office first bounced its rows.
  std::uint32_t bounces = 0;    // Of fresh runs. Others bounce after each change of steward, held or not.
  bool saw_office = false;      // A visit has found that the office has the column.
  bool off_office = false;      // They have left the office for the other ways.
  bool sent_to_lock = false;    // The steward told them to.
  bool went_back = false;       // They returned, on finding that it had the column after all.
};

}  // namespace fablock::detail
