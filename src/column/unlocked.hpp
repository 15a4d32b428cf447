// The two ways to a domain's memory with no lock: through a peer's present life, and with no seat at all.
#pragma once

#include "catalogue/latest_entry.hpp"
#include "column/ring.hpp"
#include "platform/fork.hpp"
#include "table/open_domain.hpp"

namespace fablock::detail {

// Runs `read(ring, roster)` as a public call. A brief one does not queue for the peer's mutex.
template <class Read>
auto with_seat_and_roster(OpenDomain& open, Time deadline, Read&& read, bool brief) {
  return open.peer().call([&] {
    const std::shared_ptr<Tenure> tenure =
        brief ? open.peer().shared_tenure(deadline) : open.peer().tenure(deadline);
    return open.peer().during(*tenure, [&] {
      const Member& member = *tenure->member;
      const ScopedDeadline bounded(member.fabric, deadline);
      return open.latest().use(member.fabric, member.layout, [&](const DomainEntry& entry) {
        return read(Ring{member.fabric, member.layout, entry, &member.pool}, member.roster);
      });
    });
  });
}

// The same for `read(ring)`.
template <class Read>
auto with_seat(OpenDomain& open, Time deadline, Read&& read, bool brief = false) {
  return with_seat_and_roster(
      open, deadline, [&](const Ring& ring, const Roster&) { return read(ring); }, brief);
}

// A file that has been replaced stays mapped, and would show its last contents for ever. A server refuses the
// readers of a region that it no longer has.
void require_not_replaced(Pool& pool);

class SeatlessDomain {
 public:
  static std::shared_ptr<SeatlessDomain> open(const std::string& region, std::string_view name,
                                              const OpenOptions& options);
  SeatlessDomain(Platform& platform, std::shared_ptr<Pool> pool, std::string_view name);
  SeatlessDomain(Platform& platform, std::shared_ptr<Pool> pool, std::shared_ptr<Fabric> observer,
                 const Layout& layout, const DomainEntry& entry)
      : platform_(platform),
        pool_(std::move(pool)),
        fabric_(std::move(observer)),
        layout_(layout),
        entry_(entry) {}

  Platform& platform() const { return platform_; }
  const DomainEntry* entry() const { return entry_.get(); }
  std::uint64_t size() const { return entry_.get()->extent.size; }
  Costs costs() const { return pool_->costs(); }

  // Runs `read(ring)` as a public call.
  template <class Read>
  auto call(Read&& read) const {
    return maker_.call([&] {
      auto result = attempt([&] {
        return entry_.use(*fabric_, layout_, [&](const DomainEntry& entry) {
          return read(Ring{*fabric_, layout_, entry, pool_.get()});
        });
      });
      require_not_replaced(*pool_);
      return std::move(result).value();
    });
  }

  mutable std::atomic<Epoch> dead_hold{0};  // The last one that a peek has reported.

 private:
  Platform& platform_;
  Maker maker_{platform_};
  std::shared_ptr<Pool> pool_;
  std::shared_ptr<Fabric> fabric_;
  Layout layout_;
  mutable LatestEntry entry_;
};

}  // namespace fablock::detail
