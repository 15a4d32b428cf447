// The sending half of a stripe's exchange: it offers columns' jobs to their holders, and learns what became
// of them. Only the exchange's present driver uses it. Its undecided parcels outlast the life that sent them.
#pragma once

#include "offer/kept_verdicts.hpp"
#include "offer/life_table.hpp"
#include "offer/outbox.hpp"
#include "submit/path.hpp"

namespace fablock::detail {

class MailboxPath;

class MailboxSender {
 public:
  explicit MailboxSender(MailboxPath& path) : path_(path) {}

  // The column has a target, and jobs for it.
  void add(ColumnState& column) { listed_.push_back(&column); }
  bool has_work() const { return !busy_.empty() || !listed_.empty(); }
  bool is_open() const { return open_mailboxes_ != 0; }
  // When the newest undecided parcel was sent.
  Time last_sent() const { return last_sent_; }

  // One pass, in this order, with a fence after the request. False if there was nothing to send.
  bool send(Member& member, const MailboxMap& map, const pacing::Stay& stay, Time now);
  void request(Member& member, const pacing::Stay& stay);
  void load(Member& member, Time now);

  // Closes the mailboxes that have been empty since then.
  void close_idle(Member& member, Time since);
  void end_life();
  // There will be no next life. Undecided jobs end with their tokens.
  void give_up(const Error& error, Time now);

 private:
  struct Offer {
    ColumnState* column;  // Null once it is decided.
    JobRun run;
    Stub stub;
    Time sent;
    bool target_was_fresh;
    std::uint32_t passes = 0;
    bool lost = false;  // It may never have reached the mailbox.
  };

  struct Mailbox {
    Outbox outbox;
    std::list<Offer> offers{};  // From the oldest that is undecided.
    bool open = false;
    bool unposted = false;
    Time last_used{};
  };

  // Null while an earlier life's parcels are undecided.
  Mailbox* mailbox_for(const Member& member, const MailboxMap& map, Seat holder, Time now);
  // False if jobs are left that could be offered later.
  bool pack(Lock& lock, ColumnState& column, Member& member, const MailboxMap& map, Time fresh_since,
            Time now);
  // These two keep O5. The first comes before a mailbox's verdicts are first read, and the second as a parcel
  // is decided.
  void take_over_new_mailboxes(Member& member, const MailboxMap& map, Time now);
  void keep_verdict(const Member& member, const Mailbox& mailbox, Offer& offer, Verdict::Kind kind);
  bool take_over(Member& member, const MailboxMap& map, Seat holder);
  void post(Member& member);
  void lose_unposted(Time now);
  void discard_mailbox(Seat holder);
  void set_open(const Member& member, Mailbox& mailbox, bool open);
  void decide(Lock& lock, Member& member, Mailbox& mailbox, Offer& offer, Time now);
  void read_target(Member& member, ColumnState& column, Time now);
  void check_target(Member& member, ColumnState& column, Time now);
  void give_up_on(Lock& lock, ColumnState& column, const Error& error, Time now);
  void give_up_on_damage(Lock& lock, const Member& member, ColumnState& column, const Error& error, Time now);
  Token token_for(const ColumnState& column, Position position) const;
  void let_go(Lock& lock, ColumnState& column, Time now);

  MailboxPath& path_;
  std::vector<ColumnState*> listed_;
  std::vector<std::unique_ptr<Mailbox>> mailboxes_;  // By holder.
  std::vector<Mailbox*> busy_;                       // Those with offers.
  std::vector<ColumnState*> checking_;               // Those whose records this pass reads.
  std::vector<ColumnState*> unread_;                 // The same, for those with no target yet.
  std::vector<Mailbox*> new_;                        // Those that this life has yet to take over.
  std::optional<LifeTable> openings_;
  std::optional<KeptVerdicts> kept_;
  std::vector<VerdictWords> to_keep_;  // By the end of this pass.
  bool lost_a_verdict_ = false;        // One of those cannot be copied.
  std::vector<std::byte> packed_;
  std::uint32_t open_mailboxes_ = 0;
  std::uint64_t pass_ = 0;
  Time last_sent_{};
};

}  // namespace fablock::detail
