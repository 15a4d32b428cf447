#include "lock/office/term.hpp"

#include "fabric/access.hpp"
#include "lock/office/journal.hpp"
#include "lock/office/term_flags.hpp"
#include "lock/office/term_heartbeat.hpp"
#include "membership/member.hpp"
#include "region/quotas.hpp"

namespace fablock::detail {
namespace {

// When flags collide, the highest seat keeps its own raised for so many reads, while the others lower theirs.
constexpr int kReadsOfHighestSeat = 8;

bool has_flag_in(const OfficeMap& map, Seat seat) { return seat < map.seats() || seat == map.own_seat(); }

}  // namespace

Candidate::Candidate(Member& member)
    : Candidate(member.platform, member.pool, member.fabric, member.seat, member.life) {
  member_ = &member;
}

bool Candidate::enter(OfficeId office) {
  const std::lock_guard lock(mutex_);
  return entered_.insert(office).second;
}

void Candidate::leave(OfficeId office) {
  const std::lock_guard lock(mutex_);
  entered_.erase(office);
}

std::unique_ptr<Term> Term::try_take(Candidate& candidate, const OfficeMap& map, const TermOptions& options) {
  if (!close_other_back_ends(candidate, map, {.repair_life = options.repair_life})) return nullptr;
  return take_alone(candidate, map, options);
}

void Term::stand_in(Candidate& peer, const OfficeMap& map, const std::function<void(Term&)>& work) {
  Member& member = *peer.member_;
  member.repair_lives.revoke_given_up();  // The next beat would do that too, but may be seconds away.
  std::shared_ptr<RepairLife> life;
  if (repair_life(member.life, member.roster.state(member.seat).revoked)) {
    life = member.repair_lives.present();
    if (!life) return;
    if (!life->attachment) life.reset();
  }
  const Result<> done = attempt([&] {
    const ScopedDeadline bounded(life ? life->fabric : member.fabric, member.fabric.deadline());
    if (const std::unique_ptr<Term> term = try_take(peer, map, {.repair_life = life})) work(*term);
  });
  if (!life || !done.is(Errc::revoked)) return done.value();
  member.repair_lives.give_up(life->life);  // That life's revocation is no news of the peer's.
}

// Through servers the first office has every column. So it redoes its own damaged term, whose journal an
// office with fewer columns would take for torn.
std::vector<OfficeMap> Term::open_on_other_back_end(Fabric& fabric, const OfficeMap& map) {
  std::vector<OfficeMap> others = map.of_other_back_end();
  for (const OfficeMap& other : others) request_line(fabric, other.term());
  fabric.fence();
  std::erase_if(others, [&](const OfficeMap& other) {
    const TermLine term = load_term(fabric, other);
    if (!term.is_sound() && other.id() == map.id() && map.shards() == 1) return true;
    return !term.open || term.shards == map.shards();
  });
  return others;
}

// T3. The two back ends are never in use together, so such a term cannot open again.
bool Term::close_other_back_ends(Candidate& candidate, const OfficeMap& map, const TermOptions& options) {
  return std::ranges::all_of(open_on_other_back_end(candidate.fabric_, map), [&](const OfficeMap& other) {
    const std::unique_ptr<Term> term = take_alone(candidate, other, options);
    if (term) term->close();
    return term != nullptr;
  });
}

std::unique_ptr<Term> Term::take_alone(Candidate& candidate, const OfficeMap& map,
                                       const TermOptions& options) {
  if (!has_flag_in(map, candidate.who_.seat)) return nullptr;  // T4.
  if (!candidate.enter(map.id())) return nullptr;
  std::unique_ptr<Term> term(new Term(candidate, map, options.repair_life));
  if (candidate.member_ != nullptr && candidate.member_->repair_lives.in_doubt()) return nullptr;  // T5.
  if (!term->win(options)) return nullptr;
  term->begin(options);
  return term;
}

// The first read only keeps a crowd from getting in each other's way, and the seat's winner has left that
// behind.
bool Term::win(const TermOptions& options) {
  OfficeFlags flags(platform(), pool(), fabric(), map_);
  if (!has_own_life() && !flags.read_rivals(holder()).empty()) return false;
  if (has_own_life()) heartbeat_ = start_heartbeat(*this, options);
  fabric().catch_up(map_.term());
  raised_ = true;
  all_landed_ = false;
  post_flag(fabric(), map_, holder().seat, holder().life);
  fabric().fence();
  for (int read = 0; read < kReadsOfHighestSeat; ++read) {
    const std::vector<SeatedLife> rivals = flags.read_rivals(holder());
    if (rivals.empty()) return confirm(flags.damaged());
    platform().mark("term.collided", holder().seat);
    if (rivals.back().seat > holder().seat) return false;
    platform().yield();
  }
  return false;
}

// The last holder could write until its flag was lowered, or its revocation complete. So only now is the term
// line final, and only now is it known that this flag was not lowered by a mending.
bool Term::confirm(std::span<const Seat> damaged) {
  request_line(fabric(), map_.term());
  request_line(fabric(), flag_line(map_, holder().seat));
  request_banks(fabric(), layout(), map_.stripe());
  fabric().fence();
  previous_ = load_term(fabric(), map_);
  note_open_seats(load_open_seats(fabric(), layout(), map_.stripe()));
  if (load_flag(fabric(), map_, holder().seat) != holder().life) return false;
  for (const Seat seat : damaged) post_flag(fabric(), map_, seat, 0);
  return true;
}

// The redo comes first, so that a sound term line says that every earlier term is whole.
void Term::begin(const TermOptions& options) {
  if (previous_.open) {
    platform().mark("term.cut_short", map_.shard());
    redo(*this);
  }
  line_ = {.open = true,
           .id = platform().random() | 1,
           .number = previous_.number + 1,
           .holder = holder(),
           .rank = options.rank,
           .takes_fenced_rows = options.takes_fenced_rows,
           .shards = map_.shards()};
  if (has_own_life()) {
    const Occupant me{holder().life, platform().process(), host_label(platform().host_name())};
    write_line(fabric(), map_.occupant(), encode_occupant(layout(), me));
  }
  post_term(fabric(), map_, line_);
  fabric().complete();
}

Fabric& Term::fabric() const { return repair_life_ ? repair_life_->fabric : candidate_.fabric_; }

SeatedLife Term::holder() const {
  return {candidate_.who_.seat, repair_life_ ? repair_life_->life : candidate_.who_.life};
}

void Term::mend_line() {
  if (decode_term(map_, read_line(fabric(), map_.term())).is_sound()) return;
  post_term(fabric(), map_, line_);
  fabric().complete();
}

void Term::close() {
  if (!std::exchange(line_.open, false)) return;
  fabric().fence();
  post_term(fabric(), map_, line_);
  leave();
}

Term::~Term() {
  std::ignore = attempt([&] { leave(); });  // The flag is lowered in the end, or else the life is revoked.
  if (repair_life_ && !all_landed_) candidate_.member_->repair_lives.give_up(repair_life_->life);
  if (entered_) candidate_.leave(map_.id());
}

// Another thread may raise the flag again as soon as the candidate has left.
void Term::leave() {
  heartbeat_.reset();
  if (std::exchange(raised_, false)) {
    fabric().fence();
    post_flag(fabric(), map_, holder().seat, 0);
    fabric().complete();
    all_landed_ = true;
  }
  if (std::exchange(entered_, false)) candidate_.leave(map_.id());
}

}  // namespace fablock::detail
