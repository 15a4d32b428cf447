// The lock. A free domain is won through Lamport's splitter, a held one is handed from owner to waiter, and
// only when neither happens does anybody scan the slots. handover_lock.cpp has the protocol.
#pragma once

#include "lock/pace.hpp"
#include "lock/protocol.hpp"
#include "lock/readers.hpp"
#include "lock/splitter.hpp"

namespace fablock::detail {

class HandoverLock final : public DomainLock {
 public:
  // The domain's record and this seat's slot must have been requested, and over a network its door.
  HandoverLock(Member& member, DomainIndex index);

  DomainView& view() { return view_; }

  // So that a slot which damage has turned back one write still names this life.
  void sign_in() override { view_.write_slot(view_.mine()); }
  std::optional<Grant> acquire(Time deadline) override { return visit({.deadline = deadline}).grant; }
  Visit visit(const Call& call) override;

  void commit(Cargo cargo) override;
  void post_commit(Cargo cargo) override;
  void request_bell() override;
  bool wanted() override;
  std::optional<Duration> at_rest() const override { return view_.at_rest(); }
  bool met_the_office() const override { return view_.met_the_office(); }

  void release(const Grant& outcome) override;
  bool resumes_release() const override { return true; }
  void post_release(const Grant& outcome) override;
  Epoch unrecorded_hold() const override { return unrecorded_.load(std::memory_order_relaxed); }
  void vouch(Epoch held) const override { view_.write_claim(Sign::inside(held, view_.me())); }
  void urge(Epoch holder_epoch) override { urged_ = holder_epoch; }
  bool handed_to_the_dead() const override { return view_.handed_to_the_dead(); }

  std::optional<Grant> share(const Call& call) override;
  void become_reader() override;
  AfterReaders outwait_readers(const Call& call) override;
  void tidy_after_readers() override { readers_.tidy(); }
  void end_reading() override { readers_.leave(); }
  bool is_untidy() const override { return readers_.is_untidy(); }

 private:
  // One call, and the hold that it ends in.
  struct Attempt {
    Request request = 0;
    Time deadline = kNever;
    bool is_for_rows = false;  // And the office may commit them instead.
    Visit visit{};
    Epoch first_seen = 0;
    Epoch rung_for = 0;
    Time behind_since{};      // The present holder.
    Epoch lost = 0;           // The last epoch that it has given up on entering without a grant.
    Seat obstacle = kNoSeat;  // Whom to ask first why the record stands still.
    // The slots between these two, and the office's, came with the last look. The second is 0 if none did.
    Seat turns_begin = 0, turns_end = 0;
    bool has_every_slot = false;  // Those of seats that seem empty too.
    bool expects_office = false;
    OwnersLines* owners_lines = nullptr;
    bool has_owners_lines = false;  // They came with the last look.
    Epoch hurried = 0;  // The last epoch after the office's for which it has skipped its patience.
    AskingPace asking{};
    Record asked_at{};  // As it stood at the last request to the office.
  };
  // What the slots from the cursor on showed, during this hold.
  struct Turns {
    Time read_at;
    std::optional<Heir> waiter;  // The first.
    Seat end;                    // Just past that one, or past the last slot that was read.
    std::optional<OfficeWait> office;
  };
  struct Tenancy {
    Time since{};
    std::optional<Turns> turns{};
    bool released = false;
    bool leaves_shared = false;
    bool is_for_office = false;  // The office takes this turn.
  };
  struct Succession {
    std::optional<Heir> heir{};
    bool office_waits = false;  // With no heir, the domain then goes back to the office.
    bool owes_office = false;
  };
  // It outlasts a call, so that a caller that comes often and briefly repairs too.
  struct Stillness {
    Record record{};
    Time asked_at{};
    int early_questions = 0;
  };

  bool lock(const Call& call);
  void skip_to(Epoch floor);
  bool first_try();
  bool last_try(const Call& call);
  bool outwait_office(const Call& call);
  bool outwait_repairer(Time until);
  bool poll();
  // A record caught changing is most often just being freed.
  bool poll_twice() { return poll() || poll(); }
  void see(const Record& record);
  bool try_enter(bool look_first = true);
  bool dash();
  bool is_granted() const;
  bool is_among_loans() const;
  void request_turns_ahead(Seat from, int count);
  void request_owners_lines();
  void see_owners_lines();
  void see_turns_ahead();
  bool announce(const Pace& pace, const Call& call);
  void drop_lost_claim();
  void withdraw();
  bool say_outside(bool outside);
  void step_outside();
  bool stays_outside() const;
  std::uint32_t seats_ahead() const;
  bool leave_queue();
  bool ask_office(const Call& call);
  bool needs_repair(Manner manner);
  bool note_stillness();
  bool out_of_patience(Manner manner);
  bool stuck();
  std::optional<Slot> find_rival();
  bool repair(Pace& pace);
  void require_room() const;

  void post_new_tail(Cargo cargo);
  void post_own_record(Epoch epoch, Cargo cargo);
  void unlock(const Grant& outcome, bool has_bell);
  Succession choose_heir(Cargo cargo, bool has_bell);
  std::optional<Heir> finish_round();
  static bool waits_for(const std::optional<OfficeWait>& office, Cargo cargo);
  std::optional<Succession> choose_without_reading(Cargo cargo);
  Turns look_at_turns(bool new_round);
  Turns load_turns(Seat end, bool heeds_office, bool has_every_slot = false);
  Succession share_turns(const Turns& turns, Seat began_at);
  bool cursor_rests();
  Seat read_turns(bool new_round, bool heeds_office);
  std::optional<Heir> move_cursor(Seat end, bool has_every_slot = false);
  std::optional<Heir> answer(const Bell& bell);
  std::optional<Heir> waiter_in(Seat seat);
  bool held_for(Duration span) const { return view_.now() - hold_.since > span; }

  DomainView view_;
  Member& member_ = view_.member();
  Splitter splitter_{view_};
  Readers readers_{view_};
  Record record_;  // As this life last saw or wrote it.
  Attempt attempt_;
  Tenancy hold_;
  Stillness still_;
  std::atomic<Epoch> unrecorded_{0}, urged_{0};
  // A dash holds up repairs while it lasts, and any claim hides a repairer from the next. So callers that
  // keep failing must look first, or together they could keep a dead holder's domain from being reclaimed.
  bool turned_away_ = false;
  unsigned streak_ = 0;  // Grants in a row, up to `last_epoch_`.
  Epoch last_epoch_ = 0;
  std::uint64_t revoked_before_rings_ = 0;  // The roster's count at this life's last release.
};

}  // namespace fablock::detail
