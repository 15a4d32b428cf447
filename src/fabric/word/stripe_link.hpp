// One ordered stream of requests to a stripe, shared by any number of threads and tasks. A task of its own
// takes the answers, and finds a server whenever the one that it has breaks off or falls silent.
//
// L1. Requests take effect in the order in which they were queued, and writes only once (wire/messages.hpp).
// L2. Only a server's refusal ends a link. Until then every request is still on its way.
// L3. Nothing here depends on what the calling thread has set. caller.hpp has that.
//
// An explicit batch is posted whole, and leaves at once. Single accesses are added to a run that all callers
// share: a packet costs far more than the accesses in it, so that run gathers all it can. What tasks have
// queued leaves when they are all blocked, and while runs are under way the next waits for a part of a round
// trip. Waking a thread costs as much as a packet, so a thread that finds a run due sends it itself.
#pragma once

#include "fabric/wait_policy.hpp"
#include "fabric/word/idle_calls.hpp"
#include "fabric/word/leader_search.hpp"
#include "fabric/word/request_queue.hpp"
#include "fabric/word/silence_timer.hpp"

namespace fablock::detail::word {

class StripeLink {
 public:
  // `on_refusal` runs on the link's task, and must end() it. Without one, a refusal fails only the requests
  // that are queued.
  StripeLink(Remote& remote, const Attach& attach, std::function<void(const Error&)> on_refusal = {},
             Route route = Route::direct);
  ~StripeLink() { stop(); }

  Platform& platform() const { return platform_; }
  std::uint64_t stream() const { return attach_.stream; }

  // Queues and sends the runs of one batch.
  void post(std::span<const RequestTicket> runs);
  // Sets `run` to the one that took the access, and gives the place of a read's bytes in its answer.
  std::size_t add(const Access& access, bool joins, RequestTicket& run);
  LateRead add_late_read(Address line);
  void pin(const LateRead& read);
  // A run that has yet to leave.
  RequestTicket open_run();
  void hold_back(const std::vector<RequestTicket>& requests);
  // Nothing that is queued from now on leaves until that has succeeded. Its failure counts as a refusal.
  void bar(RequestTicket check);
  // Queues and sends a request that is safe to repeat.
  RequestTicket call(Bytes request, std::function<void(const LinkRequest&)> then = {});
  // The same, but it waits for the next send(), so that several may share a packet.
  RequestTicket queue_call(Bytes request, std::function<void(const LinkRequest&)> then = {});

  // From now on it follows the stripe's mirrors even while it has no request.
  void keep_in_touch() { keeps_in_touch_ = true; }
  // Lets all that is queued travel.
  void send();
  // The same, but only if writes are queued that nobody waits for. It leaves the work to the link's task.
  void send_stray_writes();
  // Has it look at once whether what it holds back may leave.
  void wake() { ready_.raise(); }
  // WaitEnd::done says only that the request has finished, perhaps with an error.
  WaitEnd wait(const LinkRequest& request, const WaitPolicy& policy) const;

  // Fails every request, present and future.
  void end(const Error& error);
  // Ends it, and waits until its task has stopped.
  void stop();

  std::size_t backlog_bytes() const { return backlog_bytes_.load(std::memory_order_relaxed); }
  std::size_t unanswered_write_bytes() const;
  RequestTicket oldest() const;
  RequestTicket newest_write() const;
  Welcome welcome() const;
  // How long an answer has been due with none arriving, through any pause of this process.
  Duration waiting_for() const;
  // For how much of that time the server has been seen to say nothing at all.
  Duration quiet() const;
  // Whether the server has been seen to stay away for at least so long, and for longer than its distance or
  // its disk explains. A server that paces this link's writes starts the first of those times afresh.
  bool silent(Duration at_least = {}) const;
  // How long a server may say nothing before its distance no longer explains it.
  Duration patience() const { return round_trips().patience(); }
  // All the time so far for which answers have been seen to be due.
  Duration watched() const;
  // Names the server, and why it has not answered.
  std::string trouble() const;

 private:
  using Lock = std::unique_lock<std::mutex>;

  const RoundTrips& round_trips() const { return remote_.round_trips(attach_.stripe); }

  // The caller holds `mutex_`.
  void prepare_to_queue();
  void want(Time now);
  Time next_departure(Time now);
  Time overdue_at() const;
  Time next_look() const;

  // Sends what is due. The link's task needs waking if the result is true.
  bool transmit();

  // These run on the link's task.
  void run();
  // False if no byte has come.
  bool receive();
  void look();
  void answered(const Reply& reply);
  void take_notice(Reader notice);
  void note_successor(const std::string& address);
  bool follows_mirrors() const { return keeps_in_touch_ && !mirrors_.empty(); }
  void return_to_relay(Time now);
  void search();
  void adopt(LeaderSearch::Found found);
  void hang_up(std::string trouble);
  Time plan();
  void fail_all(const Error& error);

  Remote& remote_;
  Platform& platform_;
  const Attach attach_;
  const Route route_;
  const std::function<void(const Error&)> on_refusal_;
  Signal ready_;

  std::mutex wire_mutex_;  // For using the connection. It is taken before `mutex_`.
  mutable std::mutex mutex_;
  std::unique_ptr<Connection> connection_;  // Only the task changes it, and holds both mutexes for that.
  RequestQueue queue_;
  std::atomic<std::size_t> backlog_bytes_{0};
  std::atomic<bool> wanted_{false};  // Somebody waits for what is unsent.
  std::atomic<bool> keeps_in_touch_{false};
  std::atomic<Time> waiting_since_{kNever};
  SilenceTimer silence_;  // It stands still while nobody waits.
  Time last_sent_, last_heard_;
  Time task_due_ = Time::min();  // When the task wakes by itself.
  std::uint64_t term_ = 0;       // The newest that was known when the connection was made.
  unsigned fruitless_moves_ = 0;
  Welcome welcome_;
  std::string address_, trouble_;
  std::optional<Error> ended_;
  std::unique_ptr<Activity> task_;

  // Only the task uses these.
  std::optional<LeaderSearch> search_;
  Time next_search_ = Time::min();
  Backoff between_searches_{std::chrono::milliseconds(10)};
  IdleCalls idle_calls_;
  std::vector<std::string> mirrors_;  // As they were known at its last welcome.
  bool lost_ = false;
  std::string successor_;  // The leader has just named it.
  std::vector<RequestTicket> answered_;
};

}  // namespace fablock::detail::word
