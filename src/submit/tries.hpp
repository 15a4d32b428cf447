// What a peer has learnt from its tries at one column. It only chooses the way for the column's jobs.
#pragma once

#include "column/ring.hpp"
#include "lock/protocol.hpp"
#include "submit/pacing.hpp"

namespace fablock::detail {

// How fast a column grows, from the tails that this peer has seen.
class Traffic {
 public:
  void see(Position tail, Time now);
  // The usual time from one row of that size to the next.
  Duration time_for(std::uint64_t lines) const { return for_each_line_ * lines; }

 private:
  Position tail_ = 0;
  Time seen_{};
  Duration for_each_line_ = std::chrono::seconds(1);
};

struct SeenTail {
  Time time = Time::min();
  Position tail = 0;
};

// Whether a column takes other peers' rows too, from where this peer's have landed. It may err towards yes.
class OwnRows {
 public:
  void note_commit(Position first, Position end, Time now) {
    if (std::exchange(end_, end).value_or(first) != first) shared_until_ = now + pacing::kSharedFor;
  }
  bool are_among_others(Time now) const { return now < shared_until_; }

 private:
  std::optional<Position> end_;
  Time shared_until_ = Time::min();
};

// A column's tries since one of its jobs was last decided.
struct Tries {
  // Whether brief tries will not do, so that a thread or a task must wait for the column.
  bool need_patience(Time now) const { return in_task || must_wait || need_a_place(now); }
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
  std::uint32_t withdrawals = 0;  // From the lock's queue, in order to offer.
  bool was_away = false;          // Since its last look, this peer has missed one that was due.
  bool others_due = false;        // Other columns wait for this thread, so a first try is one look.
  bool watched = false;           // The last was longer than one look.
  bool stalled = false;           // The last was turned away.
  bool in_task = false;           // It waits for something that a brief try cannot outlast.
  bool must_wait = false;         // Only the lock itself will do.

  Time bounced_since = kNever;    // When the office first bounced its rows.
  std::uint32_t bounces = 0;      // Of fresh runs. Others bounce after each change of steward, held or not.
  bool passed_at_office = false;  // A bounce has told of a grant since the last hold that served.
  bool saw_office = false;        // A visit has found that the office has the column.
  bool off_office = false;        // They have left the office for the other ways.
  bool kept_out = false;          // They did so because lockers left the office no gap.
  bool sent_to_lock = false;      // The steward told them to.
  bool went_back = false;         // They returned, on finding that it had the column after all.
};

// A hold that was seen serving.
struct OfferTarget {
  Seat holder = 0;
  Epoch epoch = 0;
  Position floor = 0;  // A tail that it has reached.
  bool dirty = false;
  Time confirmed{};  // When it last showed that it stood.

  bool unread = false;  // It is only a guess that somebody serves the column. The exchange reads its record.

  // Only the exchange uses these.
  bool ended = false;
  bool forced = false;  // This peer has asked for the lock, to make it end.
  std::uint64_t checked_in_pass = 0;
};

}  // namespace fablock::detail
