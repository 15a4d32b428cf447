#include "reclaim/sweeper.hpp"

#include <algorithm>

#include "fabric/access.hpp"
#include "membership/patience.hpp"
#include "membership/seats.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// One thread reclaims this many within the promised time.
constexpr std::uint32_t kDomainsInAPart = 16384;

// Domains are dealt to parts as they are to stripes, so no part spans two stripes.
std::uint32_t part_count(const Geometry& geometry) {
  return geometry.stripes * ((geometry.domains - 1) / geometry.stripes / kDomainsInAPart + 1);
}

}  // namespace

Sweeper::Sweeper(LockTable& locks, Settled settled)
    : locks_(locks), member_(locks.member()), settled_(std::move(settled)) {
  const std::uint32_t count = part_count(member_.layout.geometry());
  for (std::uint32_t number = 0; number < count; ++number)
    sweeps_.emplace_back(locks_, Part{number, count}, stopping_);
  try {
    threads_.reserve(count + 1);
    threads_.push_back(member_.platform.start_thread("fablock-mark", [this] { run_marker(); }));
    for (Sweep& sweep : sweeps_)
      threads_.push_back(member_.platform.start_thread("fablock-sweep", [this, &sweep] { run(sweep); }));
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

void Sweeper::run(Sweep& sweep) {
  for (;;) {
    const std::uint32_t ticket = member_.roster.changed.ticket();
    if (stopping_ != 0) return;
    const Result<Time> next = attempt([&] { return work(sweep); });
    if (member_.over) return;
    if (any_to_mark()) advanced_.raise();
    member_.roster.changed.wait(ticket, next ? *next : member_.platform.now() + Sweep::kLongestRetry);
  }
}

Time Sweeper::work(Sweep& sweep) {
  const bool releases = &sweep == &sweeps_.front();
  if (releases) locks_.release_owed();
  const Time due = member_.or_end([&] { return sweep.advance(); }, {Errc::timeout, Errc::corrupt});
  if (!releases || !locks_.owes_releases()) return due;
  return std::min(due, member_.platform.now() + Sweep::kLongestRetry);
}

void Sweeper::run_marker() {
  for (;;) {
    const std::uint32_t ticket = advanced_.ticket();
    if (stopping_ != 0) return;
    const Result<bool> all = attempt([&] {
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
  Life cleared = sweeps_.front().cleared(seat);
  for (const Sweep& sweep : sweeps_) cleared = std::min(cleared, sweep.cleared(seat));
  return cleared;
}

bool Sweeper::record_swept() {
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  bool recorded = false;
  bool all = true;
  for (const Seat seat : member_.roster.present_seats()) {
    const Life life = cleared_everywhere(seat);
    if (member_.roster.known_swept(seat, life)) continue;
    if (!mark_swept(member_, seat, life, settled_)) {
      all = false;
      continue;
    }
    recorded = true;
    member_.roster.update(seat, {life, life, life});
    member_.platform.mark("sweep.finished", seat);
  }
  if (recorded) {
    ring_roster_bell(member_.platform, member_.fabric, News::routine);
    member_.roster.changed.raise();
  }
  return all;
}

}  // namespace fablock::detail
