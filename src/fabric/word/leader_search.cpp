#include "fabric/word/leader_search.hpp"

#include <algorithm>

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;

// Well under kRecoverySpread, so that all peers find a new leader at about the same time.
constexpr Duration kEagerPause = 10ms, kPatientPause = 50ms;
constexpr Duration kEagerFor = 1s;
constexpr Duration kHeadStart = 30ms;     // Of the known leader over the other mirrors.
constexpr Duration kSilentPause = 100ms;  // Before a second call to a server that says nothing.
constexpr Duration kLongestCall = 3s;
constexpr std::size_t kMostCalls = 4;  // To one server. The oldest is kept, in case it is only slow.

}  // namespace

LeaderSearch::LeaderSearch(Remote& remote, const Attach& attach, Signal& ready, Reason reason, Time start)
    : remote_(remote), attach_(attach), ready_(ready), start_(start) {
  const Route known = remote.leader(attach.stripe);
  const bool leader_first = reason == Reason::first_use && !known.address.empty();
  for (const std::string& address : remote.mirrors(attach.stripe)) {
    target_at(address, leader_first ? start + kHeadStart + 4 * remote.round_trip() : start).trusted = true;
  }
  if (known.address.empty()) return;
  Target& leader = target_at(known.address, start);
  leader.trusted = true;
  leader.choice = known.choice;
  leader.next_dial = reason == Reason::silence ? start + kSilentPause : start;
}

std::optional<LeaderSearch::Found> LeaderSearch::step(Time now) {
  for (Target& target : targets_) {
    if (now >= target.next_dial) dial(target, now);
    target.calls.remove_if([&](Call& call) { return !found_ && !listen(target, call, now); });
    if (refusal_) throw Error(*refusal_);
    if (found_) return std::move(found_);
  }
  return std::nullopt;
}

Time LeaderSearch::due() const {
  Time due = kNever;
  for (const Target& target : targets_) {
    due = std::min(due, target.next_dial);
    for (const Call& call : target.calls) due = std::min(due, call.again);
  }
  return due;
}

std::string LeaderSearch::trouble() const {
  if (targets_.size() == 1) return targets_.front().trouble;
  std::string all;
  for (const Target& target : targets_) {
    all += text(all.empty() ? "" : "; ", target.address, ": ",
                target.trouble.empty() ? "silent" : target.trouble);
  }
  return all;
}

LeaderSearch::Target& LeaderSearch::target_at(const std::string& address, Time next_dial) {
  const auto known = std::ranges::find(targets_, address, &Target::address);
  return known != targets_.end() ? *known : targets_.emplace_back(Target{address, false, next_dial});
}

// Each call tries the host's next address, and earlier ones go on beside it.
void LeaderSearch::dial(Target& target, Time now) try {
  target.calls.remove_if([&](const Call& call) { return now - call.asked > kLongestCall; });
  if (target.calls.size() == kMostCalls) target.calls.erase(std::next(target.calls.begin()));
  target.dialled = true;
  const Route route{target.address, target.choice++};
  ask(target, target.calls.emplace_back(Call{remote_.connect(route, ready_), route.choice, now}), now);
} catch (const Error& error) {
  failed(target, error, now);
}

void LeaderSearch::ask(Target& target, Call& call, Time now) {
  call.connection->send(message(Verb::attach, remote_.introduce(attach_)));
  call.asked = now;
  call.again = kNever;
  // A server that is slow because everybody calls at once must not get ever more calls.
  target.next_dial =
      now + (1 << (target.calls.size() - 1)) * kSilentPause + 4 * remote_.shortest_round_trip();
}

bool LeaderSearch::listen(Target& target, Call& call, Time now) try {
  if (now >= call.again) ask(target, call, now);
  while (const std::optional<Reply> reply = call.connection->receive()) {
    if (!take_reply(target, call, *reply, now)) return false;
  }
  call.connection->flush();
  return true;
} catch (const Error& error) {
  const std::string redirected_for = call.again != kNever ? target.trouble : "";
  failed(target, error, now);
  if (!redirected_for.empty()) target.trouble = redirected_for;
  return false;
}

bool LeaderSearch::take_reply(Target& target, Call& call, const Reply& reply, Time now) {
  target.foreign = false;
  if (reply.status == Status::working) return true;
  if (reply.status == Status::ok) {
    const auto welcome = Reader(reply.rest).take<Welcome>();
    remote_.found_leader(attach_.stripe, {target.address, call.choice}, welcome, reply.position);
    found_ = {std::move(call.connection), target.address, welcome};
    return false;
  }
  if (reply.status == Status::redirect) {
    const Redirect redirect = Redirect::from(Reader(reply.rest));
    target.trouble = redirect.reason;
    target.next_dial = kNever;
    call.again = now + pause(now);
    end_head_start(now);
    // A mirror may have moved since the URL was written.
    if (!redirect.leader.empty() && targets_.size() < 2 * kMaxMirrors) target_at(redirect.leader, now);
    return true;
  }
  const Error error = error_of(reply.status, reply.rest);
  if (target.trusted)
    refusal_.emplace(error.code(), text("word server ", target.address, ": ", error.what()));
  target.trouble = error.what();
  target.next_dial = now + kLongestCall;
  return false;
}

// One mirror that is set up wrongly must not stop a stripe that has a majority without it.
void LeaderSearch::failed(Target& target, const Error& error, Time now) {
  target.trouble = error.what();
  target.next_dial = now + pause(now);
  end_head_start(now);
  target.foreign = target.trusted && error.code() == Errc::refused;
  const auto foreign = static_cast<std::size_t>(std::ranges::count_if(targets_, &Target::foreign));
  if (2 * foreign > remote_.mirrors(attach_.stripe).size()) {
    refusal_.emplace(Errc::refused, text("word server ", target.address, ": ", error.what()));
  }
}

void LeaderSearch::end_head_start(Time now) {
  for (Target& target : targets_) {
    if (!target.dialled) target.next_dial = std::min(target.next_dial, now);
  }
}

Duration LeaderSearch::pause(Time now) const {
  return now - start_ < kEagerFor ? kEagerPause : kPatientPause;
}

}  // namespace fablock::detail::word
