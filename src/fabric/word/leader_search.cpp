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
  const Endpoint known = remote.leader(attach.stripe);
  const bool leader_first = reason == Reason::first_use && !known.address.empty();
  const Time others_start = leader_first ? start + kHeadStart + 4 * remote.round_trip() : start;
  for (const std::string& address : remote.mirrors(attach.stripe))
    target_at(address, others_start).listed = true;
  for (const std::string& address : remote.heard_mirrors(attach.stripe)) target_at(address, others_start);
  if (known.address.empty()) return;
  Target& leader = target_at(known.address, start);
  leader.choice = known.choice;
  leader.next_dial = reason == Reason::silence ? start + kSilentPause : start;
}

std::optional<LeaderSearch::Found> LeaderSearch::step(Time now) {
  for (Target& target : targets_) {
    if (now >= target.next_dial) dial(target, now);
    target.calls.remove_if([&](Dial& call) { return !target.candidate && !listen(target, call, now); });
    if (target.candidate) target.calls.clear();
  }
  for (Target& target : targets_) {
    if (target.candidate && believed(target)) return accept(target);
  }
  for (const Target& target : targets_) {
    const std::optional<Error>& refusal = target.said.refusal;
    if (refusal && believed(target))
      fail(refusal->code(), "word server ", target.address, ": ", refusal->what());
  }
  return std::nullopt;
}

bool LeaderSearch::believed(const Target& target) const {
  const LastReply& said = target.said;
  const std::size_t listed = remote_.mirrors(attach_.stripe).size();
  // A lone server among mirrors may have an old copy of their region, so its format number is not enough.
  const auto lone = [&](const Target& it) {
    return listed > 1 && it.candidate && !it.candidate->welcome.from_mirror();
  };
  if (!lone(target) && said.format != 0 && said.format == remote_.expected_format()) return true;
  const auto bears_out = [&](const Target& other) {
    const LastReply& its = other.said;
    if (!other.listed) return false;
    if (its.refusal && said.refusal) return true;
    const bool names_it = its.leader == target.address;
    // A mirror's name for its leader may mean another server on the client's machine.
    if (its.format == 0 || said.format == 0) return names_it && (target.listed || !said.refusal);
    return its.format == said.format && (!lone(target) || lone(other) || names_it);
  };
  return 2 * static_cast<std::size_t>(std::ranges::count_if(targets_, bears_out)) > listed;
}

LeaderSearch::Found LeaderSearch::accept(Target& target) {
  Candidate& candidate = *target.candidate;
  remote_.found_leader(attach_.stripe, {target.address, candidate.call.choice}, candidate.welcome,
                       candidate.position);
  if (!target.mirrors.empty()) remote_.hear_mirrors(attach_.stripe, std::move(target.mirrors));
  return {std::move(candidate.call.connection), target.address, candidate.welcome};
}

Time LeaderSearch::due() const {
  Time due = kNever;
  for (const Target& target : targets_) {
    due = std::min(due, target.next_dial);
    for (const Dial& call : target.calls) due = std::min(due, call.again);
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
  return known != targets_.end() ? *known : targets_.emplace_back(Target{address, next_dial});
}

// Each call tries the host's next address, and earlier ones go on beside it.
void LeaderSearch::dial(Target& target, Time now) try {
  target.calls.remove_if([&](const Dial& call) { return now - call.asked > kLongestCall; });
  if (target.calls.size() == kMostCalls) target.calls.erase(std::next(target.calls.begin()));
  target.dialled = true;
  target.candidate.reset();
  const Endpoint endpoint{target.address, target.choice++};
  ask(target, target.calls.emplace_back(Dial{remote_.connect(endpoint, ready_), endpoint.choice, now}), now);
} catch (const Error& error) {
  failed(target, error, now);
}

void LeaderSearch::ask(Target& target, Dial& call, Time now) {
  call.connection->send(message(Verb::attach, remote_.introduce(attach_)));
  call.asked = now;
  call.again = kNever;
  // A server that is slow because everybody calls at once must not get ever more calls.
  target.next_dial = now + (1 << (target.calls.size() - 1)) * kSilentPause +
                     4 * remote_.round_trips(attach_.stripe).shortest();
}

bool LeaderSearch::listen(Target& target, Dial& call, Time now) try {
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

bool LeaderSearch::take_reply(Target& target, Dial& call, const Reply& reply, Time now) {
  if (reply.status == Status::working) return true;
  if (reply.status == Status::ok) {
    Reader answer(reply.rest);
    const auto welcome = answer.take<Welcome>();
    target.mirrors.clear();
    while (!answer.rest().empty() && target.mirrors.size() < kMaxMirrors)
      target.mirrors.push_back(answer.take_text());
    target.said = {welcome.region.format};
    target.candidate = {std::move(call), welcome, reply.position};
    target.trouble =
        "it serves a region, but no other address of the stripe confirms that it is the right one";
    // The others may be slow to answer, and by then it may lead no more.
    target.next_dial = now + kLongestCall;
    end_head_start(now);
    return false;
  }
  if (reply.status == Status::redirect) {
    const Redirect redirect = Redirect::from(Reader(reply.rest));
    target.said = {reply.position, redirect.leader};
    target.trouble = redirect.reason;
    target.next_dial = kNever;
    call.again = now + pause(now);
    end_head_start(now);
    // A mirror may have moved since the URL was written.
    if (!redirect.leader.empty() && targets_.size() < 3 * kMaxMirrors) target_at(redirect.leader, now);
    return true;
  }
  const Error error = error_of(reply.status, reply.rest);
  // Only the region's own server knows a life.
  target.said = {reply.status == Status::revoked ? remote_.expected_format() : reply.position, {}, error};
  target.trouble = error.what();
  target.next_dial = now + kSilentPause;
  end_head_start(now);
  return false;
}

// A server that speaks another protocol, or has another secret, refuses like any other.
void LeaderSearch::failed(Target& target, const Error& error, Time now) {
  target.said = {.refusal = error.code() == Errc::refused ? std::optional(error) : std::nullopt};
  target.trouble = error.what();
  target.next_dial = now + pause(now);
  end_head_start(now);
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
