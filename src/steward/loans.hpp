// The columns that a steward shares with lockers. It says which rows wait for a column that is out, and when
// the office's turn is over. It makes no access, and none of it bears on safety. journal/loans.md has the
// measurements.
//
// In a crowd, a parcel waits at the steward through a short loan, so nothing is sent twice, and the office's
// turn is one pass. In a longer loan its runs bounce, and the turn lasts until their senders have come back.
#pragma once

#include <map>

#include "lock/footprint.hpp"

namespace fablock::detail {

// From the first run that finds a column out, until the office's last turn there is over.
struct Loan {
  Time out_since = kNever;  // Only while the column is out, and some run has found it so.
  Time moved_at{};          // When it last changed hands, if that was later.
  Time wanted_at{};         // By the last run.
  Time turn_ends{};
  Seat borrower = kNoSeat;   // It is a guess.
  bool is_expected = false;  // The office is in the column's queue.
  bool was_long = false;     // The last time that the column was out.
  bool is_asked_for = false;
  SeatSet unserved{}, served{};  // The senders that the turn is for, and those that the open pass has served.
  // Senders that were bounced for being borrowers. A turn does not wait for one, unless the last did not
  // either.
  SeatSet hurried{}, passed_over{};
  SeatSet bounced{};  // Senders whose last run was.
};

// Not thread-safe.
class Loans {
 public:
  // How long a sender needs to hear of a bounce and send the run again.
  void note_pace(Duration time_to_send_again);
  // A parcel waits so long for one holder, and a few times as long in all. That is about what a bounce costs.
  Duration patience() const { return patience_; }
  // So long, too, the office of a crowd lets a queue of lockers finish their round. Each of its turns costs
  // them four writes, and a queue that outgrew the time between turns would never get shorter.
  Duration longest_absence() const;

  // The result lasts until review() ends the loan.
  Loan& note_out(DomainIndex index, Time now);
  Loan& note_request(DomainIndex index) { return loans_[index]; }
  void note_back(Loan& loan, bool has_waiters, Time now) const;
  // For a run that has been committed, and joins calls of so many bytes. If its sender seems to have more,
  // the turn goes on. Or a sender that got one run in each turn would stay behind for good.
  static void note_commit(Loan& loan, Seat sender, std::size_t bytes);
  // Whether a parcel should wait for a column that is out.
  bool is_worth_waiting(const Loan& loan, Time now) const;
  // Whether a locker waits for that sender's rows to be judged. They must then wait for no column, which that
  // very locker may be holding. A borrower's unlock waits for its own process's rows.
  bool holds_up_a_locker(Seat sender) const { return in_the_way_[sender] || is_borrowing(sender); }
  bool is_borrowing(Seat sender) const { return borrowers_[sender]; }
  // It has sent a row that is bound to a guard. No other borrower's unlock waits for any.
  void note_bound_row(Seat sender, Time now);
  // Whether some sender is about to come back with a run that has bounced.
  bool awaits_senders() const;

  enum class Step : std::uint8_t { none, take, lend, forget };
  // It comes between two passes, and says what to do about each column.
  void review(Time now, bool may_lend, const std::function<void(DomainIndex, Step)>& act);
  void clear() { loans_.clear(), in_the_way_.reset(), borrowers_.reset(); }

 private:
  // Of one sender, with no long pause between them.
  struct BoundRows {
    Time first = Time::min(), last = Time::min();
  };

  Step next_step(Loan& loan, Time now, bool may_lend);

  std::map<DomainIndex, Loan> loans_;
  std::vector<BoundRows> bound_{kMaxPeers};
  std::vector<Seat> newly_bound_;
  SeatSet in_the_way_, borrowers_;
  Time reviewed_at_{};
  Duration patience_ = std::chrono::milliseconds(1);
};

}  // namespace fablock::detail
