#include "reclaim/sweeper.hpp"

#include <algorithm>
#include "fabric/interim.hpp"

#include "fabric/access.hpp"
#include "lock/tuning.hpp"
#include "membership/patience.hpp"
#include "membership/seats.hpp"
#include "platform/fail.hpp"
#include "platform/memory.hpp"
#include "platform/side_by_side.hpp"

namespace fablock::detail {
namespace {

// One thread reclaims this many within the promised time.
constexpr std::uint32_t kDomainsInAPart = 16384;
constexpr int kMostThreadsInAPart = 4;

// Domains are dealt to parts as they are to stripes, so no part spans two stripes.
std::uint32_t part_count(const Member& member) {
  const std::uint32_t stripes = member.layout.geometry().stripes;
  return stripes * ((member.domains_at_join - 1) / stripes / kDomainsInAPart + 1);
}

}  // namespace

Sweeper::Sweeper(LockTable& locks, Settled settled)
    : locks_(locks), member_(locks.member()), settled_(std::move(settled)) {
  const std::uint32_t count = part_count(member_);
  for (std::uint32_t number = 0; number < count; ++number) parts_.emplace_back(member_, Part{number, count});
  try {
    threads_.reserve(count + 1);
    threads_.push_back(member_.platform.start_thread("fablock-mark", [this] { run_marker(); }));
    for (Duties& part : parts_)
      threads_.push_back(member_.platform.start_thread("fablock-sweep", [this, &part] { run_sweep(part); }));
  } catch (...) {
    stop();
    throw;
  }
}

Sweeper::~Sweeper() { stop(); }

void Sweeper::stop() {
  stopping_ = 1;
  member_.roster.changed.raise();
  advanced_.raise();
}

void Sweeper::run_sweep(Duties& duties) {
  const AnswersNobody for_others;
  std::unique_ptr<Activity> relief;
  Sweep sweep(locks_, duties, stopping_, [&] { start_relief(relief, duties, 1); });
  const bool releases = &duties == &parts_.front();
  repeat([&] {
    if (releases) locks_.release_owed();
    const Time due = member_.or_end([&] { return sweep.advance(); }, {Errc::timeout, Errc::corrupt});
    if (!releases || !locks_.owes_releases()) return due;
    return std::min(due, member_.platform.now() + Clearance::kLongestRetry);
  });
}

void Sweeper::run_relief(Duties& duties, int rank) {
  std::unique_ptr<Activity> relief;
  Clearance clearance(locks_, duties, stopping_, [&] { start_relief(relief, duties, rank + 1); });
  const auto advance = [&] {
    clearance.add(duties.take_own());
    return clearance.advance();
  };
  repeat([&] { return member_.or_end(advance, {Errc::timeout, Errc::corrupt}); });
}

// If no thread can be had, later deaths only wait their turn.
void Sweeper::start_relief(std::unique_ptr<Activity>& relief, Duties& duties, int rank) {
  if (relief || rank == kMostThreadsInAPart || !member_.pool.costs().network) return;
  std::ignore = attempt([&] {
    relief = member_.platform.start_thread("fablock-sweep", [=, this, &duties] {
      std::ignore = attempt_in_memory([&] { run_relief(duties, rank); });
    });
  });
}

void Sweeper::repeat(const std::function<Time()>& work) {
  for (;;) {
    const std::uint32_t ticket = member_.roster.changed.ticket();
    if (stopping_ != 0) return;
    const Result<Time> next = attempt_in_memory(work);
    if (member_.over) return;
    if (const Result<bool> any = attempt_in_memory([&] { return any_to_mark(); }); !any || *any)
      advanced_.raise();
    member_.roster.changed.wait(ticket, next ? *next : member_.platform.now() + Clearance::kLongestRetry);
  }
}

void Sweeper::run_marker() {
  for (;;) {
    const std::uint32_t ticket = advanced_.ticket();
    if (stopping_ != 0) return;
    const Result<bool> all = attempt_in_memory([&] {
      return member_.or_end([&] { return record_swept(); }, {Errc::timeout, Errc::corrupt});
    });
    if (member_.over) return;
    advanced_.wait(ticket, all && *all ? kNever : member_.platform.now() + beat_interval(member_.lease));
  }
}

bool Sweeper::any_to_mark() const {
  const Roster& roster = member_.roster;
  return roster.lives_swept() != roster.lives_revoked() &&
         std::ranges::any_of(roster.present_seats(),
                             [&](Seat seat) { return !roster.known_swept(seat, cleared_everywhere(seat)); });
}

Life Sweeper::cleared_everywhere(Seat seat) const {
  Life cleared = parts_.front().cleared(seat);
  for (const Duties& part : parts_) cleared = std::min(cleared, part.cleared(seat));
  return cleared;
}

// Each mark takes several round trips, so a crowd's go side by side.
bool Sweeper::record_swept() {
  std::vector<SeatedLife> cleared;
  for (const Seat seat : member_.roster.present_seats()) {
    const Life life = cleared_everywhere(seat);
    if (!member_.roster.known_swept(seat, life)) cleared.push_back({seat, life});
  }
  std::atomic<bool> recorded = false, all = true;
  const auto record = [&](std::size_t number) {
    const auto [seat, life] = cleared[number];
    const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
    if (!mark_swept(member_, seat, life, settled_)) {
      all = false;
      return;
    }
    recorded = true;
    member_.roster.update(seat, {life, life, life});
    member_.platform.mark("sweep.finished", seat);
  };
  if (member_.pool.costs().network && cleared.size() > Tuning::kFewDead) {
    side_by_side(member_.platform, cleared.size(), kNever, record);
  } else {
    for (std::size_t number = 0; number < cleared.size(); ++number) record(number);
  }
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  if (recorded) {
    ring_roster_bell(member_.platform, member_.fabric, News::routine);
    member_.roster.changed.raise();
  }
  return all;
}

}  // namespace fablock::detail
