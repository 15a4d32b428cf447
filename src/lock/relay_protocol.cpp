// The lock's dealings with many domains at once: making, opening and sweeping them.
#include <algorithm>
#include <deque>

#include "lock/census.hpp"
#include "lock/relay_lock.hpp"
#include "lock/repair.hpp"

namespace fablock::detail {
namespace {

bool abandoned(const Roster& roster, const Census& census) {
  if (!census.damage.empty()) return true;
  const auto dead = [&](const SeatedSlot& holder) {
    return holder.slot.reports_death(census.record) || roster.known_revoked(holder.seat, holder.slot.life);
  };
  const bool grant_untaken = census.record.owned && census.holders.empty();
  return census.torn || grant_untaken || std::ranges::any_of(census.holders, dead);
}

class RelayProtocol final : public Protocol {
 public:
  // Slots are written too, so that zeros in one are damage and never "idle".
  void post_new_domain(Fabric& fabric, const Layout& layout, DomainIndex index,
                       const Record& record) const override {
    const DomainLines lines = layout.domain(index);
    Cell(lines.record(), layout.salt()).post_first(fabric, pack(record));
    post_word(fabric, lines.claim(), Sign::blank().word());
    post_word(fabric, lines.door(), Sign::open_door(record).word());
    post_line(fabric, lines.bell(), Bell().line());
    for (Seat seat = 0; seat < layout.seats(); ++seat) {
      Cell(lines.slot(seat), layout.salt()).post_first(fabric, pack(Slot{}));
    }
  }

  std::vector<std::unique_ptr<DomainLock>> open(Member& member,
                                                std::span<const DomainIndex> domains) const override {
    for (const DomainIndex index : domains) {
      request_line(member.fabric, member.layout.domain(index).record());
      request_line(member.fabric, member.layout.domain(index).slot(member.seat));
      if (member.pool.latency().over_network())
        request_line(member.fabric, member.layout.domain(index).door());
    }
    member.fabric.fence();
    std::vector<std::unique_ptr<DomainLock>> locks;
    locks.reserve(domains.size());
    for (const DomainIndex index : domains) locks.push_back(std::make_unique<RelayLock>(member, index));
    return locks;
  }

  std::vector<DomainIndex> find_abandoned(Member& member, std::span<const DomainIndex> domains,
                                          std::span<const Seat> dead_seats) const override {
    std::vector<DomainIndex> found;
    const Swept swept = [&](Seat seat) { return member.roster.state(seat).swept; };
    for (const Census& census : take_census(member.fabric, member.layout, domains, dead_seats, swept)) {
      if (abandoned(member.roster, census)) found.push_back(census.index);
    }
    return found;
  }

  std::size_t reclaim(std::span<DomainLock* const> locks) const override {
    if (locks.empty()) return 0;
    std::vector<Board*> boards;
    for (DomainLock* lock : locks) boards.push_back(&static_cast<RelayLock*>(lock)->board());
    const std::size_t repaired = repair_together(boards);
    boards.front()->complete();
    return repaired;
  }

 private:
  static std::size_t repair_together(std::span<Board* const> boards) {
    for (const Board* board : boards) board->request_record();
    boards.front()->fence();
    std::vector<Record> records;
    for (Board* board : boards) records.push_back(board->load_record());

    std::deque<Repair> repairs;
    for (std::size_t i = 0; i < boards.size(); ++i) repairs.emplace_back(*boards[i], records[i]);
    std::vector<Repair*> unopposed;
    for (Repair& repair : repairs) {
      if (repair.scan(nullptr)) unopposed.push_back(&repair);
    }
    return std::ranges::count_if(unopposed, [](Repair* repair) { return repair->finish(); });
  }
};

}  // namespace

const Protocol& default_protocol() {
  // Never destroyed: a table may outlive it while the process exits.
  static const auto* const protocol = new RelayProtocol;
  return *protocol;
}

// Before any thread can fork.
[[maybe_unused]] static const auto& made_at_load = default_protocol();

}  // namespace fablock::detail
