#include "lock/office/asker.hpp"

#include "lock/office/columns.hpp"

namespace fablock::detail {

void OfficeAsker::request(DomainIndex index) {
  Office* const office = office_for(index);
  const OfficeMap& map = office->watch.map();
  AccessBatch batch(member_.pool.spec(), map.stripe());
  const std::uint64_t nonce = member_.platform.random();
  {
    const std::lock_guard lock(mutex_);
    office->requests.add(batch, map, member_.seat, index, nonce);
  }
  member_.platform.mark("office.asked", index);
  open_stream(member_.fabric, map.stripe())->post(batch);
}

void OfficeAsker::stand_in(std::span<const DomainIndex> columns) {
  std::map<OfficeId, Office*> concerned;
  for (const DomainIndex index : columns) {
    Office* const office = office_for(index);
    concerned.emplace(office->watch.map().id(), office);
  }
  for (const auto& entry : concerned) {
    Office& office = *entry.second;
    if (office.watched.exchange(true)) continue;
    const auto unwatch = [](Office* watched) { watched->watched = false; };
    const std::unique_ptr<Office, decltype(unwatch)> watching(&office);
    // The control plane's silence is no reason to end this life.
    const Result<> done = attempt([&] { stand_in(office, columns); });
    if (!done.is(Errc::unavailable)) done.value();
  }
}

// A caller that kept the office while it waited for anything could deadlock with a steward.
void OfficeAsker::stand_in(Office& office, std::span<const DomainIndex> columns) {
  const TimeToStandIn enough(member_.platform, member_.pool, member_.fabric);
  const OfficeMap& map = office.watch.map();
  if (office.watch.look().held) return;
  if (!member_.pool.has_office_seats(map.stripe()))
    return Term::stand_in(candidate_, map, [&](Term& term) { let_go(term, columns); });
  // It stands in as a life of the office's seat, so that if it is paused there, the next waiter can revoke
  // it.
  if (!office.candidacy)
    office.candidacy.emplace(member_.platform, member_.pool, member_.fabric, map, Rank::passer_by);
  const std::unique_ptr<Stewardship> held = office.candidacy->try_take();
  if (!held) return;
  const Result<> done = attempt([&] { let_go(held->term(), columns); });
  if (!done.is(Errc::revoked)) done.value();  // That life's revocation is no news of this peer's.
}

void OfficeAsker::let_go(Term& term, std::span<const DomainIndex> columns) {
  member_.platform.mark("office.stood_in", columns.front());
  const ScopedDeadline bounded(term.fabric(), member_.fabric.deadline());
  OfficeColumns held(member_.platform, member_.pool, term.fabric(), term.map());
  for (const DomainIndex index : columns) held.let_go(index);
  if (held.finish({.silence = Duration::zero()}) == WaitEnd::done) term.close();
}

OfficeAsker::Office* OfficeAsker::office_for(DomainIndex index) {
  const auto map = office_of(member_.office_spaces, member_.fabric, member_.pool.costs(), index);
  if (!map) fail(Errc::corrupt, "the record of domain ", index, " names an office, and its stripe has none");
  std::unique_lock lock(mutex_);
  if (const auto found = offices_.find(map->id()); found != offices_.end()) return found->second.get();
  lock.unlock();
  auto made = std::make_unique<Office>(member_, *map);
  lock.lock();
  return offices_.try_emplace(map->id(), std::move(made)).first->second.get();
}

}  // namespace fablock::detail
