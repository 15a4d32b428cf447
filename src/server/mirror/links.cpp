#include "server/mirror/links.hpp"

#include <algorithm>

namespace fablock::detail::server::mirror {

Links::Links(Network& network, Number self, Addresses addresses, const Tuning& tuning, Listener& listener)
    : network_(network),
      self_(self),
      addresses_(std::move(addresses)),
      tuning_(tuning),
      listener_(listener) {}

void Links::accept(ConnectionId connection) {
  network_.hand_over(connection, *this);
  links_[connection] = {};
}

bool Links::tick(bool dials_both) {
  std::vector<ConnectionId> dead;
  for (auto& [connection, link] : links_) {
    if (++link.silent > tuning_.dead_connection) dead.push_back(connection);
  }
  for (const ConnectionId connection : dead) close(connection, Error(Errc::unavailable, "it is silent"));

  bool dialled = false;
  for (const Number mirror : others(self_)) {
    Other& other = others_[mirror];
    const bool needs_own = other.route == 0 || leading_ || dials_both;
    const bool in_vain = dials_both && !has_answered_call(mirror);
    other.called_in_vain = in_vain ? other.called_in_vain + 1 : 0;
    if (!needs_own || other.dialled != 0 || other.until_dial-- > 0) continue;
    other.until_dial = tuning_.redial;
    other.dialled = network_.connect(addresses_[mirror], *this);
    links_[other.dialled] = {};
    network_.send(other.dialled, word::message(word::Verb::mirror));
    dialled = true;
  }
  return dialled;
}

void Links::set_leading(bool leading) {
  leading_ = leading;
  choose_routes();
}

void Links::shun(Number mirror) {
  shunned_ = mirror;  // rule: shunning
  choose_routes();
}

bool Links::is_connected(Number mirror) const {
  return std::ranges::any_of(links_, [mirror](const auto& link) { return link.second.mirror == mirror; });
}

bool Links::has_answered_call(Number mirror) const {
  const auto dialled = links_.find(others_[mirror].dialled);
  return dialled != links_.end() && dialled->second.mirror == mirror;
}

void Links::close_all() {
  while (!links_.empty()) close(links_.begin()->first, Error(Errc::unavailable, ""));
}

void Links::close(ConnectionId connection, const Error& why) {
  network_.close(connection);
  on_closed(connection, why);
}

void Links::on_closed(ConnectionId connection, const Error& why) {
  links_.erase(connection);
  for (Other& other : others_) {
    if (other.dialled != connection) continue;
    other.dialled = 0;
    other.trouble = why.what();
    other.refused = why.code() == Errc::not_found;
  }
  choose_routes();
}

void Links::readdress(Number mirror, const std::string& address) {
  if (std::exchange(addresses_[mirror], address) == address) return;
  if (others_[mirror].dialled != 0) close(others_[mirror].dialled, Error(Errc::unavailable, ""));
  others_[mirror].until_dial = 0;
  others_[mirror].refused = false;
}

void Links::identify(ConnectionId connection, Number mirror, std::uint64_t nonce) {
  if (links_.at(connection).mirror != mirror) others_[mirror].trouble.clear();
  links_.at(connection) = {mirror, nonce};
  others_[mirror].refused = false;
  choose_routes();
}

void Links::admit(Number mirror, std::uint64_t nonce) {
  others_[mirror].nonce = nonce;
  choose_routes();
}

bool Links::current(const Link& link) const {
  return link.nonce != 0 && link.nonce == others_[link.mirror].nonce;  // rule: hearing only the newest start
}

// Otherwise a route stays while it works, so that messages keep their order.
void Links::choose_routes() {
  for (const Number mirror : others(self_)) {
    const auto merit = [&](ConnectionId connection) {
      return std::pair((connection == others_[mirror].dialled) == leading_, connection == route(mirror));
    };
    ConnectionId chosen = 0;
    for (const auto& [connection, link] : links_) {
      if (link.mirror == mirror && current(link) && (chosen == 0 || merit(connection) > merit(chosen))) {
        chosen = connection;
      }
    }
    if (mirror == shunned_) chosen = 0;
    if (std::exchange(others_[mirror].route, chosen) != chosen) listener_.on_route(mirror);
  }
}

void Links::broadcast(const Report& report, View address) {
  for (const auto& [connection, link] : links_) send_on(connection, report, address);
}

void Links::send_pledge(Number to, const Pledge& pledge) {
  for (const auto& [connection, link] : links_) {
    if (link.mirror == to && current(link)) send_on(connection, pledge);
  }
}

void Links::on_message(ConnectionId connection, View message) {
  Link& link = links_.at(connection);
  link.silent = 0;
  const auto has_dialled = [connection](const Other& other) { return other.dialled == connection; };
  if (link.mirror == kNobody && !message.empty() && message[0] == static_cast<std::byte>(Kind::listen) &&
      std::ranges::none_of(others_, has_dialled)) {
    links_.erase(connection);
    return listener_.on_listener(connection, message);
  }
  const Result<> understood = attempt([&] {
    if (message.size() == 1 && message[0] == static_cast<std::byte>(Kind::absent))
      fail(Errc::not_found, "it holds no mirror of this stripe");
    // A server that is no mirror refuses the first message as it would a client's.
    if (link.nonce == 0 && !message.empty() && message[0] != static_cast<std::byte>(Kind::report)) {
      fail(Errc::refused, "it is not served as a mirror");
    }
    word::Reader reader(message);
    const auto kind = reader.take<Kind>();
    if (kind == Kind::report) {
      const auto report = reader.take<Report>();
      listener_.on_report(connection, report, reader.rest());
    } else if (current(link) && (link.mirror != shunned_ || kind == Kind::pledge)) {
      listener_.on_message(link.mirror, kind, reader);
    }
  });
  if (!understood) close(connection, understood.error());
}

}  // namespace fablock::detail::server::mirror
