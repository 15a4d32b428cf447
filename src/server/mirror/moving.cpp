// How a listener (listening.hpp) becomes one of the mirrors, in the place of another.
//
//   1. Decide.    The leader logs the move. It does so only while it and the third mirror are whole, and no
//                 earlier move is still to be applied. If it is the one to be replaced, it hands over
//                 instead.
//   2. Shut out.  A mirror that comes to apply the entry writes down a start of that number at the new place.
//                 The old mirror is not heard after that. It never applies the entry itself, and it stops
//                 only once another has that start on its disk, since until then the others may need it for a
//                 restart.
//   3. Start.     The listener hears of that start, and follows startup.hpp as a mirror whose disk is old.
//
// So Raft's membership never changes, and a move is the stripe's one old disk, from the decision until the
// new mirror is whole. The log puts moves in order, so no number of tools can replace two mirrors at once.
#include "server/mirror/mirror.hpp"

namespace fablock::detail::server::mirror {

void Mirror::promote() {
  if (listening_) listening_->promote();
}

bool Mirror::give_way(const Start& heir) {
  if (listening_ && listening_->asks()) return false;
  if (listening_) {
    retire("it is no longer wanted as a listener");
    is_superfluous_ = true;
  }
  const bool is_replaced = incarnations_.replaced_by(heir);  // rule: giving way to an heir
  if (is_replaced && !is_superfluous_) retire_as_replaced(heir);
  return is_superfluous_;
}

void Mirror::prefer(Number leader) {
  rank_ = rank_of(self_, leader, replica_.store().options().stripe);
  timer_.set_rank(rank_);
  if (leader_ && leader != kNobody) leader_->pass_lead_to(leader);
}

void Mirror::readdress(Number mirror, const std::string& address) {
  if (mirror == self_) return;
  if (listening_) listening_->readdress(mirror, address);
  links_.readdress(mirror, address);
  if (!links_.reaches(mirror)) addresses_[mirror] = address;
}

Outline Mirror::outline() const {
  return {report(), raft_ && whole() && replica_.state() == Replica::State::intact ? 1U : 0U};
}

void Mirror::consider_moving() {
  const std::optional<Listeners::Candidate> heir = listeners_.candidate(incarnations_.starts());
  if (!heir || !serving_ || !whole()) return;
  if (!leader_->established()) return;  // rule: one move at a time
  const Number mirror = heir->listen.mirror;
  const auto can_carry_on = [&](Number other) {
    return other == self_ || (!report_is_stale(other) && leader_->can_rely_on(other));
  };
  if (!std::ranges::all_of(others(mirror), can_carry_on)) return;  // rule: moving only beside whole mirrors
  if (mirror == self_) return leader_->pass_lead_to(kNobody);
  if (!leader_->takes_entries()) return;

  const Start& old = incarnations_.starts()[mirror];
  Bytes payload = word::message(Move{{old.moves + 1, old.count + 1, 0, heir->listen.place}, mirror});
  word::put_bytes(payload, std::as_bytes(std::span(heir->address)));
  options_.report(text(name(mirror), " moves to ", heir->address));
  leader_->propose_move(mirror, std::move(payload), loop_.now());
}

// Applies the next entry, if it is committed. A move is carried out first.
bool Mirror::apply_next() {
  const Index next = replica_.applied() + 1;
  const Tail& tail = replica_.tail();
  if (next <= std::min(applicable(), tail.last().index) && tail.at(next).kind == Entry::kMove) {
    word::Reader reader(*tail.at(next).payload);
    const auto move = reader.take<Move>();
    const auto mirror = static_cast<Number>(move.mirror);
    if (mirror == self_ && incarnations_.replaced_by(move.start)) return false;  // rule: awaiting the others
    if (mirror != self_ && note_start(mirror, move.start)) save([this] { send_report(); });
    if (incarnations_.starts()[mirror].place == move.start.place)
      readdress(mirror, word::printable(reader.rest()));
  }
  return replica_.apply_next(applicable());
}

void Mirror::work_as_listener() {
  recovery_.note_progress();
  if (listening_->work(loop_)) work_soon();
  if (!listening_->granted()) return;
  incarnations_.hear(self_, *listening_->granted());
  recovery_.note_old_disk();  // rule: a listener's disk is old
  founding_.note_founded();
  const Addresses found{listening_->address(0), listening_->address(1), listening_->address(2)};
  ask();
  for (const Number other : others(self_)) readdress(other, found[other]);
  save(options_.on_placed);
}

}  // namespace fablock::detail::server::mirror
