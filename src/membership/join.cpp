#include "membership/join.hpp"

#include <numeric>

#include "fabric/access.hpp"
#include "membership/evictor.hpp"
#include "membership/lineage.hpp"
#include "membership/patience.hpp"
#include "membership/revocations.hpp"
#include "membership/splitter.hpp"
#include "membership/strain.hpp"
#include "membership/swept.hpp"
#include "platform/backoff.hpp"
#include "platform/fail.hpp"
#include "platform/job.hpp"
#include "region/header.hpp"
#include "region/quotas.hpp"

namespace fablock::detail {
namespace {

bool win_life(Member& member, const std::function<bool(const Door&)>& is_open, const Revocation& last) {
  Door door;
  const auto finds_door_open = [&] {
    door = read_doors(member.fabric, member.layout, std::span(&member.seat, 1)).front();
    return is_open(door);
  };
  const auto shut_door = [&] {
    post_door(member.fabric, member.layout, member.seat, member.life, counted(door.revocations, last));
  };
  const SeatLines lines = Layout::seat(member.seat);
  if (!member.pool.costs().network)
    return wins_splitter(member.platform, member.fabric, lines.claim(), finds_door_open, shut_door);
  const auto was_open = [&](const Line& line) {
    return is_open(decode_door(member.layout, member.seat, line));
  };
  return finds_door_open() && wins_splitter_at_once(member.platform, member.fabric, lines.claim(),
                                                    lines.door(), was_open, shut_door);
}

// They held nothing, so a crowd's collisions need cost no sweeps. A long gap is a restore's, which may have
// lost the beats of lives that did begin.
void mark_lives_that_nobody_won(Member& member) {
  constexpr Life kLongestGap = 64 * kLifeStep;
  const std::span seat(&member.seat, 1);
  const std::optional<Life> swept = read_swept(member.fabric, member.layout, seat).front();
  const Life previous = member.life - kLifeStep;
  if (!swept || *swept >= previous || previous - *swept > kLongestGap) return;
  const Beat last = read_beats(member.fabric, member.layout, seat).front();
  if (!last.damaged && last.life <= *swept) mark_swept(member, member.seat, previous, {});
}

// Or it would keep the seat until it was found silent.
template <class Body>
void or_give_up(Member& member, Body&& body) {
  const Result<> done = attempt(body);
  if (!done) member.pool.revoke(member.seat, {member.life, member.seat, Cause::link_lost});
  done.value();
}

// Each seat's first unrevoked life, if it has one left, and its door.
struct Vacancy {
  std::optional<Life> life;
  std::optional<Life> door;
  Revocation last{};
  RevocationCounts counts{};

  // A contender that died halfway may have shut the door without counting the last revocation.
  bool needs_mending() const { return !door || (door == life && counted(counts, last) != counts); }
  bool taken() const { return life && (!door || door == life); }
  bool operator==(const Vacancy& other) const { return life == other.life && door == other.door; }
};

std::vector<Vacancy> read_vacancies(const Applicant& applicant, Fabric& observer, std::uint32_t seats) {
  const auto revocations = read_sound_revocations(applicant.pool, 0, seats);
  const std::vector<Door> doors = read_doors(observer, applicant.layout, first_seats(seats));
  std::vector<Vacancy> vacancies;
  for (Seat seat = 0; seat < revocations.size(); ++seat) {
    const std::optional<Revocation>& ended = revocations[seat];
    if (ended && ended->life == kRetiredLife) fail_formatted();
    vacancies.push_back({ended ? next_life(ended->life) : std::nullopt, doors[seat].life,
                         ended.value_or(Revocation{}), doors[seat].revocations});
  }
  return vacancies;
}

// Somebody may have won the life behind a damaged door. So it is mended shut, and opens for the next life.
void mend_door(Fabric& fabric, const Layout& layout, Seat seat, const Vacancy& vacancy) {
  post_door(fabric, layout, seat, *vacancy.life,
            vacancy.door ? counted(vacancy.counts, vacancy.last) : RevocationCounts{});
  fabric.complete();
}

// A seat's attachment calls any end a revocation. One with no seat tells if this process is refused.
void require_admission(const Applicant& applicant) {
  const std::unique_ptr<Fabric> fabric = applicant.pool.administer();
  const ScopedDeadline bounded(*fabric, applicant.platform.now() + patience::kJoin);
  const Result<std::uint64_t> read = attempt([&] { return read_word(*fabric, Layout::roster_bell()); });
  if (read.is(Errc::refused)) read.value();
}

std::unique_ptr<Member> try_seat(const Applicant& applicant, Seat seat, const Vacancy& vacancy) try {
  const Life life = *vacancy.life;
  auto fabric = applicant.pool.attach(seat, life);
  if (!fabric) return nullptr;
  {
    const ScopedDeadline bounded(*fabric, applicant.platform.now() + patience::kJoin);
    if (read_layout(*fabric, applicant.pool.spec()).geometry() != applicant.layout.geometry())
      fail_formatted();
    if (vacancy.needs_mending()) {
      mend_door(*fabric, applicant.layout, seat, vacancy);
      return nullptr;
    }
  }
  auto member = contend(
      applicant, std::move(fabric), seat, life, [&](const Door& door) { return door.open_for(life); },
      vacancy.last);
  if (!member) return nullptr;
  const ScopedDeadline bounded(member->fabric, applicant.platform.now() + patience::kJoin);
  or_give_up(*member, [&] { ring_roster_bell(applicant.platform, member->fabric, News::routine); });
  return member;
} catch (const Error& error) {
  if (error.code() != Errc::revoked) throw;
  if (applicant.pool.revoked_through(seat) < *vacancy.life) require_admission(applicant);
  return nullptr;
}

// Takes the first of the seats whose door is as it was. In a crowd most have gone by now, and a look costs
// far less than attaching.
std::unique_ptr<Member> try_seats(const Applicant& applicant, Fabric& observer, std::span<const Seat> seats,
                                  std::span<const Vacancy> vacancies) {
  constexpr std::size_t kMostInALook = 64;
  for (std::size_t wanted = 1; !seats.empty();) {
    const std::vector<Door> doors =
        read_doors(observer, applicant.layout, seats.first(std::min(wanted, seats.size())));
    std::size_t gone = 0;
    while (gone < doors.size() && doors[gone].life != vacancies[seats[gone]].door) ++gone;
    if (gone < doors.size()) {
      if (auto member = try_seat(applicant, seats[gone], vacancies[seats[gone]])) return member;
      ++gone;
    }
    seats = seats.subspan(gone);
    if (applicant.pool.costs().network) wanted = std::min(4 * wanted, kMostInALook);
  }
  return nullptr;
}

// What the quotas say now. The applicant may take only one of the first `seats`.
struct Admission {
  std::uint32_t peers, seats, open_seats, domains;
};

Admission read_admission(const Applicant& applicant, Fabric& observer) {
  const Layout& layout = applicant.layout;
  request_quotas(observer, layout);
  const std::uint32_t open = read_open_seats(observer, layout, 0);
  const Quotas quotas = load_quotas(observer, layout);
  const std::uint32_t peers = std::min(quotas.peers, open);
  return {peers, std::min(peers + layout.geometry().tool_seats, open), open, quotas.domains};
}

// The seats for tools follow those of the peers. On `direct` the hosts have equal shares of all the seats,
// and the last of each share is for that host's tools.
bool is_for_tools(const Layout& layout, const Admission& admission, Seat seat) {
  if (layout.for_servers()) return seat >= admission.peers;
  const std::uint32_t shares = layout.geometry().tool_seats;
  return (seat + 1) * shares / layout.seats() != seat * shares / layout.seats();
}

// Each joiner has an order of its own, so that two who collide once do not go on colliding. A tool leaves the
// seats for tools to the last, for the next one.
std::vector<Seat> free_seats(const Applicant& applicant, const Admission& admission,
                             std::span<const Vacancy> vacancies, Seat first, std::uint64_t draw) {
  auto stride = static_cast<std::uint32_t>(draw % admission.seats);
  while (std::gcd(stride, admission.seats) != 1) ++stride;
  std::vector<Seat> seats;
  for (std::uint32_t i = 0; i < admission.seats; ++i) {
    const Seat seat = (first + i * stride) % admission.seats;
    const Vacancy& vacancy = vacancies[seat];
    if (vacancy.life && (vacancy.door != vacancy.life || vacancy.needs_mending())) seats.push_back(seat);
  }
  const auto for_tools = std::stable_partition(seats.begin(), seats.end(), [&](Seat seat) {
    return !is_for_tools(applicant.layout, admission, seat);
  });
  if (!applicant.is_tool) seats.erase(for_tools, seats.end());
  return seats;
}

std::vector<SeatedLife> taken_seats(std::span<const Vacancy> vacancies) {
  std::vector<SeatedLife> taken;
  for (Seat seat = 0; seat < vacancies.size(); ++seat) {
    if (vacancies[seat].taken()) taken.push_back({seat, *vacancies[seat].life});
  }
  return taken;
}

[[noreturn]] void fail_full(const Applicant& applicant, const Admission& admission) {
  const bool is_direct = applicant.pool.spec().backend == Backend::direct;
  fail(Errc::no_seat, "none of the region's ", admission.peers, " seats is free for this ",
       is_direct ? "host: on direct, each host may use only its own equal share" : "process",
       remedy_for_quota(applicant.layout, "--peers"));
}

}  // namespace

void fail_formatted() { fail(Errc::bad_region, "the region was formatted again; open it anew"); }

std::unique_ptr<Member> contend(const Applicant& applicant, std::unique_ptr<Fabric> fabric, Seat seat,
                                Life life, const std::function<bool(const Door&)>& is_open,
                                const Revocation& last) {
  Platform& platform = applicant.platform;
  auto member = std::make_unique<Member>(platform, applicant.pool, applicant.layout, std::move(fabric), seat,
                                         life, applicant.lease);
  member->peers_at_join = applicant.peers_seen;
  member->runs_a_job = JobName::is_shown_by(applicant.who.lifeline);
  const ScopedDeadline bounded(member->fabric, platform.now() + patience::kJoin);
  if (!win_life(*member, is_open, last)) {
    platform.mark("join.lost_seat", seat);
    return nullptr;
  }
  platform.mark("join.won_seat", seat);
  or_give_up(*member, [&] {
    mark_lives_that_nobody_won(*member);
    if (!applicant.migrator) post_lineage(*member);
    Occupant me = applicant.who;
    me.life = life;
    write_occupant(member->fabric, applicant.layout, seat, me);
    post_beat(member->fabric, applicant.layout, seat,
              {.life = life,
               .lease = member->lease,
               .grace = Strain::grace_in_a_crowd(member->lease, applicant.peers_seen),
               .migrator = applicant.migrator});
    member->fabric.fence();
  });
  return member;
}

std::unique_ptr<Member> take_seat(Applicant applicant, Seat first, const std::function<bool()>& keep_trying) {
  Platform& platform = applicant.platform;
  const auto observer = applicant.pool.observe();
  observer->expedite();  // So that it does not take a server's slow disk for everybody's silence.
  Evictor evictor(platform, applicant.pool, applicant.layout, *observer, applicant.who);
  const std::uint64_t draw = platform.random();
  Admission admission{};
  do {
    admission = read_admission(applicant, *observer);
    const std::vector<Vacancy> vacancies = read_vacancies(applicant, *observer, admission.seats);
    applicant.peers_seen = static_cast<std::uint32_t>(std::ranges::count_if(vacancies, &Vacancy::taken));
    const std::vector<Seat> candidates = free_seats(applicant, admission, vacancies, first, draw);
    if (auto member = try_seats(applicant, *observer, candidates, vacancies)) {
      member->roster.note_open_seats(admission.open_seats);
      member->domains_at_join = admission.domains;
      return member;
    }
    const std::vector<Vacancy> afterwards = read_vacancies(applicant, *observer, admission.seats);
    if (!std::ranges::equal(afterwards, vacancies, {}, &Vacancy::life, &Vacancy::life)) continue;
    const std::vector<SeatedLife> taken = taken_seats(afterwards);
    if (evictor.look(taken).size() == taken.size() && afterwards == vacancies &&
        read_admission(applicant, *observer).seats == admission.seats) {
      fail_full(applicant, admission);
    }
    platform.sleep_until(platform.now() + with_jitter(platform, evictor.interval()));
  } while (keep_trying());
  fail(Errc::no_seat, "none of the region's ", admission.peers, " seats came free in time");
}

}  // namespace fablock::detail
