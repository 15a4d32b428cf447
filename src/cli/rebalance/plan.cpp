#include "cli/rebalance/plan.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "cli/output.hpp"
#include "server/mirror/placement.hpp"

namespace fablock::cli {
namespace {

using mirror::kMirrors;
using mirror::MachineUse;
using mirror::Number;

std::vector<MachineUse> uses_of(const ClusterView& view, const std::set<std::string>& leaving) {
  std::vector<MachineUse> uses;
  std::vector<std::string> remaining, silent;
  for (const auto& [name, listing] : view.machines()) {
    uses.push_back(leaving.contains(name) ? MachineUse::leaving
                   : listing              ? MachineUse::open
                                          : MachineUse::silent);
    if (uses.back() != MachineUse::leaving) remaining.push_back(name);
    if (uses.back() == MachineUse::silent) silent.push_back(name);
  }
  if (remaining.size() - silent.size() >= kMirrors) return uses;
  if (remaining.size() >= kMirrors) {
    detail::fail(
        Errc::unavailable,
        fmt::format("a stripe needs three machines, and only {} of those that would remain answer. Try "
                    "again once these are back: {}",
                    remaining.size() - silent.size(), fmt::join(silent, ", ")));
  }
  detail::fail(Errc::invalid_argument,
               fmt::format("a stripe needs three machines, and {} would remain [{}]. Add one first, with "
                           "`fablock serve FILE --join URL --listen HOST:PORT`",
                           remaining.size(), fmt::join(remaining, ", ")));
}

// What a machine gives up is not counted, since that may come last.
void require_room(const Plan& plan, const ClusterView& view) {
  std::map<std::string, std::uint64_t> needed;
  for (std::uint32_t stripe = 0; stripe < plan.stripes.size(); ++stripe) {
    const StripePlan& its = plan.stripes[stripe];
    for (const std::string& machine : its.to) {
      const machine::Listing* const listing = view.listing(machine);
      if (listing != nullptr && listing->find(stripe) == nullptr) needed[machine] += its.stored_bytes;
    }
  }
  for (const auto& [machine, bytes] : needed) {
    if (const std::uint64_t free = view.listing(machine)->free_bytes; free < bytes) {
      detail::fail(Errc::no_space, "the mirrors for ", machine, " take ", human_bytes(bytes),
                   ", and its disk has ", human_bytes(free), " free");
    }
  }
}

struct Share {
  std::size_t mirrors = 0, leads = 0;
  std::uint64_t stored_bytes = 0, bytes_a_second = 0;

  void add(const StripePlan& stripe, bool is_leader) {
    ++mirrors;
    leads += is_leader ? 1 : 0;
    stored_bytes += stripe.stored_bytes;
    bytes_a_second += stripe.bytes_a_second;
  }
};

std::string change(const std::string& before, const std::string& after) {
  return before == after ? before : before + " -> " + after;
}

}  // namespace

std::optional<ClusterView::Held> move_under_way(const ClusterView& view, std::uint32_t stripe,
                                                const std::set<std::string>& leaving) {
  for (const ClusterView::Held& extra : view.extras(stripe)) {
    const auto is_there = [&](Number number) { return view.machine_of(stripe, number) == extra.machine; };
    const auto is_away = [&](Number number) {
      const std::string machine = view.machine_of(stripe, number);
      return leaving.contains(machine) && view.listing(machine) == nullptr;
    };
    // A move cannot end while another mirror is dead.
    const std::array others = mirror::others(extra.entry->holding.mirror);
    if (listens(*extra.entry) && !leaving.contains(extra.machine) && std::ranges::none_of(others, is_there) &&
        std::ranges::none_of(others, is_away))
      return extra;
  }
  return std::nullopt;
}

Plan make_plan(const ClusterView& view, const std::set<std::string>& leaving) {
  Plan plan;
  for (const auto& [name, listing] : view.machines()) plan.machines.push_back(name);
  const auto index_of = [&](const std::string& machine) -> std::size_t {
    return std::ranges::find(plan.machines, machine) - plan.machines.begin();
  };
  std::vector<mirror::StripeState> states;
  for (std::uint32_t stripe = 0; stripe < view.stripes(); ++stripe) {
    StripePlan& its = plan.stripes.emplace_back();
    its.led_by = view.leader(stripe) != mirror::kNobody ? view.leader(stripe) : stripe % kMirrors;
    its.stored_bytes = view.most(stripe, &ClusterView::Entry::stored_bytes);
    its.bytes_a_second = view.most(stripe, &ClusterView::Entry::bytes_a_second);
    mirror::StripeState& state = states.emplace_back(
        mirror::StripeState{{.leader = its.led_by}, its.stored_bytes, its.bytes_a_second});
    for (Number number = 0; number < kMirrors; ++number)
      state.placement.machines[number] = index_of(its.from[number] = view.machine_of(stripe, number));
    if (const std::optional<ClusterView::Held> listener = move_under_way(view, stripe, leaving)) {
      state.arriving = listener->entry->holding.mirror;
      state.placement.machines[state.arriving] = index_of(listener->machine);
    }
  }
  const std::vector<mirror::Placement> placements = mirror::plan_placement(states, uses_of(view, leaving));
  for (std::size_t stripe = 0; stripe < placements.size(); ++stripe) {
    plan.stripes[stripe].leader = placements[stripe].leader;
    for (Number number = 0; number < kMirrors; ++number)
      plan.stripes[stripe].to[number] = plan.machines[placements[stripe].machines[number]];
  }
  require_room(plan, view);
  return plan;
}

std::size_t Plan::moves() const {
  std::size_t moves = 0;
  for (const StripePlan& stripe : stripes) {
    for (Number number = 0; number < kMirrors; ++number)
      moves += stripe.from[number] != stripe.to[number] ? 1 : 0;
  }
  return moves;
}

std::string Plan::describe() const {
  std::vector<Cells> moving{{"STRIPE", "MIRROR", "FROM", "TO", "STORED"}};
  std::map<std::string, Share> before, after;
  std::size_t new_leaders = 0;
  for (std::size_t stripe = 0; stripe < stripes.size(); ++stripe) {
    const StripePlan& its = stripes[stripe];
    new_leaders += its.from[its.led_by] != its.to[its.leader] ? 1 : 0;
    for (Number number = 0; number < kMirrors; ++number) {
      before[its.from[number]].add(its, number == its.led_by);
      after[its.to[number]].add(its, number == its.leader);
      if (its.from[number] == its.to[number]) continue;
      moving.push_back({std::to_string(stripe), std::to_string(number), printable(its.from[number]),
                        printable(its.to[number]), human_bytes(its.stored_bytes)});
    }
  }
  std::vector<Cells> shares{{"MACHINE", "MIRRORS", "LEADS", "STORED", "LOGGED A SECOND"}};
  for (const std::string& machine : machines) {
    const Share &now = before[machine], &then = after[machine];
    shares.push_back({printable(machine), change(std::to_string(now.mirrors), std::to_string(then.mirrors)),
                      change(std::to_string(now.leads), std::to_string(then.leads)),
                      change(human_bytes(now.stored_bytes), human_bytes(then.stored_bytes)),
                      change(human_bytes(now.bytes_a_second), human_bytes(then.bytes_a_second))});
  }
  return fmt::format("{}{}\n\nThe plan has {} and {}.\n",
                     moves() == 0 ? "" : fmt::format("{}\n\n", fmt::join(align(moving), "\n")),
                     fmt::join(align(shares), "\n"), counted(moves(), "move"),
                     counted(new_leaders, "new leader"));
}

}  // namespace fablock::cli
