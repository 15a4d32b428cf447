#include "reclaim/reclaimer.hpp"

#include <algorithm>
#include <deque>

#include "fabric/access.hpp"
#include "lock/footprint.hpp"
#include "lock/office/asker.hpp"
#include "lock/tuning.hpp"
#include "membership/patience.hpp"
#include "platform/fail.hpp"
#include "reclaim/duty.hpp"

namespace fablock::detail {
namespace {

// Each death has its own sweeper, but for those of a crowd. Over a network they share the server's link, and
// a caller's every round trip waits behind a batch of each. So in long passes they together read about as
// much at once as one. A short pass is soon out of the way, and smaller batches would only make it late.
std::size_t sharers_of_the_link(const Member& member, std::size_t domains) {
  constexpr std::size_t kDomainsOfALongPass = 8192;
  if (!member.pool.costs().network || member.roster.live_count() > Tuning::kCrowd ||
      domains < kDomainsOfALongPass)
    return 1;
  return std::clamp<std::size_t>(dead_seats(member.roster).size(), 1, Tuning::kFewDead);
}

// A batch costs a few round trips whatever its size, but keeps its domains' waiters out for as long as it
// takes.
std::size_t batch_size(const Member& member, std::size_t slots_of_each) {
  const std::size_t by_slots = (1U << 16) / (slots_of_each + 2 * Tuning::kFewDead);
  return std::min(std::max<std::size_t>(64, by_slots),
                  Tuning(member.pool.costs()).largest_batch(member.roster.live_count()));
}

// The footprints may allow fewer and larger batches. Each reads them again, once its flags are raised.
std::size_t repairs_at_once(Member& member, std::span<const Suspect> suspects) {
  constexpr std::size_t kSlotsWorthOfOtherLines = 48;
  const std::size_t least = batch_size(member, member.roster.live_count());
  if (suspects.size() <= least || !member.pool.costs().network) return least;
  const ScopedDeadline bounded(member.fabric, member.platform.now() + patience::kSweep);
  constexpr std::size_t kSampled = 128;
  const std::vector<Seat> present = member.roster.present_seats();
  const std::size_t one_in = present.size() / kSampled + 1;
  if (!worth_reading_footprints(member, present.size(), suspects.size() * present.size())) return least;
  std::vector<Seat> sample;
  SeatSet sampled;
  for (std::size_t i = 0; i < present.size(); i += one_in) sampled[sample.emplace_back(present[i])] = true;
  const Footprints footprints(member, member.layout.stripe_of(suspects.front().index), sample);
  std::size_t slots = 0;
  for (const Suspect& suspect : suspects)
    slots += one_in * (footprints.seats_in(suspect.index) & sampled).count();
  return std::max(least, batch_size(member, slots / suspects.size() + kSlotsWorthOfOtherLines));
}

// A quick look reads only a few lines of each domain.
std::size_t look_size(const Member& member, Look look) {
  return member.pool.costs().network && look == Look::quick ? 16384
                                                            : batch_size(member, member.roster.live_count());
}

// The sweeper's stay behind a domain's gate.
class SweepersPassage {
 public:
  SweepersPassage(LocalLock& local, Platform& platform) : local_(local), passage_(local.gate, platform) {
    local_.being_swept = true;
  }
  SweepersPassage(const SweepersPassage&) = delete;
  ~SweepersPassage() { local_.being_swept = false; }

  const LocalLock& local() const { return local_; }

 private:
  LocalLock& local_;
  Passage passage_;
};

}  // namespace

Domains begin_pass(Member& member, Part part, std::span<const Seat> dead) {
  const ScopedDeadline bounded(member.fabric, member.platform.now() + patience::kSweep);
  Cell record(member.layout.domain(kCatalogueIndex).record(), member.layout.salt());
  record.request(member.fabric);
  member.fabric.fence();
  member.fabric.dispatch();
  member.roster.ask_about(0, member.roster.seats() - 1);
  // If the count is damaged, every domain is tried; those never made then read as damaged, and are skipped.
  const auto catalogue = attempt([&] { return unpack<Record>(record.load(member.fabric)); });
  const std::uint64_t last =
      catalogue.is(Errc::corrupt) ? member.layout.geometry().domains : catalogue->cargo.value;
  Domains domains;
  for (DomainIndex index = part.number; index <= last; index += part.count) domains.push_back(index);
  if (!worth_reading_footprints(member, dead.size(), 2 * domains.size())) return domains;

  const Footprints footprints(member, member.layout.stripe_of(domains.front()), dead);
  SeatSet wanted;
  for (const Seat seat : dead) wanted[seat] = true;
  std::erase_if(domains, [&](DomainIndex index) { return (footprints.seats_in(index) & wanted).none(); });
  return domains;
}

Suspects Reclaimer::reclaim(std::span<const DomainIndex> domains, std::span<const Seat> dead, Look look,
                            const Chosen& chosen) {
  const std::size_t sharers = sharers_of_the_link(member_, domains.size());
  const std::size_t size = std::max<std::size_t>(look_size(member_, look) / sharers, 1);
  Suspects left;
  while (!domains.empty()) {
    if (stopping_ != 0) fail(Errc::timeout, "the sweep was stopped");
    const auto batch = domains.first(std::min(domains.size(), size));
    std::ranges::copy(reclaim_batch(batch, dead, look, chosen, sharers), std::back_inserter(left));
    domains = domains.subspan(batch.size());
  }
  std::ranges::sort(left, {}, &Suspect::index);
  return left;
}

Suspects Reclaimer::reclaim_batch(std::span<const DomainIndex> domains, std::span<const Seat> dead, Look look,
                                  const Chosen& chosen, std::size_t sharers) try {
  Suspects left, mine;
  for (Suspect& suspect : find(domains, dead, look))
    (!suspect.attended && chosen(suspect) ? mine : left).push_back(std::move(suspect));
  const std::size_t size = std::max<std::size_t>(repairs_at_once(member_, mine) / sharers, 1);
  for (std::span<const Suspect> rest = mine; !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), size));
    if (!repair(batch)) std::ranges::copy(batch, std::back_inserter(left));
    rest = rest.subspan(batch.size());
  }
  return left;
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
  Suspects left = reclaim_batch(domains.first(domains.size() / 2), dead, look, chosen, sharers);
  std::ranges::copy(reclaim_batch(domains.subspan(domains.size() / 2), dead, look, chosen, sharers),
                    std::back_inserter(left));
  return left;
}

Suspects Reclaimer::find(std::span<const DomainIndex> domains, std::span<const Seat> dead, Look look) {
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  return locks_.protocol().find_abandoned(member_, domains, dead, look);
}

bool Reclaimer::repair(std::span<const Suspect> suspects) {
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kSweep);
  Domains domains;
  for (const Suspect& suspect : suspects) domains.push_back(suspect.index);
  const Time stale_at = member_.platform.now() + 3 * member_.pool.costs().access;
  locks_.protocol().request_second_look(member_, suspects);
  const std::vector<LocalLock*> opened = locks_.open(domains);
  if (member_.platform.now() > stale_at) locks_.protocol().request_second_look(member_, suspects);

  std::deque<SweepersPassage> passages;
  std::vector<Abandoned> idle;
  for (std::size_t i = 0; i < opened.size(); ++i) {
    if (opened[i]->gate.try_enter()) {
      passages.emplace_back(*opened[i], member_.platform);
      idle.push_back({opened[i]->lock.get(), suspects[i].record, suspects[i].sign});
    } else {  // One of this peer's own threads is there, and does the repair.
      opened[i]->lock->urge(suspects[i].record.holder_epoch());
    }
  }
  Domains passed;
  for (const SweepersPassage& passage : passages) passed.push_back(passage.local().index);
  locks_.enter_footprint(passed);  // [footprint-sweep]
  const std::size_t moved = locks_.protocol().reclaim(idle);
  for (const SweepersPassage& passage : passages) locks_.leave_footprint(passage.local());
  if (moved == suspects.size()) return true;

  Domains with_an_office;
  for (const SweepersPassage& passage : passages) {
    if (passage.local().lock->met_the_office()) with_an_office.push_back(passage.local().index);
  }
  passages.clear();
  for (const DomainIndex index : with_an_office) locks_.office_asker().request(index);
  locks_.office_asker().stand_in(with_an_office);  // [sweep-stands-in]
  return false;
}

}  // namespace fablock::detail
