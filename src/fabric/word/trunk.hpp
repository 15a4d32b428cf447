// A caller's end of a trunk, as wire/pieces.hpp has it. A task of its own reads it, on the loop of the task
// that made it. Every call is for that loop's thread, unless it says otherwise.
#pragma once

#include <mutex>
#include <unordered_map>

#include "fabric/word/silence_timer.hpp"
#include "platform/network.hpp"
#include "wire/framing.hpp"
#include "wire/pieces.hpp"

namespace fablock::detail::word {

// Starts a task on one particular loop.
using StartTask = std::function<std::unique_ptr<Activity>(std::function<void()>)>;

class Trunk {
 public:
  // Whoever has one of its lanes. It must be removed before it goes.
  class Rider {
   public:
    virtual ~Rider() = default;

    // If it fails, the trunk breaks.
    virtual void on_piece(const Piece& piece) = 0;
    // Bytes have come that are no whole piece, and which may be this lane's or be ahead of it.
    virtual void on_progress() {}
    virtual void on_end(const Error& why) = 0;
  };

  struct Setup {
    std::function<std::unique_ptr<Socket>(Signal&)> connect;
    Secret secret;
    Duration patience;  // For the answer to its hello.
    // It runs when the hello has been answered, and when the trunk has ended.
    std::function<void(Trunk&)> on_change;
  };

  // Fails with Errc::unavailable if no socket can be had.
  Trunk(Platform& platform, const StartTask& start_task, Setup setup);
  // Any thread may call it.
  ~Trunk() { stop(); }
  // Sends what the socket takes at once, and waits for the task to end. Any thread may call it.
  void stop();
  // The same, with no wait. It must have no lanes.
  void retire();

  bool is_ready() const { return ready_ && !has_ended(); }
  // The other end has taken the connection, and has yet to answer the hello.
  bool is_shaking_hands() const { return !ready_ && told_of_progress_ != Time::min(); }
  bool has_ended() const { return end_.has_value() || stopping_; }
  // It may be destroyed with no wait.
  bool is_spent() const { return end_.has_value() && riders_.empty(); }
  bool has_lanes() const { return !riders_.empty(); }
  // The other end has answered the hello with something else, as servers before format 6 do.
  bool was_refused() const { return was_refused_; }
  // It is ready, and has not owed an answer for so long with nothing arriving.
  bool answers(Time now, Duration patience = kSuspectAfter) const;
  // Those that the server listens on, with the one that took this trunk first.
  const std::vector<std::uint16_t>& ports() const { return ports_; }
  // As Socket::servers_user(), if it is ready and has no secret.
  std::optional<uid_t> servers_user() const { return servers_user_; }

  LaneNumber add(Rider& rider);
  // Also tells the other end.
  void remove(LaneNumber lane);

  // Any thread may call the rest, and they never fail. What is sent waits for one of the flushes.
  void send(LaneNumber lane, Piece::Kind kind, View head = {}, View tail = {});
  void flush();
  // Leaves it to the task, so that what other tasks are about to send shares the packet.
  void flush_soon();

 private:
  void run();
  void receive();
  void tell_of_progress();
  void take_welcome(View message);
  // The caller holds the mutex.
  void write();

  Platform& platform_;
  const Setup setup_;
  Signal signal_;
  std::unordered_map<LaneNumber, Rider*> riders_;
  LaneNumber last_lane_ = 0;
  bool ready_ = false, was_refused_ = false;
  Time told_of_progress_ = Time::min();
  std::optional<Error> end_;
  std::vector<std::uint16_t> ports_;
  std::optional<uid_t> servers_user_;
  std::atomic<bool> stopping_{false}, flush_due_{false};
  std::atomic<Time> unanswered_since_;

  std::mutex
      mutex_;  // For the next five. Only the task touches what has arrived, and needs no lock for that.
  std::unique_ptr<Socket> socket_;  // Null once it has ended.
  Framing framing_;
  Bytes queued_, head_;
  std::optional<Error> failure_;

  std::unique_ptr<Activity> task_;
};

}  // namespace fablock::detail::word
