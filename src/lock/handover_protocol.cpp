// The lock's dealings with many domains at once: making, opening and sweeping them.
#include <algorithm>
#include <deque>

#include "lock/handover_lock.hpp"
#include "lock/repair.hpp"
#include "lock/suspects.hpp"
#include "membership/patience.hpp"

namespace fablock::detail {
namespace {

class HandoverProtocol final : public Protocol {
 public:
  bool admits_offices() const override { return true; }

  void post_new_domain(Fabric& fabric, const Layout& layout, DomainIndex index,
                       const Record& record) const override {
    Cell(layout.domain(index).record(), layout.salt()).post_first(fabric, pack(record));
    post_lines_of_free_lock(fabric, layout, index, record);
  }

  std::vector<std::unique_ptr<DomainLock>> open(Member& member,
                                                std::span<const DomainIndex> domains) const override {
    for (const DomainIndex index : domains) {
      request_line(member.fabric, member.layout.domain(index).record());
      request_line(member.fabric, member.layout.domain(index).slot(member.seat));
      if (member.pool.costs().network) request_line(member.fabric, member.layout.domain(index).door());
    }
    // For their repairs. A sweep's domains are all of one stripe.
    const std::uint32_t stripe = domains.empty() ? 0 : member.layout.stripe_of(domains.front());
    if (!domains.empty()) member.office_spaces.request(member.fabric, stripe);
    member.fabric.fence();
    if (!domains.empty()) member.office_spaces.load(member.fabric, stripe);
    std::vector<std::unique_ptr<DomainLock>> locks;
    locks.reserve(domains.size());
    for (const DomainIndex index : domains) locks.push_back(std::make_unique<HandoverLock>(member, index));
    return locks;
  }

  std::vector<Suspect> find_abandoned(Member& member, std::span<const DomainIndex> domains,
                                      std::span<const Seat> dead, Look look) const override {
    return find_suspects(member, domains, dead, look);
  }

  // Over a network the look is several round trips old. Two repairers that meet may both give way, and the
  // later can shut a door that the earlier has opened, which takes a third repair. So there it reads the
  // sign.
  void request_second_look(Member& member, std::span<const Suspect> suspects) const override {
    if (!member.pool.costs().network) return;
    for (const Suspect& suspect : suspects) {
      const DomainLines lines = member.layout.domain(suspect.index);
      request_line(member.fabric, suspect.record.owned ? lines.claim() : lines.door());
      request_line(member.fabric, lines.record());
    }
  }

  std::size_t reclaim(std::span<const Abandoned> domains) const override {
    if (domains.empty()) return 0;
    const std::size_t moved = repair_together(domains);
    view_of(domains.front()).complete();
    return moved;
  }

 private:
  static DomainView& view_of(const Abandoned& domain) {
    return static_cast<HandoverLock*>(domain.lock)->view();
  }

  static bool another_began_repairing(const Abandoned& domain) {
    const Sign sign = domain.record.owned ? view_of(domain).load_claim() : view_of(domain).load_door();
    return sign != domain.sign && sign == Sign::repair(domain.record.holder_epoch(), sign.seat());
  }

  static std::size_t repair_together(std::span<const Abandoned> domains) {
    const bool network = view_of(domains.front()).tuning().network();
    for (const Abandoned& domain : domains) {
      if (!network) view_of(domain).request_record();
    }
    view_of(domains.front()).fence();
    std::vector<Abandoned> stuck;
    std::size_t moved = 0;
    for (const Abandoned& domain : domains) {
      DomainView& view = view_of(domain);
      if (view.load_record() != domain.record) {
        view.secure_record();
        view.mark("sweep.record_moved");
        ++moved;
      } else if (!network || !another_began_repairing(domain)) {
        stuck.push_back(domain);
      }
    }

    std::deque<Repair> repairs;
    const Time deadline = view_of(domains.front()).now() + patience::kSweep;
    for (const Abandoned& domain : stuck)
      repairs.emplace_back(view_of(domain), domain.record, domain.sign.seat(), deadline, Repair::kInBatch);
    const DomainView& first = view_of(domains.front());
    const Footprints footprints = footprints_for_repairs(first.member(), first.index(), repairs.size());
    for (Repair& repair : repairs) repair.request_slots(footprints);
    std::vector<Repair*> unopposed;
    for (Repair& repair : repairs) {
      if (repair.scan(nullptr)) unopposed.push_back(&repair);
    }
    std::erase_if(unopposed, [](Repair* repair) { return !repair->finish(); });
    return moved + Repair::confirm(unopposed);
  }
};

}  // namespace

// The claim may stay garbage, since the first caller overwrites it unseen.
void post_lines_of_free_lock(Fabric& fabric, const Layout& layout, DomainIndex index, const Record& record) {
  const DomainLines lines = layout.domain(index);
  post_word(fabric, lines.door(), Sign::open_door(record).word());
  post_line(fabric, lines.bell(), Bell().line());
  if (!layout.for_servers()) post_idle_slots(fabric, layout, index, layout.seats());
}

const Protocol& default_protocol() {
  // Never destroyed: a table may outlive it while the process exits.
  static const auto* const protocol = new HandoverProtocol;
  return *protocol;
}

// Before any thread can fork.
[[maybe_unused]] static const auto& made_at_load = default_protocol();

}  // namespace fablock::detail
