#include "server/mirror/listeners.hpp"

#include <limits>

namespace fablock::detail::server::mirror {

void Listeners::accept(ConnectionId connection, View message) {
  network_.hand_over(connection, *this);
  callers_[connection];
  on_message(connection, message);
}

void Listeners::on_message(ConnectionId connection, View message) {
  if (!attempt([&] { take(connection, word::Reader(message)); })) close(connection);
}

void Listeners::take(ConnectionId connection, word::Reader message) {
  Caller& caller = callers_.at(connection);
  caller.silent = 0;
  const auto kind = message.take<Kind>();
  if (kind == Kind::ack && caller.feed) {
    caller.feed->hear(message.take<Ack>());
    return owner_.on_progress();
  }
  if (kind != Kind::listen) word::Reader::malformed("a listener's message is of no known kind");
  const auto listen = message.take<Listen>();
  const Outline outline = owner_.outline();
  if (listen.region != outline.report.region || listen.stripe != outline.report.stripe ||
      listen.mirror >= kMirrors || (listen.wants_feed != 0 && outline.can_feed == 0)) {
    fail(Errc::refused, "this mirror is of no use to the listener");
  }
  if (caller.address.empty()) forget(listen.place);
  caller.listen = listen;
  caller.address = word::printable(message.rest());
  if (listen.wants_feed != 0 && !caller.feed)
    caller.feed.emplace(kNobody, replica_, links_, tuning_, connection);
  Bytes addresses;
  for (const std::string& address : owner_.mirrors()) word::put_text(addresses, address);
  links_.send_on(connection, outline, addresses);
}

// Pages go at a pace that leaves the disks and the network to the writers, and slower if those are waiting.
void Listeners::tick() {
  ++ticks_;
  const bool is_strained = replica_.store().crowded() || replica_.disk_wait() > 1;
  for (auto& [connection, caller] : callers_) {
    if (++caller.silent > tuning_.dead_connection) close(connection);
    if (caller.feed) caller.feed->allow_pages(tuning_.listener_bytes_in_a_tick / (is_strained ? 4 : 1));
  }
  std::erase_if(callers_, [this](const auto& each) {
    return !each.second.is_connected && each.second.silent > tuning_.long_silence;
  });
}

bool Listeners::send(Term term) {
  bool more = false;
  for (auto& [connection, caller] : callers_) {
    if (caller.feed && replica_.state() != Replica::State::intact) close(connection);
    if (!caller.feed) continue;
    more |= caller.feed->send({.term = term, .previous = {}, .round = 1 + ticks_ / tuning_.report}, true);
  }
  return more;
}

// Its entries are kept a while longer, so that a restart or a broken connection costs no second copy.
void Listeners::close(ConnectionId connection) {
  Caller& caller = callers_.at(connection);
  if (std::exchange(caller.is_connected, false)) network_.close(connection);
  caller.feed.reset();
}

void Listeners::close_all() {
  for (const auto& [connection, caller] : callers_) close(connection);
}

void Listeners::forget(std::uint64_t place) {
  for (auto& [connection, caller] : callers_) {
    if (caller.listen.place == place) caller.listen.stored = {};
  }
}

Index Listeners::passed() const {
  Index least = std::numeric_limits<Index>::max();
  for (const auto& [connection, caller] : callers_) {
    if (caller.feed) least = std::min(least, caller.feed->passed());
    if (caller.listen.stored.index != 0) least = std::min(least, caller.listen.stored.index);
  }
  return least;
}

std::optional<Listeners::Candidate> Listeners::candidate(const Starts& starts) const {
  const Tail& tail = replica_.tail();
  for (const auto& [connection, caller] : callers_) {
    const Listen& listen = caller.listen;
    if (listen.asks == 0 || !caller.is_connected || caller.silent > tuning_.report) continue;
    if (listen.replaces != starts[listen.mirror].moves || listen.place == starts[listen.mirror].place)
      continue;
    if (tail.has(listen.stored) && tail.bytes_after(listen.stored.index) <= tuning_.close_behind_bytes)
      return caller;
  }
  return std::nullopt;
}

}  // namespace fablock::detail::server::mirror
