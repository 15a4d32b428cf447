#include "reclaim/reclaimer.hpp"

#include <algorithm>

#include "fabric/access.hpp"
#include "lock/tuning.hpp"
#include "membership/patience.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// A batch costs a few round trips whatever its size, but keeps its domains' waiters out for as long as it
// takes.
std::size_t batch_size(const Member& member) {
  if (!member.pool.costs().network) return 1;
  return std::max<std::size_t>(64, (1U << 16) / (member.roster.live_count() + 2 * Tuning::kFewDead));
}

std::vector<Seat> dead_seats(const Roster& roster) {
  std::vector<Seat> seats = roster.present_seats();
  std::erase_if(seats, [&](Seat seat) { return !roster.state(seat).needs_sweep(); });
  return seats;
}

}  // namespace

Suspects Reclaimer::reclaim(std::span<const DomainIndex> domains, Look look) {
  const std::vector<Seat> dead = dead_seats(member_.roster);
  const std::size_t size = batch_size(member_);
  Suspects left;
  while (!domains.empty()) {
    if (stopping_ != 0) fail(Errc::timeout, "the sweep was stopped");
    const auto batch = domains.first(std::min(domains.size(), size));
    std::ranges::copy(reclaim_batch(batch, dead, look), std::back_inserter(left));
    domains = domains.subspan(batch.size());
  }
  std::ranges::sort(left, {}, &Suspect::index);
  return left;
}

Suspects Reclaimer::reclaim_batch(std::span<const DomainIndex> domains, std::span<const Seat> dead,
                                  Look look) try {
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  const Suspects suspects = locks_.protocol().find_abandoned(member_, domains, dead, look);
  return suspects.empty() || repair(suspects) ? Suspects{} : suspects;
} catch (const Error& error) {
  if (error.code() != Errc::corrupt) throw;
  // Nobody can repair a damaged domain, and it must not hold up the others.
  member_.platform.mark("sweep.met_damage", domains.front());
  if (domains.size() == 1) {
    // But a slot mends when it is next written, and a repair after that must still find the dead seat (I4).
    const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
    const auto record = attempt([&] { return read_record(member_.fabric, member_.layout, domains.front()); });
    return record.is(Errc::corrupt) ? Suspects{} : Suspects{{domains.front(), *record}};
  }
  Suspects left = reclaim_batch(domains.first(domains.size() / 2), dead, look);
  std::ranges::copy(reclaim_batch(domains.subspan(domains.size() / 2), dead, look), std::back_inserter(left));
  return left;
}

bool Reclaimer::repair(const Suspects& suspects) {
  Suspects unattended = suspects;
  std::erase_if(unattended, [](const Suspect& suspect) { return suspect.attended; });
  Domains domains;
  for (const Suspect& suspect : unattended) domains.push_back(suspect.index);
  const std::vector<LocalLock*> opened = locks_.open(domains);

  // Where one of this peer's own threads is inside, that thread does the repair.
  std::vector<Passage> passages;
  std::vector<Abandoned> idle;
  for (std::size_t i = 0; i < opened.size(); ++i) {
    if (!opened[i]->gate.try_enter()) continue;
    passages.emplace_back(opened[i]->gate, member_.platform);
    idle.push_back({opened[i]->lock.get(), unattended[i].record, unattended[i].sign});
  }
  return locks_.protocol().reclaim(idle) == suspects.size();
}

}  // namespace fablock::detail
