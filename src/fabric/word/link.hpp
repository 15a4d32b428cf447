// An ordered queue of requests to one server, shared by any number of threads, and the connection under it.
//
// L1. The server carries out a link's requests in the order in which they were queued.
// L2. A run that writes is sent once. If the connection breaks before its answer, the link ends.
// L3. Other requests are safe to repeat, so they wait for the next connection.
//
// A packet costs far more than the accesses in it. So a link for data has one batch under way, and the next
// leaves when that is answered, with the next accesses of all the threads that the answer woke.
//
// Waking a thread costs about as much as a packet. So whichever thread finds that a batch is due sends it,
// and the loop wakes only for an answer, or for a batch that nobody came to send.
#pragma once

#include <asio/steady_timer.hpp>
#include <deque>

#include "fabric/word/alarm.hpp"
#include "fabric/word/fetched.hpp"
#include "fabric/word/remote.hpp"

namespace fablock::detail::word {

// About what a thread that has woken needs to queue its next accesses.
inline constexpr std::chrono::microseconds kThinkingTime{60};

class Link : public Channel::Listener, public std::enable_shared_from_this<Link> {
 public:
  // `on_end` hears, on the link's loop, why the link can go on no longer. A control link never ends by
  // itself.
  Link(Remote& remote, const Attach& attach, std::function<void(const Error&)> on_end = {});

  // Adds an access to the newest run, which threads share until it travels. Without one, just gives that run.
  Place add(const std::optional<Access>& access);
  // What earlier reads have fetched, or will, and no later write has replaced.
  std::optional<Fetched::Piece> find(Address address);
  void forget(Address address, std::size_t size);
  Ticket call(Bytes request, std::function<void(const Exchange&)> then = {});
  // Lets all that is queued travel.
  void send();
  // The same, but only if writes are queued that nobody waits for. It never waits, and may miss its chance.
  void send_stray_writes();
  // Sends the next batch if it is due, as it may be when `returning` has fallen.
  void transmit() { transmit(Lock(mutex_)); }
  // False if the deadline has passed and the server has been silent for longer than the usual patience.
  bool wait(Exchange& exchange, Time deadline);
  // Fails every request, present and future.
  void end(const Error& error);

  bool overfull() const;
  bool has_unanswered_writes() const;
  Welcome welcome() const;
  // How long an answer has been due with none arriving.
  Duration silence() const;
  // Names the server, and why it has not answered.
  std::string trouble() const;

 private:
  using Queue = std::deque<Ticket>;
  // Threads that one answer woke all want it at once, each for far less time than a sleep would cost.
  class Mutex {
   public:
    void lock() { pthread_mutex_lock(&mutex_); }
    bool try_lock() { return pthread_mutex_trylock(&mutex_) == 0; }
    void unlock() { pthread_mutex_unlock(&mutex_); }

   private:
    pthread_mutex_t mutex_ = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
  };
  using Lock = std::unique_lock<Mutex>;

  // The caller holds the mutex.
  const Ticket& enqueue(Bytes request);
  void transmit(Lock lock);
  Time next_departure() const;
  void connect_soon();

  // These run on the loop.
  Queue take_all();
  void connect();
  void on_greeting() override;
  void on_message(View message) override;
  void on_close(const Error& error) override;
  void welcomed(Reader reply);
  void answered(std::uint64_t position, View answer);
  void give_up(const Error& error);

  Remote& remote_;
  const Attach attach_;
  const std::function<void(const Error&)> on_end_;
  asio::io_context& context_;

  mutable Mutex mutex_;
  Queue queued_, in_flight_;
  Fetched fetched_;
  std::atomic<std::size_t> backlog_bytes_{0};
  bool wanted_ = false;  // Somebody waits for what is queued.
  std::atomic<Time> silent_since_{kNever};
  std::optional<Error> ended_;
  std::string trouble_;
  Welcome welcome_;
  bool connecting_ = false;
  bool attached_ = false;  // Only the loop changes this and the channel.
  std::shared_ptr<Channel> channel_;
  Time earliest_;     // Of the next batch or attempt to connect, unless a gathering ends sooner.
  Ticket gathering_;  // The last answer, until the threads that it woke have had their chance.
  Alarm alarm_;       // For a batch that waits. An urgent link has none.

  // Only the loop uses these.
  asio::steady_timer retry_;
  Time greeted_;
  std::size_t attempts_ = 0;
};

}  // namespace fablock::detail::word
