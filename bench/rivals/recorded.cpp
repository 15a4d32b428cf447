#include "bench/rivals/recorded.hpp"

#include "platform/fail.hpp"

namespace fablock::bench {

using namespace detail;

namespace {

class RecordedLock : public DomainLock {
 public:
  RecordedLock(Member& member, DomainIndex index, std::unique_ptr<Exclusion> exclusion)
      : member_(member),
        cell_(member.layout.domain(index).record(), member.layout.salt()),
        exclusion_(std::move(exclusion)) {}

  std::optional<Grant> acquire(Time deadline) override {
    Pace pace(member_, deadline);
    const auto grant =
        attempt([&] { return exclusion_->enter(pace) ? std::optional(take_record()) : std::nullopt; });
    if (!grant || !*grant) leave();
    return *grant;
  }

  void commit(Cargo cargo) override {
    record_.cargo = cargo;
    cell_.post(member_.fabric, pack(record_));
    member_.fabric.complete();
  }

  void release(const Grant& outcome) override {
    record_ = {.epoch = outcome.epoch, .seat = member_.seat, .dirty = outcome.dirty, .cargo = outcome.cargo};
    write_record();
    leave();
  }

 private:
  Grant take_record() {
    const auto last = unpack<Record>(cell_.read(member_.fabric));
    record_ = {.epoch = last.epoch + 1,
               .owned = true,
               .seat = member_.seat,
               .request = member_.life,
               .dirty = last.dirty || last.owned,
               .cargo = last.cargo};
    commit(last.cargo);
    return {record_.epoch, record_.dirty, record_.cargo};
  }

  void write_record() {
    cell_.post(member_.fabric, pack(record_));
    member_.fabric.fence();
  }

  void leave() {
    exclusion_->leave();
    member_.fabric.complete();
  }

  Member& member_;
  Cell cell_;
  Record record_;
  std::unique_ptr<Exclusion> exclusion_;
};

}  // namespace

std::unique_ptr<DomainLock> with_record(Member& member, DomainIndex index,
                                        std::unique_ptr<Exclusion> exclusion) {
  return std::make_unique<RecordedLock>(member, index, std::move(exclusion));
}

SimulatedRival::SimulatedRival(std::string_view name, RivalSetting setting) : setting_(std::move(setting)) {
  if (!setting_.simulated()) fail(Errc::invalid_argument, name, " runs only in the simulator");
}

void RivalProtocol::post_new_domain(Fabric& fabric, const Layout& layout, DomainIndex index,
                                    const Record& record) const {
  const DomainLines lines = layout.domain(index);
  Cell(lines.record(), layout.salt()).post_first(fabric, pack(record));
  for (std::size_t line = 0; line < layout.geometry().spare_lines; ++line)
    post_line(fabric, lines.spare(line), {});
}

std::vector<std::unique_ptr<DomainLock>> RivalProtocol::open(Member& member,
                                                             std::span<const DomainIndex> domains) const {
  std::vector<std::unique_ptr<DomainLock>> locks;
  for (const DomainIndex index : domains) {
    locks.push_back(open_one(member, index));
  }
  return locks;
}

std::vector<Suspect> RivalProtocol::find_abandoned(Member& member, std::span<const DomainIndex> domains,
                                                   std::span<const Seat> /*seats*/, Look /*look*/) const {
  std::vector<Suspect> abandoned;
  for (const DomainIndex index : domains) {
    const Record record = read_record(member.fabric, member.layout, index);
    if (owner_is_dead(member, record)) abandoned.push_back({index, record});
  }
  return abandoned;
}

std::size_t RivalProtocol::reclaim(std::span<const Abandoned> domains) const {
  std::size_t freed = 0;
  for (const Abandoned& domain : domains) {
    if (const auto grant = domain.lock->acquire(Time::min())) {
      domain.lock->release(*grant);
      ++freed;
    }
  }
  return freed;
}

}  // namespace fablock::bench
