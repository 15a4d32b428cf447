// Picks the way for a column's first waiting job. It is a pure function: it takes no lock, reads no clock and
// changes nothing. No choice bears on safety.
#pragma once

#include <cstdint>

namespace fablock::detail {

enum class Way : std::uint8_t {
  office,  // In a parcel with other columns' rows, to whoever is the steward.

  // The rest are visits, in which this peer takes the lock. They differ in who makes them.
  callers_visit,  // The thread that waits in append().
  first_visit,    // One of a few tasks that columns share, over a network. It only looks for a while.
  patient_visit,  // A task of its own, which waits for the lock.
  brief_visit,    // On memory, whichever thread comes first once it is due.
};

// All that the choice depends on.
struct Situation {
  bool over_network = false;
  bool office_accepts = false;
  bool blocking = false;          // The job's caller waits in append().
  bool must_queue = false;        // Only a wait for the lock with no limit will do.
  bool may_share_a_task = false;  // It is the first try of a job that no guard binds.
};

Way place(const Situation& situation);

}  // namespace fablock::detail
