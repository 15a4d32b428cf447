// The lock. A free domain is won through Lamport's splitter, a held one is handed from owner to waiter, and
// only when neither happens does anybody scan the slots. docs/protocol.md has the invariants I1 to I9.
#pragma once

#include "lock/contender.hpp"
#include "lock/protocol.hpp"

namespace fablock::detail {

class RelayLock final : public DomainLock {
 public:
  // The domain's record and this seat's slot must have been requested, and over a network its door.
  RelayLock(Member& member, DomainIndex index)
      : board_(member, index), record_(board_.inherit_slot()), habits_(record_.epoch, member.platform.now()) {
    if (board_.over_network() && board_.load_door() != Sign::open_door(record_)) habits_.turned_away();
  }

  Board& board() { return board_; }

  // So that a slot which damage has turned back one write still names this life.
  void sign_in() override { board_.write_slot(board_.mine()); }
  std::optional<Grant> acquire(Time deadline) override { return visit({.deadline = deadline}).grant; }
  void commit(Cargo cargo) override;
  void release(const Grant& outcome) override;
  void post_commit(Cargo cargo) override;
  void post_release(const Grant& outcome) override;
  Visit visit(const Call& call) override;
  bool can_serve() const override { return true; }
  void serve() override { serving_ = true; }
  void request_bell() override { board_.request_bell(); }
  bool wanted() override;
  bool handed_to_the_dead() const override { return board_.handed_to_the_dead(); }

 private:
  std::optional<Grant> contend(Contender& contender);
  void hand_on(const Grant& outcome, bool bell_requested);
  std::optional<Heir> choose_heir(Seat& cursor, bool bell_requested, bool& contested);
  Seat fetch_turns(Seat cursor, bool bell_cleared);
  std::optional<Heir> move_cursor(Seat& cursor, Seat end);
  std::optional<Heir> waiter_in(Seat seat);
  std::optional<Heir> answer(const Bell& bell);
  bool rings_stand() const;
  bool held_long() const { return held_for(kLongHoldInAccesses); }
  bool held_for(double accesses) const { return board_.longer_ago(entered_at_, accesses); }

  Board board_;
  Splitter splitter_{board_};
  Record record_;  // As this life found it on entering, or left it since.
  Habits habits_;
  Foresight foresight_;
  std::optional<Heir> successor_;
  Time entered_at_{};
  std::uint64_t revoked_before_rings_ = 0;  // The roster's count at this life's last release.
  bool by_splitter_ = false;
  bool serving_ = false;
  Stillness stillness_;
};

}  // namespace fablock::detail
