// One life in one seat: all that the lock needs to know about its place in the world.
#pragma once

#include <algorithm>

#include "membership/engagement.hpp"
#include "membership/hush.hpp"
#include "membership/lookout.hpp"
#include "membership/lost_stripe.hpp"
#include "membership/met_flags.hpp"
#include "membership/obstacles.hpp"
#include "membership/queued_threads.hpp"
#include "membership/repair_lives.hpp"
#include "membership/rivals.hpp"
#include "membership/roster.hpp"
#include "platform/fail.hpp"
#include "platform/yield_policy.hpp"
#include "region/office_space.hpp"

namespace fablock::detail {

class OfficeDrain;

class Member {
 public:
  // No lease means the region's.
  Member(Platform& platform, Pool& pool, const Layout& layout, std::unique_ptr<Fabric> attachment, Seat seat,
         Life life, std::chrono::milliseconds lease = {});

  void require_alive() const {
    if (over) fail(Errc::revoked, "life ", life, " of seat ", seat, " is revoked");
  }

  // Runs `body`, which writes lock lines. If it fails in any way but those that it is built to survive, the
  // lines may block others for as long as this life lasts. So the life ends, and the next beat has it
  // revoked.
  template <class Body>
  auto or_end(Body&& body, std::initializer_list<Errc> survivable = {}) try {
    return body();
  } catch (const Error& error) {
    if (std::ranges::count(survivable, error.code()) == 0) over = true;
    throw;
  } catch (...) {
    over = true;
    throw;
  }

  // Of those that have been answered.
  Time last_beat_began() const { return last_beat_began_; }
  // Nobody can have found this life silent or cut off before then. It may still be revoked for another cause.
  Time unaccused_until() const { return last_sound_beat_began_.load() + lease; }

  // Afterwards the roster has every peer that could lock before the request, and any other will see what this
  // thread had fenced by then (I8). It takes a fence between the two, and costs one read unless the bell has
  // rung.
  void request_roster_bell();
  void answer_roster_bell();
  // The same, if that has not been done within the notice. False if the seats may not answer.
  bool keep_roster_recent();
  // Roster::ask_revoked(), for a lock on any stripe: it takes the silence of the seats' server for a no.
  bool ask_revoked(Seat other, Life life);
  // How long a joiner waits after its ring, so that no releaser passes it over. Only fairness rests on it.
  Duration notice() const;
  // As many as it knows of, with itself.
  std::uint32_t peers() const { return roster.live_count() != 0 ? roster.live_count() : peers_at_join; }
  // Whether so many peers share a word server that one which holds nothing is quiet: see Beat::is_quiet().
  bool in_a_crowd() const;
  // The longest that any live peer may be silent. It reads their beats.
  Duration longest_lease() const;
  // Reads every seat, whether or not the bell has rung.
  void read_roster();
  // After request_banks() and a fence: how many seats that stripe shows as open. The roster learns it too.
  std::uint32_t learn_open_seats(std::uint32_t stripe);
  // As they were within the notice. It needs no stripe but that one.
  std::uint32_t recent_open_seats(std::uint32_t stripe);

  Platform& platform;
  Pool& pool;
  const Layout layout;
  const std::unique_ptr<Fabric> attachment;
  Fabric& fabric;
  const Seat seat;
  const Life life;
  const std::chrono::milliseconds lease;
  const std::vector<JobLock> job_locks = platform.job_locks();
  std::uint32_t peers_at_join = 0;
  std::uint32_t domains_at_join = layout.geometry().domains;  // Their quota.
  bool runs_a_job = false;                                    // It is a `fablock run`.
  QueuedThreads queued_threads;
  Lookout lookout;
  MetFlags met_flags;
  Obstacles obstacles;
  Rivals rivals;                                       // Only in a crowd.
  Engagements engagements{layout.geometry().stripes};  // Only over a network.
  OfficeSpaces office_spaces{layout};
  OfficeDrain* office_drain = nullptr;  // That of its LockTable, while it has one.
  Roster roster;
  RepairLives repair_lives{*this};
  Hush hush{*this};
  YieldPolicy yield_policy{platform};
  std::atomic<std::uint32_t> beats{0};  // The count in its last beat.
  std::atomic<std::uint32_t> holds_begun{0}, holds_ended{0};
  std::atomic<std::uint32_t> grants_to_the_dead{0};
  std::atomic<std::uint32_t> parked{0};   // Threads that sleep behind a long hold.
  std::atomic<LostStripe> lost_stripe{};  // For its beats.
  std::atomic<bool> over{false};

 private:
  friend class Heartbeat;

  // A peer may have a lock while it does this, so it reads only the seats where it knows of nobody.
  void meet_joiners(std::uint64_t bell);

  std::atomic<std::uint64_t> bell_heard_{0};  // The roster has every peer that rang up to this.
  std::atomic<std::uint64_t> revoked_when_heard_{0};
  std::atomic<Time> heard_at_{Time::min()}, banks_read_at_{Time::min()};
  std::atomic<Time> last_beat_began_{Time::min()};
  std::atomic<Time> last_sound_beat_began_{Time::min()};  // It needed no stripe that it had lost.
};

}  // namespace fablock::detail
