#include "steward/loans.hpp"

#include "steward/round.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLeastPatience = 1ms, kMostPatience = 200ms;
constexpr int kHoldsToWaitFor = 4;
// A turn is this long only if a sender that has been bounced does not come back.
constexpr Duration kLeastTimeForATurn = 50ms;
// A sender whose run has so much has fallen behind with that column.
constexpr std::size_t kBytesOfABacklog = 32 << 10;
// A column that no run has wanted for so long is left to its lockers.
constexpr Duration kWantedFor = 1s;
// Going through thousands at each step would leave the steward no time for its other columns.
constexpr std::size_t kManyLoans = 128;
constexpr Duration kPauseForEachLoan = 2us;

}  // namespace

void Loans::note_pace(Duration time_to_send_again) {
  patience_ = std::clamp(2 * time_to_send_again, kLeastPatience, kMostPatience);
}

Duration Loans::longest_absence() const { return kHoldsToWaitFor * patience_; }

// A sender that has just begun to bind its rows may be about to unlock, on whichever stripe.
void Loans::note_bound_row(Seat sender, Time now) {
  BoundRows& bound = bound_[sender];
  if (std::exchange(bound.last, now) >= now - patience_) return;
  bound.first = now;
  if (std::ranges::count(newly_bound_, sender) == 0) newly_bound_.push_back(sender);
}

Loan& Loans::note_out(DomainIndex index, Time now) {
  Loan& loan = loans_[index];
  if (loan.out_since == kNever) loan.out_since = loan.moved_at = loan.wanted_at = now;
  return loan;
}

void Loans::note_back(Loan& loan, bool has_waiters, Time now) const {
  if (loan.out_since != kNever)
    loan.was_long = now - std::exchange(loan.out_since, kNever) > longest_absence();
  loan.turn_ends = now + std::max(patience_, kLeastTimeForATurn);
  loan.is_asked_for |= has_waiters;
  const SeatSet skipped = std::exchange(loan.hurried, {}) & ~loan.passed_over;
  loan.unserved &= ~skipped;
  loan.passed_over |= skipped;
}

void Loans::note_commit(Loan& loan, Seat sender, std::size_t bytes) {
  const bool may_be_a_probe = loan.bounced[sender] && bytes > kBytesOfAProbe / 2 && bytes <= kBytesOfAProbe;
  const bool has_more = may_be_a_probe || bytes >= kBytesOfABacklog;
  loan.bounced.reset(sender);
  loan.served[sender] = !has_more;
  if (has_more) loan.unserved.set(sender);
}

// A turn that waits for bounced senders is long and commits few rows, so it makes a queue of lockers longer.
bool Loans::is_worth_waiting(const Loan& loan, Time now) const {
  if (!loan.is_expected || loan.was_long) return false;
  return loan.out_since == kNever ||
         now < std::min(loan.moved_at + patience_, loan.out_since + longest_absence());
}

bool Loans::awaits_senders() const {
  return std::ranges::any_of(loans_, [](const auto& entry) { return entry.second.unserved.any(); });
}

Loans::Step Loans::next_step(Loan& loan, Time now, bool may_lend) {
  loan.passed_over &= ~loan.served;
  loan.unserved &= ~std::exchange(loan.served, {});
  const bool is_out = loan.out_since != kNever;
  const bool is_wanted = now < loan.wanted_at + kWantedFor;
  const bool may_wait_for_rows =
      is_out && loan.borrower < kMaxPeers && bound_[loan.borrower].last >= loan.out_since;
  if (may_wait_for_rows) borrowers_.set(loan.borrower);  // [borrower-bounces]
  if (is_out && is_wanted) return Step::take;
  if (!is_out && now < loan.turn_ends && loan.unserved.any()) {  // [turn-lasts]
    if (loan.is_asked_for) in_the_way_ |= loan.unserved;
    return Step::none;
  }
  loan.unserved.reset();
  if (!loan.is_asked_for) return is_wanted ? Step::none : Step::forget;
  loan.is_asked_for = !may_lend;
  return may_lend ? Step::lend : Step::none;
}

void Loans::review(Time now, bool may_lend, const std::function<void(DomainIndex, Step)>& act) {
  if (loans_.size() >= kManyLoans && now < reviewed_at_ + std::ssize(loans_) * kPauseForEachLoan) return;
  reviewed_at_ = now;
  in_the_way_.reset();
  borrowers_.reset();
  std::erase_if(newly_bound_, [&](Seat sender) {
    return now >
           std::min(bound_[sender].first + kHoldsToWaitFor * patience_, bound_[sender].last + patience_);
  });
  for (const Seat sender : newly_bound_) borrowers_.set(sender);
  for (auto entry = loans_.begin(); entry != loans_.end();) {
    const Step step = next_step(entry->second, now, may_lend);
    if (step != Step::none) act(entry->first, step);
    entry = step == Step::forget ? loans_.erase(entry) : std::next(entry);
  }
}

}  // namespace fablock::detail
