// A peer's submits and appends. Each column has a queue of jobs, which get into the column in one of three
// ways:
//
//   visit     This peer takes the lock, commits them and unlocks.                      visit.cpp
//   offer     They go through a mailbox to the column's holder, which commits them.    sender.cpp
//   serve     This peer keeps the lock, and commits them along with others' offers.    server.cpp
//
// A column has one way at a time, and takes another only when none of its jobs is undecided. That keeps their
// order. dispatch() chooses the way. docs/submit.md has the protocol.
#pragma once

#include <deque>
#include <map>
#include <stop_token>

#include "platform/task_set.hpp"
#include "submit/burst.hpp"
#include "submit/exchange.hpp"

namespace fablock::detail {

class Submitter : public std::enable_shared_from_this<Submitter> {
 public:
  // The peer's, which is made at its first use and closed with the peer's last Table or Domain.
  static Submitter& of(Peer& peer);
  explicit Submitter(Peer& peer);

  // exit.cpp. Those that are open.
  static std::vector<std::shared_ptr<Submitter>> of_this_process();

  // room.cpp. The job takes its place at once, unless there is no room and `options` has no time to wait for
  // any. Its caller must then call wait_for_room(), which takes it back at the deadline, and fails.
  Submission submit(std::shared_ptr<Job> job, const SubmitOptions& options);
  static bool has_room(const Submission& submission);
  static void wait_for_room(const Submission& submission, Deadline deadline);
  static const Maker& maker_of(const Submission& submission) { return submission.job_->submitter->maker; }

  // append.cpp. Takes a submission back for a caller that has been stopped, as an append's deadline does.
  static std::optional<Receipt> abandon(const Submission& submission, bool at_any_cost);
  // self_waits.cpp. These fail with Errc::invalid_argument if the wait needs a lock that the waiter has
  // pinned.
  static void require_no_wait_for_self(const Submission& submission, Waiter waiter) {
    submission.job_->submitter->require_no_wait_for_self(*submission.job_, waiter);
  }
  void require_no_wait_for_self(const Job& job, Waiter waiter);
  void require_no_wait_for_self(const Lock& lock, const ColumnQueue& column, Waiter waiter,
                                const std::function<bool(const Job&)>& awaited) const;
  static void require_no_room_from_self(const Submission& submission, Waiter waiter) {
    submission.job_->submitter->require_no_room_from_self(*submission.job_, waiter);
  }
  void require_no_room_from_self(const Job& job, Waiter waiter);
  void require_no_flush_for_self(Waiter waiter);

  // For the other public calls. Each but the first outlives the peer. That one is empty, and has done
  // nothing, if its caller has a guard and the job would stand behind a joint one, which may need that guard.
  std::optional<Receipt> append(const std::shared_ptr<Job>& job, Time deadline);
  bool wait(Job& job, Time deadline);
  std::size_t take(ReceiptQueue& queue, std::vector<TaggedReceipt>& into, Time deadline);
  // flush.cpp. It gives the number of those submissions that are left at the deadline.
  std::uint64_t wait_for(Backlog::Flush flush, Time deadline);
  // Fails with Errc::invalid_argument if the mark is another table's.
  void require_own(const FlushMark& mark) const;
  Losses losses_since(const FlushMark& mark) { return backlog.losses(Lock(backlog)).take_since(mark.first_); }
  // Gives the time until which the rows that are queued are waited for, by all the calls that close.
  Time begin_closing();
  void flush_to_close();
  // exit.cpp. Waits for the rows, and says on standard error what nobody else will.
  void see_out();
  // tied.cpp. Ends a submission with that error, unless it is being committed or settled.
  void cancel(const std::shared_ptr<Job>& job, const Error& error);
  // On memory: does the work that is due, and leaves the rest to a task.
  void help();
  ColumnQueue& queue_of(const Domain& domain);
  Time resolve(Deadline deadline) const { return deadline.from(platform_.now()); }

  const Maker maker;
  Backlog backlog;

  // For the exchanges.
  Platform& platform() const { return platform_; }
  const Layout& layout() const { return layout_; }
  bool over_network() const { return over_network_; }
  bool stopping() const { return stopping_; }
  // The present life. It does not fail merely because the last one has ended.
  Result<std::shared_ptr<Tenure>> life(Time deadline);
  bool may_offer(const ColumnQueue& column, const Job& job) const;
  // Empty unless the record shows a hold to which this peer may offer.
  std::optional<Route> route_from(const Record& record, const ColumnQueue& column, const Member& member,
                                  Time now) const;
  // After a failure such as a full disk, which each column should meet for itself.
  void pause_offers(Time now);

  // Chooses the way for a column that has none.
  void dispatch(Lock& lock, ColumnQueue& column, Time now);
  // The same, once the jobs that have come back to it are settled.
  void recover(Lock& lock, ColumnQueue& column, Time now);
  // The same, after a commit of this peer's own has failed. There is a token if it may have landed.
  void take_back(Lock& lock, ColumnQueue& column, Jobs jobs, const std::optional<Token>& token,
                 const Error& error, Time now);
  // These take a claimed or served column, and pass it on.
  void visit_briefly(ColumnQueue& column) { visit(column, nullptr, Time::min()); }
  void leave(ColumnQueue& column, std::shared_ptr<Holding> holding);
  // Asks for the column's lock, so that its holder stops serving.
  void start_interruption(Lock& lock, ColumnQueue& column);
  // `failed` runs instead if there is no thread or memory for a task.
  void start_task(Lock& lock, std::function<void()> body, std::function<void(Lock&, const Error&)> failed);

 private:
  // Of one stripe, over a network. A first try ends within pacing::look_for(), so columns can take turns at a
  // few tasks.
  struct FirstVisits {
    ColumnQueue* next_or_retire(const Lock& lock);

    std::deque<ColumnQueue*> columns;
    std::uint32_t tasks = 0;
  };

  void enlist();
  void close();
  // It gives the number that are left.
  std::uint64_t await_last_rows();
  void wind_down();
  Exchange& exchange_of(const ColumnQueue& column) {
    return exchanges_[layout_.stripe_of(column.entry().index)];
  }
  bool needs_patience(const ColumnQueue& column, Time now) const;
  void enqueue(Lock& lock, const std::shared_ptr<Job>& job, Time now);
  Time drive();
  void leave_work_to_tasks();
  // Helps and sleeps until `ready(lock)`. False at the deadline. A `job` is all that `ready` depends on.
  template <class Ready>
  bool wait_until(Time deadline, Job* job, Ready&& ready);
  void start_work(Lock& lock, ColumnQueue& column, std::function<void()> body);
  void queue_first_visit(Lock& lock, ColumnQueue& column);
  void fail_work(Lock& lock, ColumnQueue& column, const Error& error);

  // room.cpp
  bool take_place(const std::shared_ptr<Job>& job, Time now, Time deadline);
  void stop_waiting_for_room(const std::shared_ptr<Job>& job);
  // tied.cpp. Ends a job that is queued.
  void take_out(Lock& lock, const std::shared_ptr<Job>& job, const Error& error, Time now);

  // Ends a claimed column's jobs up to that serial, which were queued before `life` was found, if they are
  // tied to another. Or they would wait for those ahead of them.
  void take_out_outlived(Lock& lock, ColumnQueue& column, LifeId life, std::uint64_t up_to, Time now);
  void take_out_outlived_behind(const Job& joint, const Member& member);

  // append.cpp. The first is false at the deadline, and the second empty if the job has ended after all.
  bool lead_or_wait(Job& job, Member& member, Time deadline);
  std::optional<Receipt> give_up(Job& job, Member& member);
  // Takes a job out at its deadline. Empty if this peer is committing it, unless it is to end
  // in doubt `at_any_cost` and has a token.
  std::optional<Receipt> withdraw(Job& job, const std::string& trouble, bool at_any_cost);

  // visit.cpp. A `leader` is the job of a caller that waits. A visit with Time::min() is a brief one.
  // It asks for the present life after the job whose serial is `asked_after`. A later job may be tied to a
  // later life.
  void visit(ColumnQueue& column, Job* leader, Time deadline);
  std::optional<Call> plan_visit(ColumnQueue& column, const Member& member, std::uint64_t asked_after,
                                 const Job* leader, Time deadline);
  void turned_away(ColumnQueue& column, Member& member, const Call& call, const Visit& visit);
  bool worth_serving(ColumnQueue& column, Holding& holding, const Visit& visit);
  void commit_and_leave(ColumnQueue& column, Holding& holding, CommitRoom room, const Job* leader,
                        Time deadline);
  void release(Holding& holding, const Grant& outcome) const;
  void rest(Member& member, Time now);
  void visit_failed(ColumnQueue& column, const Job* leader, Tenure* tenure, std::uint64_t asked_after,
                    const Error& error);

  // settle.cpp
  void park(Lock& lock, ColumnQueue& column);
  void commit_joint(const std::shared_ptr<Job>& job);
  void end_joint(Lock& lock, const std::shared_ptr<Job>& job, Receipt receipt, Time now);
  void settle_returned(ColumnQueue& column);
  void give_up_returned(Lock& lock, ColumnQueue& column, const Error& error);
  // Runs `body` again in each new life, and after each timeout, until it gets an answer or the peer closes.
  // While it `is_tied` to a life, it does not wait for the next.
  template <class Body>
  auto through_lives(Body&& body, const std::function<bool()>& is_tied = nullptr)
      -> Result<std::invoke_result_t<Body, const std::shared_ptr<Tenure>&>>;

  Peer& peer_;  // Until it is closed.
  Platform& platform_;
  const Layout layout_;
  const bool over_network_;
  std::shared_ptr<void> exit_hook_;  // Until the close.
  std::atomic<bool> stopping_{false};
  std::stop_source closing_;               // The same, for the waits of public calls.
  std::atomic<std::uint32_t> helpers_{0};  // Callers that are driving an exchange.
  std::atomic<bool> may_serve_{true};      // Not so under a lock that knows nothing of offers.
  Burst burst_;
  std::atomic<Time> rested_{};
  std::atomic<Time> offers_paused_until_{Time::min()};
  // The backlog's lock guards these three.
  Time close_by_ = kNever;
  std::multimap<DomainIndex, std::unique_ptr<ColumnQueue>> columns_;
  std::vector<FirstVisits> first_visits_;
  std::deque<Exchange> exchanges_;
  TaskSet tasks_{platform_};
};

template <class Ready>
bool Submitter::wait_until(Time deadline, Job* job, Ready&& ready) {
  const std::atomic<std::uint32_t>& word = job != nullptr ? job->state : backlog.progress;
  std::uint32_t& sleepers = job != nullptr ? job->sleeping : backlog.sleepers;
  bool done = false;
  bool slept = false;
  std::optional<Time> due;
  for (;; due = drive()) {
    const bool expired = due && platform_.expired(deadline);
    const bool sleeps = due && !expired && (*due == kNever || *due > platform_.now());
    std::uint32_t ticket = 0;
    {
      Lock lock(backlog);
      if (std::exchange(slept, false)) --sleepers;
      done = ready(lock);
      if (done || expired) break;
      if ((slept = sleeps)) ++sleepers;
      ticket = word;
    }
    const bool naps = sleeps && *due == kNever;
    if (naps) platform_.wait(word, ticket, deadline);
    if (sleeps && !naps) platform_.pause(word, ticket, std::min(*due, deadline));
  }
  if (due) leave_work_to_tasks();
  return done;
}

}  // namespace fablock::detail
