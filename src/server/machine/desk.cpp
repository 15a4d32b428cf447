#include "server/machine/desk.hpp"

#include "server/core/request.hpp"

namespace fablock::detail::server::machine {
namespace {

using namespace std::chrono_literals;
using word::Verb;

constexpr std::size_t kMostCalls = 256;

Bytes still_working() { return word::message(word::Status::working, std::uint64_t{0}); }

Bytes not_now(std::string reason) { return word::Redirect{0, "", std::move(reason)}.reply(); }

}  // namespace

Desk::Desk(Reception& reception, const Label& label, Owner& owner)
    : label_(label), owner_(owner), sockets_(loop_, reception, Switchboard::kDesk) {
  sockets_.listen(*this);
  loop_.start();
}

Desk::~Desk() { loop_.stop(); }

void Desk::on_message(ConnectionId connection, View message) {
  const Result<> taken = attempt([&] { take(connection, word::Reader(message)); });
  if (!taken) reply(connection, word::refusal(taken.error()));
}

void Desk::take(ConnectionId connection, word::Reader message) {
  const auto verb = message.take<Verb>();
  if (verb == Verb::machine && message.rest().empty() && awaiting_.emplace(connection, false).second) {
    sockets_.send(connection, still_working());
    return loop_.post_at(loop_.now() + Reception::kStrangerTimeout, [this, connection] {
      if (const auto found = awaiting_.find(connection); found != awaiting_.end() && !found->second)
        reply(connection, not_now("it has heard no call"));
    });
  }
  if (const auto found = awaiting_.find(connection); found != awaiting_.end()) {
    if (verb != Verb::machine || std::exchange(found->second, true))
      fail(Errc::refused, "a connection to a machine has one call");
    const auto call = message.take<Call>();
    if (message.take<std::uint64_t>() != label_.id && call != Call::list)
      fail(Errc::refused, "it is a machine of another region");
    return begin_call(connection, call, Bytes(message.rest().begin(), message.rest().end()));
  }
  if (verb == Verb::mirror) return reply(connection, word::message(mirror::Kind::absent));
  if (verb != Verb::attach) return reply(connection, not_now("it holds no mirror"));

  const auto [client] = message.take_last<word::Attach>();
  require_stripe(client, label_.spec, std::min(client.stripe, label_.spec.stripes - 1));
  const Addresses hint = owner_.hint_for(client.stripe);
  const word::Redirect redirect{.leader = "",
                                .reason = text("it holds no mirror of stripe ", client.stripe),
                                .mirrors = {hint.begin(), hint.end()}};
  reply(connection, redirect.reply(label_.id));
}

void Desk::begin_call(ConnectionId connection, Call call, Bytes request) try {
  calls_.remove_if([](const std::future<void>& it) { return it.wait_for(0s) == std::future_status::ready; });
  if (calls_.size() >= kMostCalls) return reply(connection, not_now("it has too many calls"));
  calls_.push_back(std::async(std::launch::async, [this, connection, call, request = std::move(request)] {
    const Result<Bytes> answer = attempt([&] { return owner_.answer(call, word::Reader(request)); });
    Bytes last = answer                         ? word::message(word::Status::ok, std::uint64_t{0})
                 : answer.is(Errc::unavailable) ? not_now(answer.error().what())
                                                : word::refusal({Errc::refused, answer.error().what()});
    if (answer) word::put_bytes(last, *answer);
    loop_.gate()->pass([&] { loop_.post([this, connection, last] { reply(connection, last); }); });
  }));
  keep_saying_working(connection);
} catch (const std::system_error& error) {
  reply(connection, not_now(error.what()));
}

// To erase a stripe may take minutes.
void Desk::keep_saying_working(ConnectionId connection) {
  loop_.post_at(loop_.now() + 200ms, [this, connection] {
    if (!awaiting_.contains(connection)) return;
    sockets_.send(connection, still_working());
    keep_saying_working(connection);
  });
}

// A long answer may not fit in the socket at once, so the caller of a call closes the connection.
void Desk::reply(ConnectionId connection, const Bytes& last_message) {
  sockets_.send(connection, last_message);
  if (awaiting_.erase(connection) == 0) return sockets_.close(connection);
  loop_.post_at(loop_.now() + Reception::kStrangerTimeout,
                [this, connection] { sockets_.close(connection); });
}

}  // namespace fablock::detail::server::machine
