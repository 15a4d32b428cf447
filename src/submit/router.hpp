// Chooses the way for a column's first waiting job. It is a pure function: it takes no lock, reads no clock
// and changes nothing. No choice bears on safety.
#pragma once

#include <cstdint>

namespace fablock::detail {

enum class Way : std::uint8_t {
  preferred,  // The path that Submitter::prefer() has added.

  office,  // In a parcel with other columns' rows, to whoever is the steward.

  // Mailboxes between pairs of peers.
  offer,            // To the hold that was seen serving.
  look_for_holder,  // One read in the exchange's pass finds one, where a visit takes three round trips.

  // Visits, by who makes them.
  callers_visit,  // The thread that waits in append().
  first_visit,    // One of a few tasks that columns share, over a network. It only looks for a while.
  patient_visit,  // A task of its own, which waits for the lock.
  brief_visit,    // On memory, whichever thread comes first once it is due.
};

// All that the choice depends on.
struct Situation {
  // The hold that this peer last saw serving the column. On memory a holder stays so briefly that an old
  // sight counts as none.
  enum class Holder : std::uint8_t { none, clean, dirty };

  // The peer.
  bool over_network = false;
  bool lock_can_serve = true;  // Its lock protocol knows of offers.

  // The job.
  bool blocking = false;  // Its caller waits in append().
  bool may_offer = true;
  bool fits_mailbox = true;
  bool marks_clean = false;  // Only a release can do that, so a dirty holder cannot.
  bool preferred_path_accepts = false;
  bool office_accepts = false;

  // The column, since one of its jobs was last decided.
  Holder holder = Holder::none;
  bool may_be_served = false;  // Nothing has shown that nobody serves it.
  bool tried = false;
  bool turned_away = false;  // At the last try.
  bool must_queue = false;   // Brief tries will not do.
};

Way choose_way(const Situation& situation);
// Whether a visit must wait for the lock, and not only look at it.
bool needs_patience(const Situation& situation);

}  // namespace fablock::detail
