#include "cli/run/last_job.hpp"

#include <map>
#include <thread>

#include "fabric/access.hpp"
#include "platform/interruption.hpp"
#include "platform/proc.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

// A peer that still beats so long after the grant is no part of the last command. It has only a copy of that
// command's environment, as work that was handed to a queue has.
constexpr std::chrono::seconds kSignOfAStranger{1};
constexpr std::chrono::seconds kLongestLook{10};

// Of the seat's lives that have ended.
bool are_final(OfficeDrain& offices, const Lineage& lineage) {
  if (!lineage.state.peer_needs_sweep()) return true;
  const EndedLives lives{lineage.seat, lineage.state.swept, last_ended(lineage.state.revoked)};
  return offices.is_final(lives);
}

class LastJob {
 public:
  LastJob(Member& member, DomainIndex domain) : member_(member), domain_(domain) {}

  bool has_only_final_rows() {
    std::vector<SeatState> seats;
    for (const Seat seat : every_seat(member_.layout)) seats.push_back(member_.roster.state(seat));
    bool all_final = true;
    for (const Lineage& lineage : read_lineages(member_.fabric, seats)) {
      if (!lineage.may_be_under(domain_)) continue;
      all_final &= (lineage.life <= lineage.state.revoked || is_a_stranger(lineage)) &&
                   are_final(*member_.office_drain, lineage);
    }
    return all_final;
  }

 private:
  bool is_a_stranger(const Lineage& lineage) {
    if (Time::clock::now() < began_ + kSignOfAStranger) return false;
    const Beat beat = read_beats(member_.fabric, member_.layout, {&lineage.seat, 1}).front();
    if (beat.life != lineage.life) return false;
    return first_counts_.try_emplace({lineage.seat, lineage.life}, beat.count).first->second != beat.count;
  }

  Member& member_;
  const DomainIndex domain_;
  const Time began_ = Time::clock::now();
  std::map<SeatedLife, std::uint32_t> first_counts_;
};

bool has_exited_beside(Fabric& fabric, const Layout& layout, const Lineage& lineage, Seat keeper,
                       std::optional<std::uint64_t> ended_kernel) {
  const auto both = read_occupants(fabric, layout, std::array{lineage.seat, keeper});
  const std::optional<Occupant>& peer = both.front();
  if (!peer || peer->life != lineage.life) return false;
  if (peer->process.kernel == ended_kernel) return true;
  return both.back() && peer->neighbour_of(*both.back()) &&
         has_exited(static_cast<pid_t>(peer->process.number));
}

}  // namespace

bool revoke_exited_peers(Pool& pool, Fabric& fabric, const Layout& layout, Seat keeper,
                         std::optional<std::uint64_t> ended_kernel) {
  bool revoked = false;
  std::ignore = attempt([&] {
    for (const Lineage& lineage : read_lineages(fabric, read_seats(fabric, pool, layout))) {
      if (lineage.life <= lineage.state.revoked ||
          !has_exited_beside(fabric, layout, lineage, keeper, ended_kernel))
        continue;
      pool.revoke(lineage.seat, {lineage.life, keeper, Cause::exited});
      revoked = true;
    }
  });
  return revoked;
}

void drain_revoked_peers(Pool& pool, Fabric& fabric, const Layout& layout, OfficeDrain& offices,
                         DomainIndex domain, Time deadline) {
  const auto is_drained = [&] {
    const ScopedDeadline bounded(fabric, deadline);
    bool all_final = true;
    for (const Lineage& lineage : read_lineages(fabric, read_seats(fabric, pool, layout))) {
      if (lineage.may_be_under(domain)) all_final &= are_final(offices, lineage);
    }
    return all_final;
  };
  std::ignore = attempt([&] {
    while (!is_drained() && Time::clock::now() < deadline)
      std::this_thread::sleep_for(OfficeDrain::kInterval);
  });
}

bool await_rows_of_last_job(Member& member, DomainIndex domain, Time deadline) {
  LastJob job(member, domain);
  for (bool first = true;; first = false) {
    const Result<bool> all_final = attempt([&] {
      member.require_alive();
      const ScopedDeadline bounded(member.fabric, std::min(deadline, Time::clock::now() + kLongestLook));
      if (!first) member.read_roster();
      return job.has_only_final_rows();
    });
    if (!all_final.is(Errc::timeout) && !all_final.is(Errc::unavailable) && all_final.value()) return true;
    if (member.platform.expired(std::min(deadline, kFarOff))) return false;
    std::this_thread::sleep_for(4 * OfficeDrain::kInterval);
  }
}

}  // namespace fablock::cli
