#include "membership/join.hpp"

#include <limits>
#include <map>
#include <numeric>

#include "fabric/access.hpp"
#include "membership/patience.hpp"
#include "membership/silence.hpp"
#include "platform/fail.hpp"
#include "region/header.hpp"

namespace fablock::detail {
namespace {

constexpr Life kLastLife = std::numeric_limits<Life>::max() - 1;

// Lamport's splitter, stamped with the life: at most one contender wins it (I7). A loser's late writes are
// harmless while that life lasts, and cannot land after it.
bool win_life(Platform& platform, Fabric& fabric, Seat seat, Life life) {
  const SeatLines lines = Layout::seat(seat);
  if (read_word(fabric, lines.door()) == life) return false;  // Spares an earlier contender a collision.
  const std::uint64_t me = platform.random();
  write_word(fabric, lines.claim(), me);
  if (read_word(fabric, lines.door()) == life) return false;
  write_word(fabric, lines.door(), life);
  return read_word(fabric, lines.claim()) == me;
}

[[noreturn]] void fail_formatted() { fail(Errc::bad_region, "the region was formatted again; open it anew"); }

void require_same_table(const Applicant& applicant, Fabric& fabric) {
  if (read_layout(fabric, applicant.pool.spec()).geometry() != applicant.layout.geometry()) fail_formatted();
}

std::unique_ptr<Member> try_seat(const Applicant& applicant, Seat seat, Life life) try {
  Platform& platform = applicant.platform;
  auto fabric = applicant.pool.attach(seat, life);
  if (!fabric) return nullptr;
  const ScopedDeadline bounded(*fabric, platform.now() + patience::kJoin);
  require_same_table(applicant, *fabric);
  if (!win_life(platform, *fabric, seat, life)) {
    platform.mark("join.lost_seat", seat);
    return nullptr;
  }
  const Result<> announced = attempt([&] {
    const Occupant me{life, platform.process(), applicant.host, platform.lifeline()};
    write_occupant(*fabric, applicant.layout, seat, me);
    write_beat(*fabric, seat, {life, 0});
    ring_roster_bell(platform, *fabric);
  });
  // Or later joiners would wait for it to be found silent.
  if (!announced) applicant.pool.revoke(seat, {life, seat, Cause::link_lost});
  announced.value();
  return std::make_unique<Member>(platform, applicant.pool, applicant.layout, std::move(fabric), seat, life);
} catch (const Error& error) {
  if (error.code() != Errc::revoked) throw;
  return nullptr;
}

// Each seat's first unrevoked life, and whether anybody has contended for it.
struct Vacancy {
  Life life;
  bool taken;

  bool operator==(const Vacancy&) const = default;
};

std::vector<Vacancy> read_vacancies(Pool& pool, Fabric& observer) {
  std::vector<Revocation> revocations(pool.spec().seats);
  pool.read_revocations(0, revocations);
  for (Seat seat = 0; seat < revocations.size(); ++seat) request_line(observer, Layout::seat(seat).door());
  observer.fence();
  std::vector<Vacancy> vacancies;
  for (Seat seat = 0; seat < revocations.size(); ++seat) {
    const Life life = revocations[seat].life + 1;
    vacancies.push_back({life, load_word(observer, Layout::seat(seat).door()) == life});
  }
  return vacancies;
}

// With no seat free, revokes the lives that stay silent: dead peers that nobody watches, and lives that
// nobody won.
class Evictor {
 public:
  Evictor(const Applicant& applicant, Fabric& observer) : applicant_(applicant), observer_(observer) {}

  // False if every taken seat is beating.
  bool look(std::span<const Vacancy> vacancies) {
    std::vector<Seat> taken;
    for (Seat seat = 0; seat < vacancies.size(); ++seat) {
      if (vacancies[seat].taken) taken.push_back(seat);
    }
    const std::vector<Beat> beats = read_beats(observer_, taken);
    bool hope = false;
    for (std::size_t i = 0; i < taken.size(); ++i)
      hope |= !beating(taken[i], vacancies[taken[i]].life, beats[i]);
    return hope;
  }

 private:
  bool beating(Seat seat, Life life, Beat beat) {
    const Silence fresh(life, applicant_.layout.geometry().dead_after);
    Silence& silence = silences_.try_emplace(seat, fresh).first->second;
    if (silence.life() != life) silence = fresh;
    silence.observe(beat, applicant_.platform.now());
    if (silence.dead()) {
      applicant_.platform.mark("join.evicting", seat);
      applicant_.pool.revoke(seat, {life, kNoSeat, Cause::silent});
    }
    return silence.beating();
  }

  const Applicant& applicant_;
  Fabric& observer_;
  std::map<Seat, Silence> silences_;
};

}  // namespace

std::unique_ptr<Member> take_seat(const Applicant& applicant, Seat first,
                                  const std::function<bool()>& keep_trying) {
  const std::uint32_t seats = applicant.layout.seats();
  const auto observer = applicant.pool.observe();
  Evictor evictor(applicant, *observer);
  // Each joiner has an order of its own, so that two who collide once do not go on colliding.
  auto stride = static_cast<std::uint32_t>(applicant.platform.random() % seats);
  while (std::gcd(stride, seats) != 1) ++stride;
  do {
    const std::vector<Vacancy> vacancies = read_vacancies(applicant.pool, *observer);
    for (std::uint32_t i = 0; i < seats; ++i) {
      const Seat seat = (first + i * stride) % seats;
      const auto [life, taken] = vacancies[seat];
      if (life == 0) fail_formatted();  // The highest life of all is revoked.
      if (taken || life > kLastLife) continue;
      if (auto member = try_seat(applicant, seat, life)) return member;
    }
    const std::vector<Vacancy> afterwards = read_vacancies(applicant.pool, *observer);
    if (!evictor.look(afterwards) && afterwards == vacancies) {
      fail(Errc::no_seat, "none of the region's ", seats, " seats is free for this process");
    }
    applicant.platform.sleep_until(applicant.platform.now() +
                                   beat_interval(applicant.layout, applicant.pool));
  } while (keep_trying());
  fail(Errc::no_seat, "none of the region's ", seats, " seats came free in time");
}

Admission::Admission(Member& member) : member_(member) {
  for (const Seat seat : member.roster.present_seats()) {
    if (seat != member.seat) awaited_.push_back({seat, member.roster.state(seat).life, std::nullopt});
  }
}

// A peer reads the roster bell between any two beats. Its next beat may follow a read from before our ring;
// the one after cannot.
bool Admission::complete() try {
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kJoin);
  std::erase_if(awaited_,
                [&](const Awaited& peer) { return member_.roster.known_revoked(peer.seat, peer.life); });
  std::vector<Seat> seats;
  for (const Awaited& peer : awaited_) seats.push_back(peer.seat);
  const std::vector<Beat> beats = read_beats(member_.fabric, seats);

  std::vector<Awaited> still;
  for (std::size_t i = 0; i < beats.size(); ++i) {
    Awaited peer = awaited_[i];
    if (!peer.first_count) peer.first_count = beats[i].count;
    if (beats[i].life != peer.life || beats[i].count - *peer.first_count < 2) still.push_back(peer);
  }
  awaited_ = std::move(still);
  return awaited_.empty();
} catch (const Error& error) {
  if (error.code() != Errc::timeout) throw;
  return false;
}

void announce_departure(Member& member) {
  // The mark speaks for every earlier life of the seat too.
  if (member.roster.state(member.seat).swept + 1 != member.life) return;
  write_swept(member.fabric, member.layout, member.seat, member.life);
  ring_roster_bell(member.platform, member.fabric);
}

}  // namespace fablock::detail
