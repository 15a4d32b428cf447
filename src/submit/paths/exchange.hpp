// All of a peer's offering and serving on one stripe, in passes. One thread or task drives it at a time.
//
// Over a network the exchange's own task drives it, and each pass is one round trip for every column. On
// memory whoever calls the library drives it, and the task only picks up what callers have left.
#pragma once

#include "submit/paths/agenda.hpp"
#include "submit/paths/mailbox_sender.hpp"
#include "submit/paths/mailbox_server.hpp"
#include "submit/paths/spare_core.hpp"

namespace fablock::detail {

class Exchange {
 public:
  Exchange(MailboxPath& path, std::uint32_t stripe) : path_(path), stripe_(stripe) {}

  // Looks for the stripe's mailboxes, unless it knows. False if the region has no room for them.
  bool find_mailboxes(Member& member);
  // The most that a parcel carries. 0 until the mailboxes are found.
  std::size_t max_offer_bytes() const { return max_offer_bytes_; }

  // These take over the column. The last is for memory.
  void offer(Lock& lock, ColumnState& column);
  void serve(Lock& lock, HoldToServe hold);
  void visit_at(Lock& lock, ColumnState& column, Time time);

  // On memory: does the work that is due, and says when there will be more.
  Time drive() { return drive(Driver::caller); }
  // On memory: whether the task has taken over a hold from a caller, and drives until that ends.
  bool is_resident(const Lock& /*lock*/) const { return resident_; }
  // Whether the task could stay on a hot column. If that is not known, it sets out to learn.
  bool has_spare_core(Lock& lock, Time now);
  bool has_work() const { return due_.load() != kNever; }
  // A caller is leaving work behind.
  void wake_task(Lock& lock);
  // Once nothing else drives it: ends its holds and its undecided jobs, and closes its mailboxes.
  void close(const Error& error);
  // Wakes the task, to see that the table is closing.
  void stop();

 private:
  enum class Driver : std::uint8_t { caller, task, tidier };

  // The task, in exchange_task.cpp.
  void run();
  Time drive(Driver driver);
  void take_turn();
  ColumnState* claim_due(Time now);
  // Runs passes for as long as they cannot wait. False if another thread is the driver.
  bool run_passes(Time now, Driver driver);
  void begin_pass(const Lock& lock);
  // True if the same driver must make another.
  bool end_pass(Lock& lock, Time now);
  Time pause_after_pass(Time now) const;
  void pass(Time now);
  bool find_life(Time now);
  bool can_serve(Time now);
  void end_life(const Error& error, Time now);
  void leave(std::vector<HoldToServe>& holds);
  void tidy(Time since);
  Time next_due(const Lock& lock) const;

  MailboxPath& path_;
  const std::uint32_t stripe_;
  std::atomic<std::size_t> max_offer_bytes_{0};
  std::atomic<std::uint32_t> nudges_{0};
  std::atomic<bool> called_{false};  // A caller has driven it since the task last looked.
  SpareCore spare_core_;
  std::atomic<Time> due_{kNever};  // A copy of next_due().

  // The queue's mutex guards these.
  std::optional<MailboxMap> map_;  // It is set once.
  Time looked_for_map_ = Time::min();
  std::vector<ColumnState*> to_offer_;
  std::vector<HoldToServe> to_serve_;
  Agenda to_visit_;
  Time next_pass_ = kNever;
  bool driving_ = false;
  std::atomic<bool> resident_{false};
  bool open_ = false;  // Some mailbox is.
  bool has_task_ = false;
  bool task_is_alert_ = false;  // It will look again within a tick.
  bool left_behind_ = false;    // Since the task last looked.

  // These belong to the driver.
  std::shared_ptr<Tenure> tenure_;
  MailboxSender sender_{path_};
  std::optional<MailboxServer> server_;
  std::vector<ColumnState*> offering_;
  std::vector<HoldToServe> adopting_;
};

}  // namespace fablock::detail
