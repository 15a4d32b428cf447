// Makes a recoverable lock of any mutual-exclusion algorithm, by keeping the ownership record inside it.
#pragma once

#include "bench/rivals/flags.hpp"
#include "bench/rivals/rivals.hpp"

namespace fablock::bench {

// A rival's record names its owner's life where the library's lock names a request.
inline bool owner_is_dead(const detail::Member& member, const detail::Record& record) {
  return record.owned && member.roster.known_revoked(record.seat, static_cast<detail::Life>(record.request));
}

// What all rivals share: a record and zeroed spare lines for each domain, and a sweep that just takes the
// lock.
class RivalProtocol : public detail::Protocol {
 public:
  void post_new_domain(detail::Fabric& fabric, const detail::Layout& layout, detail::DomainIndex index,
                       const detail::Record& record) const override;
  std::vector<std::unique_ptr<detail::DomainLock>> open(
      detail::Member& member, std::span<const detail::DomainIndex> domains) const override;
  std::vector<detail::Suspect> find_abandoned(detail::Member& member,
                                              std::span<const detail::DomainIndex> domains,
                                              std::span<const detail::Seat> seats,
                                              detail::Look look) const override;
  std::size_t reclaim(std::span<const detail::Abandoned> domains) const override;

 protected:
  virtual std::unique_ptr<detail::DomainLock> open_one(detail::Member& member,
                                                       detail::DomainIndex index) const = 0;
};

// The lock of a rival that passes a domain on through its record alone.
class LockInRecord : public detail::DomainLock {
 public:
  LockInRecord(detail::Member& member, detail::DomainIndex index)
      : member_(member), cell_(member.layout.domain(index).record(), member.layout.salt()) {}

  void commit(detail::Cargo cargo) override {
    record_.cargo = cargo;
    member_.fabric.fence();
    cell_.post(member_.fabric, detail::pack(record_));
    member_.fabric.complete();
  }

 protected:
  detail::Member& member_;
  detail::Cell cell_;
  detail::Record record_;
};

// A rival that needs what only the simulator has.
class SimulatedRival : public RivalProtocol {
 protected:
  SimulatedRival(std::string_view name, RivalSetting setting);

  const RivalSetting setting_;
};

// It reads the record and writes "owned" after entering, and writes "free" before leaving.
std::unique_ptr<detail::DomainLock> with_record(detail::Member& member, detail::DomainIndex index,
                                                std::unique_ptr<Exclusion> exclusion);

// The protocol of an Exclusion that is made from its Flags and has a static lines(seats).
template <class Algorithm>
class Recorded : public RivalProtocol {
  std::uint32_t spare_lines(std::uint32_t seats) const override { return Algorithm::lines(seats); }
  std::unique_ptr<detail::DomainLock> open_one(detail::Member& member,
                                               detail::DomainIndex index) const override {
    return with_record(member, index, std::make_unique<Algorithm>(Flags(member, index)));
  }
};

}  // namespace fablock::bench
