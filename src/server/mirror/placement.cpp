#include "server/mirror/placement.hpp"

#include <algorithm>
#include <bitset>
#include <numeric>
#include <optional>

#include "platform/fail.hpp"

namespace fablock::detail::server::mirror {
namespace {

using Plan = std::vector<Placement>;

// Every stripe counts as having this much more, so that the noise of a nearly idle cluster moves nothing.
constexpr double kIdleBytesASecond = 256 << 10, kIdleStoredBytes = 64 << 20;
// So two copies are worth it if they even out two machines that differ by 35% of the average load.
constexpr double kPriceOfACopy = 0.03;
constexpr double kPriceOfAHandOver = 0.02;
constexpr double kLeastGain = 1e-6;
// The leads are dealt afresh only if the busiest machine is then left with less than this share of its load.
constexpr double kWorthANewDeal = 0.9;

std::vector<double> shares_of(std::span<const StripeState> stripes, std::uint64_t StripeState::*count,
                              double idle) {
  std::vector<double> shares;
  for (const StripeState& stripe : stripes) shares.push_back(static_cast<double>(stripe.*count) + idle);
  const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) share /= total;
  return shares;
}

std::vector<std::size_t> heaviest_first(const std::vector<double>& weights) {
  std::vector<std::size_t> order(weights.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](std::size_t stripe) { return weights[stripe]; });
  return order;
}

std::size_t leading(const Placement& placement) { return placement.machines[placement.leader]; }

bool has(const Placement& placement, std::size_t machine) {
  return std::ranges::count(placement.machines, machine) != 0;
}

// The counts of mirrors come first, since the load may be elsewhere tomorrow, and every machine needs enough
// mirrors for its share of the leads. Then it lowers the sum of the loads' squares, less the price of the
// copies.
class MirrorPlanner {
 public:
  MirrorPlanner(std::span<const StripeState> stripes, std::span<const MachineUse> machines)
      : stripes_(stripes), machines_(machines), loads_(machines.size()), held_(machines.size()) {
    const auto rates = shares_of(stripes, &StripeState::bytes_a_second, kIdleBytesASecond);
    const auto sizes = shares_of(stripes, &StripeState::stored_bytes, kIdleStoredBytes);
    // The average machine's load is 1.
    const double scale = static_cast<double>(std::ranges::count(machines, MachineUse::open)) / kMirrors;
    for (std::size_t stripe = 0; stripe < stripes.size(); ++stripe) {
      weights_.push_back(scale * (rates[stripe] + sizes[stripe]) / 2);
      plan_.push_back(stripes[stripe].placement);
      for (const std::size_t machine : plan_.back().machines) {
        loads_[machine] += weights_.back();
        held_[machine].set(stripe);
      }
    }
  }

  Plan plan() {
    for (const std::size_t stripe : heaviest_first(weights_)) {
      for (Number mirror = 0; mirror < kMirrors; ++mirror) {
        if (machines_[machine_of({stripe, mirror})] == MachineUse::leaving) evict({stripe, mirror});
      }
    }
    while (make_best_move() || make_best_exchange()) continue;
    for (std::size_t stripe = 0; stripe < plan_.size(); ++stripe) keep_numbers(stripe);
    return plan_;
  }

 private:
  struct Slot {
    std::size_t stripe = 0;
    Number mirror = 0;
  };

  std::size_t machine_of(Slot slot) const { return plan_[slot.stripe].machines[slot.mirror]; }
  int count(std::size_t machine) const { return static_cast<int>(held_[machine].count()); }
  bool may_go(Slot slot, std::size_t to) const {
    return machines_[to] == MachineUse::open && !has(plan_[slot.stripe], to);
  }

  std::vector<Slot> movable() const {
    const auto is_silent = [this](std::size_t machine) { return machines_[machine] == MachineUse::silent; };
    std::vector<Slot> slots;
    for (std::size_t stripe = 0; stripe < plan_.size(); ++stripe) {
      if (std::ranges::any_of(plan_[stripe].machines, is_silent)) continue;
      for (Number mirror = 0; mirror < kMirrors; ++mirror) {
        if (mirror != stripes_[stripe].arriving) slots.push_back({stripe, mirror});
      }
    }
    return slots;
  }

  double gain_of_shift(double weight, std::size_t from, std::size_t to) const {
    return 2 * weight * (loads_[from] - loads_[to] - weight);
  }

  bool leads(std::size_t stripe, std::size_t machine) const {
    return leading(stripes_[stripe].placement) == machine;
  }

  // A mirror that is to be copied anyway may go to another machine for nothing. A leader must hand over
  // first.
  double price(Slot slot, std::size_t to) const {
    const auto worth = [&](std::size_t machine) {
      return (has(stripes_[slot.stripe].placement, machine) ? kPriceOfACopy : 0) +
             (leads(slot.stripe, machine) ? kPriceOfAHandOver : 0);
    };
    return worth(machine_of(slot)) - worth(to);
  }

  void move(Slot slot, std::size_t to) {
    const std::size_t from = std::exchange(plan_[slot.stripe].machines[slot.mirror], to);
    loads_[from] -= weights_[slot.stripe];
    loads_[to] += weights_[slot.stripe];
    held_[from].reset(slot.stripe);
    held_[to].set(slot.stripe);
  }

  void evict(Slot slot) {
    const auto burden = [this](std::size_t machine) { return std::pair(count(machine), loads_[machine]); };
    std::optional<std::size_t> best;
    for (std::size_t to = 0; to < machines_.size(); ++to) {
      if (may_go(slot, to) && (!best || burden(to) < burden(*best))) best = to;
    }
    if (!best)
      fail(Errc::invalid_argument, "no machine that answers is free for a mirror of stripe ", slot.stripe);
    move(slot, *best);
  }

  // How many stripes that machine shares with the machines of the slot's two fellow mirrors.
  int acquaintance(Slot slot, std::size_t machine) const {
    std::size_t shared = 0;
    for (const Number other : others(slot.mirror))
      shared += (held_[machine] & held_[machine_of({slot.stripe, other})]).count();
    return static_cast<int>(shared);
  }

  // While the counts are uneven, it moves followers, and parts the machines that share many stripes. A dead
  // machine's mirrors are then copied from many others, and the leads can be evened among all.
  bool make_best_move() {
    std::optional<std::pair<Slot, std::size_t>> best;
    std::tuple most(1, false, 0, kLeastGain);
    for (const Slot slot : movable()) {
      const std::size_t from = machine_of(slot);
      for (std::size_t to = 0; to < machines_.size(); ++to) {
        const int gap = count(from) - count(to);
        const std::tuple gain(gap, gap > 1 && !leads(slot.stripe, from),
                              gap > 1 ? acquaintance(slot, from) - acquaintance(slot, to) : 0,
                              gain_of_shift(weights_[slot.stripe], from, to) - price(slot, to));
        if (gain <= most || !may_go(slot, to)) continue;
        most = gain;
        best = {slot, to};
      }
    }
    if (best) move(best->first, best->second);
    return best.has_value();
  }

  bool make_best_exchange() {
    const std::vector<Slot> slots = movable();
    std::optional<std::pair<Slot, Slot>> best;
    double most = kLeastGain;
    for (const Slot one : slots) {
      for (const Slot other : slots) {
        const std::size_t here = machine_of(one), there = machine_of(other);
        if (here >= there || !may_go(one, there) || !may_go(other, here)) continue;
        const double gain = gain_of_shift(weights_[one.stripe] - weights_[other.stripe], here, there) -
                            price(one, there) - price(other, here);
        if (gain <= most) continue;
        most = gain;
        best = {one, other};
      }
    }
    if (!best) return false;
    const std::size_t here = machine_of(best->first);
    move(best->first, machine_of(best->second));
    move(best->second, here);
    return true;
  }

  // A machine that has lost one mirror of a stripe and gained another keeps the one that it had.
  void keep_numbers(std::size_t stripe) {
    auto& planned = plan_[stripe].machines;
    for (Number mirror = 0; mirror < kMirrors; ++mirror) {
      const auto found = std::ranges::find(planned, stripes_[stripe].placement.machines[mirror]);
      if (found != planned.end()) std::swap(*found, planned[mirror]);
    }
  }

  std::span<const StripeState> stripes_;
  std::span<const MachineUse> machines_;
  std::vector<double> weights_, loads_;
  std::vector<std::bitset<word::kMaxStripes>> held_;  // Each machine's stripes.
  Plan plan_;
};

class LeadPlanner {
 public:
  LeadPlanner(std::span<const StripeState> stripes, std::span<const MachineUse> machines)
      : machines_(machines),
        weights_(shares_of(stripes, &StripeState::bytes_a_second, kIdleBytesASecond)),
        order_(heaviest_first(weights_)),
        lightest_first_(order_.rbegin(), order_.rend()) {}

  Plan plan(Plan kept) const {
    Plan fresh = deal(kept, /*keeps=*/false);
    kept = deal(kept, /*keeps=*/true);
    return busiest(fresh) < kWorthANewDeal * busiest(kept) ? fresh : kept;
  }

 private:
  bool is_open(std::size_t machine) const { return machines_[machine] == MachineUse::open; }

  double busiest(const Plan& plan) const {
    std::vector<double> loads(machines_.size());
    for (const std::size_t stripe : order_) loads[leading(plan[stripe])] += weights_[stripe];
    return std::ranges::max(loads);
  }

  // Each stripe, or each whose leader is silent, goes to the mirror whose machine has the least so far.
  Plan deal(Plan plan, bool keeps) const {
    std::vector<double> loads(machines_.size());
    for (const std::size_t stripe : order_) {
      Placement& placement = plan[stripe];
      const auto burden = [&](Number mirror) {
        const std::size_t machine = placement.machines[mirror];
        return std::tuple(!is_open(machine), keeps ? 0 : loads[machine], mirror != placement.leader);
      };
      placement.leader = std::ranges::min(kNumbers, {}, burden);
      loads[leading(placement)] += weights_[stripe];
    }
    for (bool changed = true; changed;) {
      changed = false;
      for (std::size_t machine = 0; machine < machines_.size(); ++machine) changed |= shed(plan, machine);
    }
    return plan;
  }

  // Looks for the shortest chain of hand-overs from that machine to one that leads two stripes fewer.
  bool shed(Plan& plan, std::size_t first) const {
    struct HandOver {
      std::size_t stripe;
      Number to;
    };
    const auto count = [&](std::size_t machine) { return std::ranges::count(plan, machine, leading); };
    std::vector<std::optional<HandOver>> reached_by(machines_.size());
    std::vector<std::size_t> reached{first};
    for (std::size_t next = 0; next < reached.size(); ++next) {
      if (std::size_t machine = reached[next]; count(machine) + 2 <= count(first)) {
        while (machine != first) {
          const auto [stripe, to] = *reached_by[machine];
          machine = leading(plan[stripe]);
          plan[stripe].leader = to;
        }
        return true;
      }
      for (const std::size_t stripe : lightest_first_) {
        if (leading(plan[stripe]) != reached[next]) continue;
        for (const Number follower : others(plan[stripe].leader)) {
          const std::size_t machine = plan[stripe].machines[follower];
          if (!is_open(machine) || machine == first || reached_by[machine]) continue;
          reached_by[machine] = {stripe, follower};
          reached.push_back(machine);
        }
      }
    }
    return false;
  }

  std::span<const MachineUse> machines_;
  std::vector<double> weights_;
  std::vector<std::size_t> order_, lightest_first_;
};

}  // namespace

Plan plan_placement(std::span<const StripeState> stripes, std::span<const MachineUse> machines) {
  return LeadPlanner(stripes, machines).plan(MirrorPlanner(stripes, machines).plan());
}

}  // namespace fablock::detail::server::mirror
