// The requests of one link, from the time that they are queued until they are answered. It knows nothing of
// time or connections, and is not thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <optional>

#include "wire/messages.hpp"

namespace fablock::detail::word {

struct LinkRequest;
using RequestTicket = std::shared_ptr<LinkRequest>;

// A longer access is cut into pieces of this size.
inline constexpr std::size_t kPieceBytes = kMaxRunBytes / 4;

// Any number of threads and tasks may wait for one.
struct LinkRequest {
  bool finished() const { return (state_.load(std::memory_order_acquire) & kFinished) != 0; }
  bool failed() const { return finished() && error; }
  // Only once it has finished. Throws what the request failed with.
  View answer() const {
    if (error) throw Error(*error);
    return reply;
  }

  // Until it finishes, or that time. It may return early.
  void sleep(Platform& platform, Time until) const {
    sleep_unless(platform, until, [] { return false; });
  }
  // Whoever makes `over` true must call rouse() afterwards.
  template <class Over>
  void sleep_unless(Platform& platform, Time until, Over over) const {
    const std::uint32_t seen = state_.load(std::memory_order_acquire);
    if ((seen & kFinished) == 0 && !over()) platform.wait(state_, seen, until);
  }
  void rouse(Platform& platform) const {
    state_ += 2 * kFinished;
    platform.wake(&state_);
  }
  void finish(Platform& platform) {
    state_ |= kFinished;
    if (then) then(*this);
    platform.wake(&state_);
  }

  // These build a run, before it leaves. `joins` is as for AccessWriter.
  bool has_room_for(const Access& access) const {
    const std::size_t written = access.operation == Operation::write ? access.size : 0;
    if (body.size() + kMaxAccessHeadBytes + written > kMaxRunBytes) return false;
    if (access.operation == Operation::discard) return discarded_bytes + access.size <= kMaxDiscardBytes;
    return !access.reads() || read_bytes + access.size <= kMaxRunBytes;
  }
  // Gives by how much the body has grown.
  std::size_t add(AccessWriter& writer, const Access& access, bool joins) {
    const std::size_t before = body.size();
    writer.put(body, access, joins);
    const std::size_t added = body.size() - before;
    access.reads() ? read_bytes += access.size : write_bytes += added;
    recorded |= access.operation != Operation::read && !is_relaxed;
    if (access.operation == Operation::discard) discarded_bytes += access.size;
    return added;
  }

  Bytes reply;
  std::optional<Error> error;
  std::function<void(const LinkRequest&)> then;  // Runs on the link's task.

  // The rest is the stream's and the link's.
  Bytes body;  // Of a run, the accesses.
  bool is_run = false;
  bool is_of_batch = false;  // Then it keeps its body for reuse, and its reply goes to `reply_into`.
  bool is_relaxed = false;
  bool recorded = false;
  bool numbered = false;
  std::uint64_t number = 0;
  std::size_t read_bytes = 0;
  std::size_t write_bytes = 0;  // Of the body.
  std::uint64_t discarded_bytes = 0;
  std::vector<RequestTicket> after;  // It may leave only once these have succeeded.
  std::byte* reply_into = nullptr;
  Time sent;

 private:
  static constexpr std::uint32_t kFinished = 1;

  mutable std::atomic<std::uint32_t> state_{0};  // The other bits count the calls of rouse().
};

// A read that must come before its caller's later writes. A pinned one goes through the servers' log, so it
// stays plain unless such a write comes.
struct LateRead {
  RequestTicket run;
  std::size_t head;    // In the run's body.
  std::size_t offset;  // In its answer.
};

class RequestQueue {
 public:
  // The run that takes the next accesses. It has not left yet.
  const RequestTicket& open_run();
  // Adds the access to open_run(), and gives the place of a read's bytes in that run's answer.
  // `joins` is as for AccessWriter.
  std::size_t add(const Access& access, bool joins);
  LateRead add_late_read(Address line);
  // If it has left already, later accesses wait for its answer instead.
  void pin(const LateRead& read);
  // Later accesses will leave only once those requests, of other streams, have succeeded.
  void hold_back(const std::vector<RequestTicket>& requests);
  // Holds back everything that is added from now on, until that request has succeeded.
  void bar(RequestTicket request) { bar_ = std::move(request); }
  // Whether it has failed, and nothing waits behind it any more.
  bool bar_is_spent() const { return bar_ && requests_.empty() && bar_->failed(); }
  void require_no_failed_bar() const;
  const RequestTicket& add_call(Bytes request);
  // One that is complete: no access will join it.
  const RequestTicket& add_request(RequestTicket request);

  // Null if nothing is unsent, or the next must wait for an answer.
  LinkRequest* next_to_send();
  // Counts next_to_send() as sent, and gives what goes before its body.
  View send_next();
  // The oldest request has been answered.
  RequestTicket take_answered(View answer);
  // All that was sent must be sent again, on another connection.
  void rewind() { sent_ = 0; }
  std::deque<RequestTicket> take_all();

  std::size_t in_flight() const { return sent_; }
  std::size_t unsent() const { return requests_.size() - sent_; }
  bool is_open(const LinkRequest& request) const { return open_ && &request == requests_.back().get(); }
  bool has_unsent_writes() const { return unsent() > 0 && (unsent() > 1 || requests_.back()->recorded); }
  RequestTicket oldest() const { return requests_.empty() ? nullptr : requests_.front(); }
  RequestTicket newest_write() const;
  // What the unanswered requests weigh, on the way out and back.
  std::size_t backlog_bytes() const { return backlog_bytes_; }
  std::size_t unanswered_write_bytes() const { return write_bytes_; }

 private:
  RequestTicket bar_;
  std::deque<RequestTicket> requests_;
  std::size_t sent_ = 0;
  bool open_ = false;  // The newest request is a run that may still grow.
  AccessWriter writer_;
  std::uint64_t numbered_ = 0, settled_ = 0;
  std::size_t backlog_bytes_ = 0, write_bytes_ = 0;
  Bytes head_, spare_body_;
};

}  // namespace fablock::detail::word
