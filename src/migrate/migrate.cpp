// A migrator writes as a life, so that one which stalls can be fenced like any peer.
//
//   1. Choose a seat's next life, and then see that no seat is taken.
//   2. Win that life, which takes the seat.
//   3. Write a header that older programs refuse.
//   4. Revoke the next life of every other seat.
//   5. Run the steps, and write the current header.
//
// Whoever else can write chose its life before step 4: an old program because it read the old header
// afterwards, and a migrator because it then found this seat free. So step 4 has fenced it. Clocks only keep
// migrators from fencing each other without need.
#include "migrate/migrate.hpp"

#include <map>

#include "catalogue/lines.hpp"
#include "fabric/access.hpp"
#include "fabric/locate.hpp"
#include "membership/join.hpp"
#include "migrate/old_root.hpp"
#include "migrate/steps.hpp"
#include "migrate/users.hpp"
#include "region/header.hpp"

namespace fablock::detail {
namespace {

// For migrators that began together to come into each other's sight.
constexpr std::chrono::milliseconds kSettling{50};

// Keeps a life beating, and no more, while the thread that has it is busy.
class Pulse {
 public:
  explicit Pulse(Member& member)
      : member_(member), thread_(member.platform.start_thread("fablock-beat", [this] { run(); })) {}
  ~Pulse() {
    stopping_ = true;
    wake_.raise();
  }

 private:
  void run() {
    member_.fabric.expedite();
    for (std::uint32_t ticket = wake_.ticket(); !stopping_; ticket = wake_.ticket()) {
      const Time next = member_.platform.now() + beat_interval(member_.lease);
      std::ignore = attempt([&] {  // The other thread meets the same failure.
        const ScopedDeadline bounded(member_.fabric, next);
        post_beat(member_.fabric, member_.layout, member_.seat,
                  {.life = member_.life, .count = ++member_.beats, .lease = member_.lease, .migrator = true});
        member_.fabric.complete();
      });
      wake_.wait(ticket, next);
    }
  }

  Member& member_;
  std::atomic<bool> stopping_{false};
  Signal wake_{member_.platform};
  const std::unique_ptr<Activity> thread_;
};

// A disk may keep any of the pages that it was never told to, so each header is written between two syncs.
void change_header(Pool& pool, Fabric& fabric, const Layout& layout, Format format) {
  pool.persist();
  write_header(fabric, layout.geometry(), format);
  pool.persist();
}

// Zeros if that cannot be told.
RestoredTo floors_in_root(Fabric& fabric, const Layout& layout, std::uint32_t version = kFormatVersion) {
  if (version == 1) return {epoch_floor_in(read_line(fabric, kOldRootLine)), 0};
  const Result<Root> root = attempt([&] { return read_root(fabric, layout); });
  return root.is(Errc::corrupt) ? RestoredTo{} : RestoredTo{root->epoch_floor, root->position_floor};
}

void convert(Pool& pool, Fabric& fabric, const Layout& layout, Format from, Space space) {
  run_steps(fabric, layout, from, space, [&](Format next) {
    // The restores of formats 1 and 2 told the file nothing.
    if (next == Format::current && space == Space::arranged)
      note_table_in(pool, layout.salt(), floors_in_root(fabric, layout));
    change_header(pool, fabric, layout, next);
  });
  note_migrated(pool);
}

class Migration {
 public:
  Migration(Platform& platform, Pool& pool, const Occupant& me, std::chrono::milliseconds lease,
            Time deadline)
      : platform_(platform),
        pool_(pool),
        deadline_(deadline),
        observer_(pool.observe()),
        layout_(read_header(*observer_, pool.spec()).layout),
        applicant_{.platform = platform,
                   .pool = pool,
                   .layout = layout_,
                   .who = me,
                   .lease = lease,
                   .migrator = true},
        evictor_(platform, pool, layout_, *observer_, me) {}

  void run() {
    for (;;) {
      const SeatsInUse seats = read_seats_in_use(*observer_, pool_, layout_);
      if (done(*observer_)) return;
      if (!seats.taken.empty()) {
        wait_for(seats.taken);
        continue;
      }
      const Result<> tried = attempt([&] { try_once(seats.revocations); });
      if (!tried.is(Errc::revoked)) tried.value();
    }
  }

 private:
  using Revocations = std::map<Seat, Revocation>;

  bool done(Fabric& fabric) const {
    const Header header = read_header(fabric, pool_.spec());
    if (header.layout.geometry() != layout_.geometry()) fail_formatted();
    return header.format == Format::current;
  }

  void wait_for(std::span<const SeatedLife> others) {
    for (const auto& [who, beat] : evictor_.look(others)) refuse_if_old(*observer_, pool_, who.seat, beat);
    pause(others.front().seat, evictor_.interval());
  }

  void pause(Seat awaited, Duration length) {
    if (platform_.expired(deadline_)) {
      const std::string obstacle = pool_.revocation_obstacle(awaited);
      fail(Errc::timeout, "the region has an older format, and its migration is waiting for seat ", awaited,
           obstacle.empty() ? "" : ": ", obstacle);
    }
    platform_.sleep_until(platform_.now() + length);
  }

  void try_once(std::span<const Revocation> revocations) {
    // A mark of its table may have the file refused. Until format 3, floors were in the root alone.
    const std::uint32_t version = version_of(read_header(*observer_, pool_.spec()).format);
    note_table_in(pool_, layout_.salt(),
                  version < 3 ? floors_in_root(*observer_, layout_, version) : RestoredTo{});
    const std::unique_ptr<Member> member = take_a_seat(revocations);
    if (!member) return;
    const Result<> led = attempt([&] {
      const Pulse pulse(*member);
      if (outlast_rivals(*member)) lead(*member, revocations);
    });
    pool_.revoke(member->seat, {member->life, member->seat, Cause::left});
    led.value();
  }

  // Null if another was quicker.
  std::unique_ptr<Member> take_a_seat(std::span<const Revocation> revocations) {
    // In a region of format 2, only the end of a second life tells the other stripes that stripe 0 has been
    // used. See WordPool::stage_of().
    const Life passed_over = layout_.geometry().stripes > 1 ? kLifeStep : 0;
    std::vector<Seat> seats = every_seat(layout_);
    const auto first = static_cast<Seat>(platform_.random() % layout_.seats());
    std::rotate(seats.begin(), seats.begin() + first, seats.end());
    // A seat's latest revocation is replaced before its door counts that, so a kill between would lose it.
    std::stable_partition(seats.begin(), seats.end(), [&](Seat seat) {
      return std::ranges::count(kCountedCauses, revocations[seat].cause) == 0;
    });
    for (const Seat seat : seats) {
      const std::optional<Life> life = next_life(std::max(revocations[seat].life, passed_over));
      std::unique_ptr<Fabric> fabric = life ? pool_.attach(seat, *life) : nullptr;
      if (!fabric) continue;
      // Or an old joiner's late write could open the door again.
      revoke({{seat, {*life - 1, kNoSeat, Cause::left}}});
      return contend(
          applicant_, std::move(fabric), seat, *life,
          [&](const Door& door) { return door.unchecked != life; }, revocations[seat]);
    }
    if (platform_.expired(deadline_))
      fail(Errc::no_seat, "none of the region's ", layout_.seats(), " seats is free for this process");
    platform_.sleep_until(platform_.now() + kSettling);
    return nullptr;
  }

  // The lowest seat stays. False if that is another's, or the work has been done.
  bool outlast_rivals(Member& member) {
    platform_.sleep_until(platform_.now() + kSettling);
    for (;;) {
      std::vector<SeatedLife> others = read_seats_in_use(member.fabric, pool_, layout_).taken;
      if (done(member.fabric)) return false;
      std::erase(others, SeatedLife{member.seat, member.life});
      if (others.empty()) return true;
      if (others.front().seat < member.seat) return false;
      wait_for(others);
    }
  }

  // `found` are the revocations from before this attempt.
  void lead(Member& member, std::span<const Revocation> found) {
    const Format format = read_header(member.fabric, pool_.spec()).format;
    if (format == Format::current) return;  // This one has stalled, and another has done the work.
    change_header(pool_, member.fabric, layout_, leaving(version_of(format)));
    const std::vector<Revocation> revocations = read_seats_in_use(member.fabric, pool_, layout_).revocations;
    const std::vector<Door> doors = read_doors(member.fabric, layout_, every_seat(layout_));
    Revocations others;
    for (Seat seat = 0; seat < layout_.seats(); ++seat) {
      const Life next = next_life(revocations[seat].life).value_or(kRetiredLife - 1);
      // It takes over the cause of one that nobody has counted, in case this process is killed.
      const bool uncounted = counted(doors[seat].revocations, found[seat]) != doors[seat].revocations;
      if (seat != member.seat) others[seat] = {next, kNoSeat, uncounted ? found[seat].cause : Cause::left};
    }
    member.fabric.complete();  // Had this life been fenced before that reading, those could be peers' lives.
    revoke(others);
    count_revocations(member.fabric, found, others);
    convert(pool_, member.fabric, layout_, format, Space::arranged);
  }

  // A seat's next joiner would have counted its latest revocation, which the migration's own has replaced.
  void count_revocations(Fabric& fabric, std::span<const Revocation> found, const Revocations& own) const {
    const std::vector<Door> doors = read_doors(fabric, layout_, every_seat(layout_));
    for (Seat seat = 0; seat < layout_.seats(); ++seat) {
      const Door& door = doors[seat];
      const auto* const cause = std::ranges::find(kCountedCauses, found[seat].cause);
      if (cause == kCountedCauses.end()) continue;
      RevocationCounts counts = counted(door.revocations, found[seat]);
      if (own.contains(seat)) counts[cause - kCountedCauses.begin()].through = own.at(seat).life;
      post_door(fabric, layout_, seat, door.life.value_or(door.unchecked), counts);
    }
    fabric.complete();
  }

  // Returns once every revocation is complete.
  void revoke(Revocations lives) {
    std::vector<Revocation> revocations(layout_.seats());
    for (bool first = true; !lives.empty(); first = false) {
      if (!first) pause(lives.begin()->first, std::chrono::milliseconds(1));
      for (const auto& [seat, revocation] : lives) pool_.post_revocation(seat, revocation);
      pool_.revoke(lives.rbegin()->first, lives.rbegin()->second);
      pool_.read_revocations(0, revocations);
      std::erase_if(lives, [&](const auto& one) { return revocations[one.first].life >= one.second.life; });
    }
  }

  Platform& platform_;
  Pool& pool_;
  const Time deadline_;
  const std::unique_ptr<Fabric> observer_;
  const Layout layout_;
  const Applicant applicant_;
  Evictor evictor_;
};

}  // namespace

void migrate(Platform& platform, Pool& pool, const Occupant& me, std::chrono::milliseconds lease,
             Time deadline) {
  Migration(platform, pool, me, lease, deadline).run();
}

void migrate_alone(Pool& pool) {
  const std::unique_ptr<Fabric> fabric = pool.administer();
  const Header header = read_header(*fabric, pool.spec());
  if (header.format == Format::current) return;
  change_header(pool, *fabric, header.layout, leaving(version_of(header.format)));
  convert(pool, *fabric, header.layout, header.format, Space::left_to_restore);
}

}  // namespace fablock::detail
