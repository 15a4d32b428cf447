// Turns a request into calls of the library, as a careful user would, and logs what each call saw.
#pragma once

#include "run/peer.hpp"

namespace fablock::bench {

// Repeats a call that a fault has cut short.
template <class Call>
auto persist(Host& host, Call&& call) {
  for (const Time give_up = host.now() + std::chrono::minutes(2);;) {
    auto result = call();
    const Time now = host.now();
    const bool passing = result.is(Errc::revoked) || result.is(Errc::timeout) || result.is(Errc::unavailable);
    if (!passing || now > give_up) return std::move(result).value();
    host.sleep_until(now + std::chrono::milliseconds(1));
  }
}

class Client {
 public:
  // It serves the thread that makes it.
  Client(Peer& peer, std::uint32_t worker, Log& log);
  Client(const Client&) = delete;
  ~Client() { host_.keep_announcements_in(nullptr); }

  Duration now() const { return host_.now() - board_.origin; }
  // Waits for the request's time. It tries again after a revocation or a full column, but not after a
  // timeout. True if done.
  bool serve(const Request& request, std::span<const std::uint32_t> domains, bool counted);
  // Of the last call that was done.
  Duration granted() const { return granted_; }
  // Logs a request that the run had no time left for.
  void miss(const Request& request);
  void retire() { log_.complete_before(Duration::max()); }

 private:
  void prepare(const Request& request, std::span<const std::uint32_t> domains, bool counted);
  void call(const Request& request);
  bool lock();
  void append(Duration hold);
  void read(Duration hold);
  void truncate_audited(Duration hold);
  void unlock(Answer unless_failed);
  void append_sharing_the_grant();
  Position audited(const Event& event, const Bounds& rows) const;
  bool recycle();
  void wait_for_audit(Duration give_up);
  Duration first_announced(const Event& event) const;
  void keep_holding(Duration hold);
  void take_receipt(const Receipt& receipt);
  void settle(const Token& token);
  void account();

  // Sets a field in the event of each of the call's domains.
  template <class T>
  void set(T Event::*field, std::type_identity_t<T> value) {
    for (Event& event : events_) event.*field = value;
  }
  const Column& column(const Event& event) const { return *peer_.columns[event.domain]; }

  Peer& peer_;
  Host& host_;
  Board& board_;
  Log& log_;
  const Duration timeout_;
  CallId next_id_;
  std::optional<Accounts::Stream> stream_;
  bool identity_known_ = false;
  Duration granted_{};

  // Of the call under way. They keep their capacity, so that a call allocates nothing.
  std::vector<Event> events_;
  std::vector<Guard> guards_;
  std::vector<Domain> domains_;
  std::vector<std::byte> row_;
  std::vector<Position> heads_;  // Of each column, if one is full of rows that the audit has yet to read.
  Announcements announcements_;
  Host::Cost before_;
};

}  // namespace fablock::bench
