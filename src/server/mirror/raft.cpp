#include "server/mirror/raft.hpp"

#include <cstdio>
#include <cstring>

// The header's own checks declare types inside sizeof, which C++ forbids.
#define static_assert(...) static_assert(true)
extern "C" {
#include <raft.h>
}
#undef static_assert

static_assert(RAFT_VERSION_NUMBER >= 2201, "older versions commit entries of old terms: run scripts/setup");

namespace fablock::detail::server::mirror {
namespace {

// The membership never changes, since a replacement takes over a mirror's number.
constexpr raft_id id_of(std::uint64_t mirror) { return mirror + 1; }
constexpr std::array<const char*, kMirrors> kNames{"0", "1", "2"};
constexpr unsigned char kMessageVersion = 2;

void check(int code) {
  if (code != 0) throw BrokenRule(text("Raft has found its own rules broken: ", raft_strerror(code)));
}

// The library takes it over.
raft_snapshot_metadata snapshot_at(Position position) {
  raft_snapshot_metadata snapshot{position.index, position.term, {}, 1};
  for (Number mirror = 0; mirror < kMirrors; ++mirror) {
    check(raft_configuration_add(&snapshot.configuration, id_of(mirror), kNames[mirror], RAFT_VOTER));
  }
  return snapshot;
}

raft_entry entry_of(Term term) { return {term, RAFT_COMMAND, {}, nullptr}; }

raft_event event_of(raft_event_type type) {
  raft_event event;
  std::memset(&event, 0, sizeof event);
  event.type = type;
  return event;
}

raft_message message_of(raft_message_type type) {
  raft_message message;
  std::memset(&message, 0, sizeof message);
  message.type = type;
  return message;
}

const raft_message* find(const raft_update& update, raft_message_type type) {
  if ((update.flags & (RAFT_UPDATE_MESSAGES)) == 0) return nullptr;
  for (const raft_message& message : std::span(update.messages.batch, update.messages.n)) {
    if (message.type == type) return &message;
  }
  return nullptr;
}

bool took_entries(const raft_update& update) { return (update.flags & (RAFT_UPDATE_ENTRIES)) != 0; }

std::optional<VoteRequest> request_in(const raft_update& update) {
  const raft_message* message = find(update, RAFT_REQUEST_VOTE);
  if (message == nullptr) return std::nullopt;
  const raft_request_vote& request = message->request_vote;
  return VoteRequest{.term = request.term,
                     .last = {request.last_log_index, request.last_log_term},
                     .trial = request.pre_vote};
}

}  // namespace

Raft::Raft(Number self, Ballot ballot, const Tail& log) : raft_(std::make_unique<raft>()), self_(self) {
  check(raft_init(raft_.get(), nullptr, nullptr, id_of(self), kNames[self]));
  // With any tracer, it formats each event into a static buffer that all threads share.
  raft_->tracer = nullptr;
  // The library needs a start. A mirror with no log gives it no entries, and lets it only vote.
  raft_snapshot_metadata snapshot = snapshot_at(newer(log.base(), kFirstPosition));
  raft_event start = event_of(RAFT_START);
  start.start = {ballot.term, ballot.vote == kNobody ? 0 : id_of(ballot.vote),
                 &snapshot,   snapshot.index + 1,
                 nullptr,     0};
  step(start);
  // It describes the entries of a start in 64 bytes, which long terms and indexes overflow. So they come as
  // if from a leader, which commits nothing and changes no ballot.
  for (Index index = log.base().index + 1; index <= log.last().index; ++index) {
    append(
        others(self)[0],
        {.term = ballot.term, .previous = log.position(index - 1), .entry_term = log.position(index).term});
  }
  if (log.last() != log.base()) stored(log.last().index);
}

Raft::~Raft() { raft_close(raft_.get(), nullptr); }

Ballot Raft::ballot() const {
  const raft_id vote = raft_voted_for(raft_.get());
  return {raft_current_term(raft_.get()), vote == 0 ? kNobody : vote - 1};
}

bool Raft::campaigning() const { return raft_state(raft_.get()) == RAFT_CANDIDATE; }
bool Raft::leading() const { return raft_state(raft_.get()) == RAFT_LEADER; }
Index Raft::committed() const { return raft_commit_index(raft_.get()); }

raft_update Raft::step(raft_event event) {
  raft_update update{};
  event.time = ticks_;
  check(raft_step(raft_.get(), &event, &update));
  return update;
}

raft_update Raft::receive(Number from, raft_message message) {
  message.server_id = id_of(from);
  message.server_address = kNames[from];
  raft_event event = event_of(RAFT_RECEIVE);
  event.receive.message = &message;
  return step(event);
}

// The library has no call for this, so it hears of a candidate with no log, for whom it cannot vote.
void Raft::enter(Term term) {
  raft_message message = message_of(RAFT_REQUEST_VOTE);
  message.request_vote = {kMessageVersion, term, id_of(self_), 0, 0, true, false};
  receive(self_, message);
}

void Raft::stored(Index index) {
  raft_event event = event_of(RAFT_PERSISTED_ENTRIES);
  event.persisted_entries.index = index;
  step(event);
}

void Raft::forget(Position position) {
  raft_event event = event_of(RAFT_SNAPSHOT);
  event.snapshot = {snapshot_at(position), 1};
  step(event);
}

// The library campaigns only when its timer runs out, so its time jumps there. A candidate would only repeat
// its last step, with a trial or without. So it first follows again, as if it had heard from a leader.
std::optional<VoteRequest> Raft::campaign(bool with_trial) {
  if (campaigning()) append(others(self_)[0], {.term = term(), .previous = {}});
  raft_set_pre_vote(raft_.get(), with_trial);
  ticks_ = std::max<std::uint64_t>(ticks_, raft_timeout(raft_.get()));
  return request_in(step(event_of(RAFT_TIMEOUT)));
}

// The caller has decided that the leader may be replaced.
Vote Raft::vote(Number candidate, const VoteRequest& request) {
  raft_message message = message_of(RAFT_REQUEST_VOTE);
  message.request_vote = {kMessageVersion,   request.term, id_of(candidate),  request.last.index,
                          request.last.term, true,         request.trial != 0};
  const raft_request_vote_result result =
      find(receive(candidate, message), RAFT_REQUEST_VOTE_RESULT)->request_vote_result;
  return {.term = result.term, .granted = result.vote_granted, .trial = result.pre_vote};
}

std::optional<VoteRequest> Raft::count(Number voter, const Vote& vote) {
  if (!campaigning()) return std::nullopt;
  raft_message message = message_of(RAFT_REQUEST_VOTE_RESULT);
  message.request_vote_result = {kMessageVersion, vote.term, vote.granted != 0, vote.trial != 0, 0, 0};
  const raft_update update = receive(voter, message);
  if (!leading()) return request_in(update);
  took_entries(update) ? raft_free(update.entries.batch->batch) : submit();
  return std::nullopt;
}

void Raft::submit() {
  raft_entry entry = entry_of(term());
  entry.batch = &entry;
  raft_event event = event_of(RAFT_SUBMIT);
  event.submit = {&entry, 1};
  step(event);
}

void Raft::acknowledged(Number follower, Index stored) {
  raft_message message = message_of(RAFT_APPEND_ENTRIES_RESULT);
  message.append_entries_result = {kMessageVersion, term(), 0, stored, 0, 0};
  receive(follower, message);
}

void Raft::tick(unsigned patience) {
  raft_set_election_timeout(raft_.get(), patience);
  ++ticks_;
  step(event_of(RAFT_TIMEOUT));
}

Raft::Match Raft::append(Number leader, const Append& append) {
  raft_entry entry = entry_of(append.entry_term);
  // The library frees the batch of an entry that it does not take.
  if (append.has_entry()) entry.batch = raft_malloc(1);
  raft_message message = message_of(RAFT_APPEND_ENTRIES);
  message.append_entries = {
      0,      append.term,       append.previous.index, append.previous.term, append.committed,
      &entry, append.has_entry()};
  const raft_update update = receive(leader, message);
  if (took_entries(update)) {
    raft_free(entry.batch);
    return Match::taken;
  }
  return find(update, RAFT_APPEND_ENTRIES_RESULT)->append_entries_result.rejected == 0 ? Match::held
                                                                                       : Match::none;
}

}  // namespace fablock::detail::server::mirror
