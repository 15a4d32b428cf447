#include "fabric/word/leader_search.hpp"

#include <algorithm>

#include "wire/access_description.hpp"

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstPause = 10ms, kLongestPause = 1s;
// The scout's are under kRecoverySpread, so that all peers find a server that has returned at about the same
// time.
constexpr Duration kScoutsPause = 50ms;
constexpr Duration kScoutsPauseForAnAbsentMirror = 160ms;  // While another answers, and would name it.
constexpr Duration kBusyPause = 500ms;    // Before a second call to a server that has greeted the first.
constexpr Duration kHeadStart = 30ms;     // Of the known leader over the other mirrors.
constexpr Duration kSilentPause = 100ms;  // Before a second call to a server that says nothing.
constexpr Duration kLongestNotice = 2s;
constexpr Duration kLongestCall = 3s, kLongestGreetedCall = 10s;
constexpr Duration kBeforeAskingAll = 500ms;
constexpr std::size_t kMostTargets = 3 * kMaxStripes;
constexpr std::size_t kMostCalls = 4;  // To one server. The oldest is kept, in case it is only slow.

}  // namespace

LeaderSearch::LeaderSearch(Remote& remote, const Attach& attach, Route route, Signal& ready, Reason reason,
                           Time start)
    : remote_(remote),
      attach_(attach),
      route_(route),
      ready_(ready),
      searches_(remote.searches(attach.stripe)),
      entry_(searches_, attach.urgent != 0),
      scout_(entry_.is_scout()),
      welcomes_(searches_.welcomes()),
      leader_stands_(reason != Reason::lost) {
  const Endpoint known = remote.leader(attach.stripe);
  leader_ = known.address;
  if (reason == Reason::silence) start = std::max(start, searches_.next_alarm());
  const bool leader_first = reason == Reason::first_use && !known.address.empty();
  const Time others_start =
      leader_first ? start + kHeadStart + 4 * remote.round_trip() + remote.patience_of_crowd() : start;
  const std::vector<std::string> heard = remote.heard_mirrors(attach.stripe);
  if (heard.empty() || !remote.has_machines()) {
    for (const std::string& address : remote.mirrors(attach.stripe))
      target_at(address, others_start).listed = heard.empty();
  }
  if (remote.has_machines()) widens_at_ = start + kBeforeAskingAll + distance();
  for (const std::string& address : heard) target_at(address, others_start).listed = true;
  listed_ = heard.empty() ? remote.mirrors(attach.stripe).size() : heard.size();
  if (known.address.empty()) return;
  Target& leader = target_at(known.address, start);
  leader.choice = known.choice;
  leader.next_dial = reason == Reason::silence ? start + kSilentPause : start;
}

std::optional<LeaderSearch::Found> LeaderSearch::step(Time now) {
  if (!awaits_successor(now)) successor_due_ = Time::min();
  follow_other_searches(now);
  ask_every_machine_if_lost(now);
  for (Target& target : targets_) {
    if (now >= std::max(target.next_dial, spared_until(target))) dial(target, now);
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

void LeaderSearch::ask_every_machine_if_lost(Time now) {
  if (now < widens_at_) return;
  widens_at_ = now + kBeforeAskingAll;
  const auto shows_life = [&](const Target& it) { return it.said.format != 0 || now < it.busy_until; };
  if (!scout_ || std::ranges::any_of(targets_, shows_life)) return;
  for (const std::string& address : remote_.machines()) target_at(address, now);
}

void LeaderSearch::follow_other_searches(Time now) {
  if (!std::exchange(scout_, entry_.is_scout()) && scout_) {
    for (Target& target : targets_) {
      if (target.dialled) hurry(target, now + kFirstPause);
    }
  }
  const std::uint64_t welcomes = searches_.welcomes();
  if (std::exchange(welcomes_, welcomes) == welcomes) return;
  leader_ = remote_.leader(attach_.stripe).address;
  leader_stands_ = true;
  hurry(target_at(leader_, now), now);
}

// Ends a pause by then, but still gives a call that is under way its time.
void LeaderSearch::hurry(Target& target, Time by) {
  if (target.candidate || target.said.refusal) return;
  for (Dial& call : target.calls) {
    if (call.again != kNever) return void(call.again = std::min(call.again, by));
  }
  if (!target.calls.empty()) {
    const Dial& last = target.calls.back();
    by = std::max(by, last.asked + (last.greeted ? kBusyPause : kSilentPause) + distance());
  }
  target.next_dial = std::min(target.next_dial, by);
}

void LeaderSearch::wait_for(Target& target, Time now) {
  target.busy_until =
      now +
      with_jitter(remote_.platform(), kBusyPause * std::ranges::count_if(target.calls, &Dial::greeted)) +
      distance();
  target.next_dial = std::max(target.next_dial, target.busy_until);
}

void LeaderSearch::await_successor(const std::string& address, Time now) {
  successor_due_ = now + kLongestNotice;
  dial(target_at(address, now), now);
}

void LeaderSearch::expect_successor(Time now) {
  const bool is_connected = !std::ranges::all_of(targets_, [](const Target& it) { return it.calls.empty(); });
  successor_due_ = std::min(successor_due_, is_connected ? now + kHeadStart + distance() : now);
}

Time LeaderSearch::spared_until(const Target& target) const {
  if (successor_due_ != Time::min()) return successor_due_;
  if (target.address == leader_) return Time::min();
  const auto leader = std::ranges::find(targets_, leader_, &Target::address);
  if (leader == targets_.end()) return Time::min();
  return std::max(leader->busy_until, leader_stands_ ? searches_.last_answer() + kSilentPause : Time::min());
}

void LeaderSearch::call_off() {
  if (std::ranges::any_of(targets_, &Target::dialled)) searches_.note_false_alarm(remote_.platform());
}

bool LeaderSearch::believed(const Target& target) const {
  const LastReply& said = target.said;
  // A lone server among mirrors may have an old copy of their region, so its format number is not enough.
  const auto lone = [&](const Target& it) {
    return listed_ > 1 && it.candidate && !it.candidate->welcome.from_mirror();
  };
  if (!lone(target) && said.format != 0 && said.format == remote_.expected_format()) return true;
  const auto bears_out = [&](const Target& other) {
    const LastReply& its = other.said;
    if (!other.listed) return false;
    if (its.refusal && said.refusal) return true;
    const bool names_it = its.leader == target.address;
    // Whoever may read the region knows its number.
    if (said.user && is_stranger(*said.user) && its.user != said.user && !names_it) return false;
    // A mirror's name for its leader may mean another server on the client's machine.
    if (its.format == 0 || said.format == 0) return names_it && (target.listed || !said.refusal);
    return its.format == said.format && (!lone(target) || lone(other) || names_it);
  };
  return 2 * static_cast<std::size_t>(std::ranges::count_if(targets_, bears_out)) > listed_;
}

LeaderSearch::Found LeaderSearch::accept(Target& target) {
  Candidate& candidate = *target.candidate;
  const bool is_new = candidate.welcome.term > remote_.term(attach_.stripe);
  remote_.found_leader(attach_.stripe, {target.address, candidate.call.choice}, candidate.welcome,
                       candidate.position);
  if (target.said.user) remote_.server_users().note(attach_.stripe, *target.said.user, candidate.file);
  searches_.note_welcome(is_new);
  const bool is_in_reach =
      (has_had_hint_ || remote_.has_machines()) && std::ranges::count(target.mirrors, target.address) != 0;
  if (!target.mirrors.empty()) remote_.hear_mirrors(attach_.stripe, std::move(target.mirrors), is_in_reach);
  return {std::move(candidate.call.connection), target.address, candidate.welcome};
}

Time LeaderSearch::due() const {
  Time due = widens_at_;
  for (const Target& target : targets_) {
    Time next = target.next_dial;
    for (const Dial& call : target.calls) next = std::min(next, call.again);
    due = std::min(due, std::max(next, spared_until(target)));
  }
  return due;
}

std::string LeaderSearch::trouble() const {
  if (targets_.size() == 1) return targets_.front().trouble;
  std::string all;
  for (const Target& target : targets_) {
    all.append(all.empty() ? "" : "; ").append(target.address).append(": ");
    all.append(target.trouble.empty() ? std::string_view("silent") : target.trouble);
  }
  return all;
}

LeaderSearch::Target& LeaderSearch::target_at(const std::string& address, Time next_dial) {
  const auto known = std::ranges::find(targets_, address, &Target::address);
  return known != targets_.end() ? *known
                                 : targets_.emplace_back(Target{address, next_dial, Backoff(kFirstPause)});
}

// Each call tries the host's next address, and earlier ones go on beside it.
void LeaderSearch::dial(Target& target, Time now) try {
  target.calls.remove_if([&](const Dial& call) {
    return now - call.asked > (call.greeted ? kLongestGreetedCall : kLongestCall);
  });
  if (target.calls.size() == kMostCalls) target.calls.erase(std::next(target.calls.begin()));
  target.dialled = true;
  target.candidate.reset();
  const Endpoint endpoint{target.address, target.choice++};
  ask(target,
      target.calls.emplace_back(Dial{remote_.connect(endpoint, route_, ready_), endpoint.choice, now}), now);
} catch (const Error& error) {
  failed(target, error, now);
}

void LeaderSearch::ask(Target& target, Dial& call, Time now) {
  call.connection->send(message(Verb::attach, remote_.introduce(attach_)));
  call.asked = now;
  call.again = kNever;
  const Duration patience = scout_ ? (1 << (target.calls.size() - 1)) * kSilentPause : kLongestPause;
  target.next_dial = now + with_jitter(remote_.platform(), patience) + distance();
}

bool LeaderSearch::listen(Target& target, Dial& call, Time now) try {
  if (now >= std::max(call.again, spared_until(target))) ask(target, call, now);
  while (const std::optional<Reply> reply = call.connection->receive()) {
    if (!take_reply(target, call, *reply, now)) return false;
  }
  if (call.connection->heard() && call.again == kNever) {
    call.greeted = true;
    wait_for(target, now);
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
  if (reply.status == Status::working) {
    if (call.again == kNever) return true;
    leader_ = target.address;  // Unasked, it means that this mirror has come to lead.
    ask(target, call, now);
    return true;
  }
  const std::optional<uid_t> user = call.connection->servers_user();
  if (reply.status == Status::ok) {
    Reader answer(reply.rest);
    const auto welcome = answer.take<Welcome>();
    FileAccess file =
        welcome.has_access != 0 ? described_access(answer.take_bytes(answer.take_varint())) : FileAccess();
    target.mirrors = take_addresses(answer);
    target.said = {.format = welcome.region.format, .user = user};
    target.candidate = {std::move(call), welcome, reply.position, std::move(file)};
    target.trouble =
        "it serves a region, but no other address of the stripe confirms that it is the right one";
    // The others may be slow to answer, and by then it may lead no more.
    target.next_dial = now + kLongestCall;
    turn_to_the_others(target, now);
    return false;
  }
  if (reply.status == Status::redirect) {
    const Redirect redirect = Redirect::from(Reader(reply.rest));
    target.said = {reply.position, redirect.leader, {}, user};
    target.trouble = redirect.reason.empty() ? "it follows " + redirect.leader : redirect.reason;
    if (!redirect.mirrors.empty()) return follow_hint(target, redirect.mirrors, now), false;
    target.next_dial = kNever;
    call.again = now + pause(target, kScoutsPause);
    call.greeted = false;
    turn_to_the_others(target, now);
    // A mirror may have moved since the URL was written.
    if (redirect.leader.empty() || targets_.size() >= kMostTargets) return true;
    Target& leader = target_at(redirect.leader, now);
    const bool is_news = std::exchange(leader_, redirect.leader) != redirect.leader;
    if (leader.dialled) hurry(leader, is_news ? now + kFirstPause : call.again);
    return true;
  }
  const Error error = error_of(reply.status, reply.rest);
  // Only the region's own server knows a life.
  target.said = {
      reply.status == Status::revoked ? remote_.expected_format() : reply.position, {}, error, user};
  target.trouble = error.what();
  target.next_dial = now + kSilentPause + pause(target, kScoutsPause);
  turn_to_the_others(target, now);
  return false;
}

// The machine is asked again, since its hint may be old, or a mirror may be on its way there.
void LeaderSearch::follow_hint(Target& target, const std::vector<std::string>& mirrors, Time now) {
  target.next_dial = now + kSilentPause + pause(target, kLongestPause);
  turn_to_the_others(target, now);
  const std::uint64_t expected = remote_.expected_format();
  if ((expected != 0 && target.said.format != expected) || targets_.size() >= kMostTargets) return;
  has_had_hint_ = true;
  for (const std::string& address : mirrors) target_at(address, now);
}

// A server that speaks another protocol, or has another secret, refuses like any other.
void LeaderSearch::failed(Target& target, const Error& error, Time now) {
  target.said = {.refusal = error.code() == Errc::refused ? std::optional(error) : std::nullopt};
  target.trouble = error.what();
  const bool another_answers =
      std::ranges::any_of(targets_, [](const Target& other) { return other.next_dial == kNever; });
  target.next_dial = now + pause(target, another_answers ? kScoutsPauseForAnAbsentMirror : kScoutsPause);
  turn_to_the_others(target, now);
}

void LeaderSearch::turn_to_the_others(Target& target, Time now) {
  target.busy_until = Time::min();
  if (target.address == leader_) leader_stands_ = false;
  for (Target& other : targets_) {
    if (!other.dialled) other.next_dial = std::min(other.next_dial, now);
  }
}

Duration LeaderSearch::pause(Target& target, Duration scouts_longest) {
  return target.backoff.next(remote_.platform(), scout_ ? scouts_longest : kLongestPause);
}

}  // namespace fablock::detail::word
