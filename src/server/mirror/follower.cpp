#include "server/mirror/follower.hpp"

#include "server/mirror/vetting.hpp"

namespace fablock::detail::server::mirror {

bool Follower::can_take_entries() const {
  const bool shares_history = era_of(replica_.tail().last().term) == era_of(term_) &&
                              replica_.saved().log_status != LogStatus::salvaged;
  return replica_.has_log() && !parted_ && (copied_ || shares_history);
}

// It is true if the message is of further use.
bool Follower::note(const Append& append, View payload) {
  vet(append, payload, replica_.store().options());
  round_ = std::max(round_, append.round);
  attempt_ = std::max(attempt_, append.attempt);
  shared_ = append.shared;
  return can_take_entries();
}

void Follower::hear(Raft& raft, const Append& append, View payload) {
  if (!note(append, payload)) return;
  const Tail& tail = replica_.tail();
  const Index last = append.previous.index + (append.has_entry() ? 1 : 0);
  const bool committed = last <= std::max(raft.committed(), replica_.applied());
  const Position end{last, append.has_entry() ? append.entry_term : append.previous.term};
  if (committed && last >= tail.base().index && !tail.has(end)) {
    word::Reader::malformed("a leader contradicts a committed entry");
  }
  settle(append, payload, raft.append(leader_, append));
}

void Follower::hear_committed(const Append& append, View payload) {
  if (!note(append, payload)) return;
  const Tail& tail = replica_.tail();
  const Position previous = append.previous;
  if (previous.index > tail.last().index) return settle(append, payload, Raft::Match::none);
  parted_ = previous.index >= tail.base().index && !tail.has(previous);
  const bool is_new = append.has_entry() && previous.index == tail.last().index;
  if (!parted_) settle(append, payload, is_new ? Raft::Match::taken : Raft::Match::held);
}

void Follower::settle(const Append& append, View payload, Raft::Match match) {
  const Tail& tail = replica_.tail();
  const Index last = append.previous.index + (append.has_entry() ? 1 : 0);
  if (match == Raft::Match::none) {
    const Index hint = append.previous.index > tail.last().index ? tail.last().index : replica_.applied();
    return links_.send_on(route(),
                          Ack{term_, 0, append.previous.index, hint, append.attempt, Ack::Verdict::mismatch});
  }
  if (match == Raft::Match::taken) {
    replica_.append({{last, append.entry_term},
                     static_cast<std::uint8_t>(append.entry_kind),
                     std::make_shared<const Bytes>(payload.begin(), payload.end())});
  }
  matched_ = std::max(matched_, last);
}

bool Follower::hear(const CopyBegin& begin) {
  const Tail& tail = replica_.tail();
  const bool gets_on =
      replica_.state() == Replica::State::settling ||
      (can_take_entries() && (tail.has(begin.lacking) || begin.lacking.index < tail.base().index));
  if (begin.attempt < attempt_ || (gets_on && !replica_.stuck())) return false;
  copy_attempt_ = attempt_ = begin.attempt;
  matched_ = taken_copy_bytes_ = 0;
  return true;
}

bool Follower::hear(const CopyPart& part, View body) {
  if (part.attempt != copy_attempt_ || replica_.state() != Replica::State::copying) return false;
  replica_.put(part, body);
  if (part.content != CopyPart::Content::end) return false;
  copy_attempt_.reset();
  parted_ = false;
  return copied_ = true;
}

Ack Follower::ack() const {
  using enum Replica::State;
  Ack ack{.term = term_, .round = round_, .attempt = attempt_, .verdict = Ack::Verdict::no_log};
  if (can_take_entries()) {
    ack.verdict = Ack::Verdict::matched;
    ack.index = std::min(matched_, replica_.stored().index);  // rule: acknowledging only what is stored
    const bool has_room = replica_.state() == settling && replica_.tail().bytes_after(0) < tuning_.tail_bytes;
    ack.taken = has_room ? matched_ : ack.index;
  } else if (copy_attempt_ == attempt_ && replica_.state() != faulty) {
    ack.verdict = replica_.state() == wiping ? Ack::Verdict::wiping : Ack::Verdict::copying;
    ack.taken = taken_copy_bytes_;
  }
  return ack;
}

void Follower::answer(const MachineLoad& load) {
  if (replica_.state() == Replica::State::copying)
    taken_copy_bytes_ = replica_.take_in_copy().value_or(taken_copy_bytes_);
  const Ack news = ack();
  // A round can wait for an entry that is about to be stored.
  Ack with_old_round = news;
  with_old_round.round = sent_.round;
  if (with_old_round == sent_ && replica_.about_to_store()) return;
  if (news == std::exchange(sent_, news)) return;
  const Space space{replica_.state() == Replica::State::intact ? replica_.store().room() : Room{},
                    replica_.stuck() ? replica_.size().value_or(Size{}).in_file : 0,
                    replica_.store().checkpoint_is_going_on() ? 1U : 0U};
  const bool plenty = space.room.pages == Room::kPlenty && space.stuck_at == 0;
  const AckBody body{plenty ? Space{} : space, load};
  links_.send_on(route(), news,
                 plenty && load == MachineLoad{} ? View() : std::as_bytes(std::span(&body, 1)));
}

}  // namespace fablock::detail::server::mirror
