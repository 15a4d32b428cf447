#include "cli/rebalance/rebalancer.hpp"

#include <fmt/format.h>

#include <numeric>
#include <thread>

#include "cli/output.hpp"

namespace fablock::cli {
namespace {

using namespace std::chrono_literals;
using machine::RemoteMachine;
using mirror::kMirrors;
using mirror::Number;

constexpr auto kBetweenLooks = 100ms, kBetweenNews = 5000ms;
// A leader hands over at most every 2 s, and only to a mirror that keeps up.
constexpr auto kTimeToHandOver = 3s;
constexpr auto kTimeToTidy = 5s;
constexpr int kMostRequestsToLead = 4;
// A call may be refused for a few seconds because of what another tool has done.
constexpr int kMostRefusals = 50;

}  // namespace

void Rebalancer::run(Clock::duration patience) {
  Clock::duration look_took{};
  for (Result<> asked;;) {
    if (asked && !follows_plan()) plan_again();
    if (asked && step()) return;
    if (!asked && !asked.is(Errc::unavailable)) asked.value();
    if (Clock::now() > progress_at_ + patience) {
      detail::fail(Errc::timeout, "nothing has got on for ", human_duration(patience),
                   ", so it gives up. Nothing is lost, and it can be run again",
                   asked ? hindrances() : detail::text(": ", asked.error().what()));
    }
    // Servers that are slow to answer are asked less often.
    std::this_thread::sleep_for(std::clamp<Clock::duration>(look_took, kBetweenLooks, 5 * kBetweenLooks));
    collect_outcomes();
    const Clock::time_point began = Clock::now();
    asked = detail::attempt([&] { view_.refresh(RemoteMachine::Measure::no); });
    look_took = Clock::now() - began;
  }
}

bool Rebalancer::follows_plan() const {
  for (std::uint32_t stripe = 0; stripe < view_.stripes(); ++stripe) {
    const StripePlan& its = plan_.stripes[stripe];
    for (Number number = 0; number < kMirrors; ++number) {
      const std::string now = view_.machine_of(stripe, number);
      if (now != its.to[number] && now != its.from[number]) return false;
    }
    const std::optional<ClusterView::Held> listener = move_under_way(view_, stripe, leaving_);
    if (listener && listener->machine != its.to[listener->entry->holding.mirror]) return false;
  }
  return true;
}

// If too few machines answer just now, the next look tries again.
void Rebalancer::plan_again() {
  const Result<Plan> plan = detail::attempt([&] { return make_plan(view_, leaving_); });
  if (!plan) return;
  plan_ = *plan;
  tasks_.assign(tasks_.size(), {});
  moved_ = 0;
  all_have_moved_ = false;
  print(fmt::format("Something else moves mirrors too. The new plan has {}.\n",
                    counted(plan_.moves(), "move")));
}

bool Rebalancer::step() {
  tells_of_copies_ = Clock::now() > told_at_ + kBetweenNews;
  if (tells_of_copies_) told_at_ = Clock::now();
  has_asked_a_leader_ = false;
  std::multiset<std::string> busy;
  for (std::uint32_t stripe = 0; stripe < view_.stripes(); ++stripe) {
    note_moves(stripe);
    if (const std::optional<ClusterView::Held> listener = move_under_way(view_, stripe, leaving_))
      busy.insert({listener->machine, view_.machine_of(stripe, listener->entry->holding.mirror)});
  }
  for (const Call& call : calls_) busy.insert(call.machine);
  bool are_placed = true, are_led = true;
  for (const std::uint32_t stripe : most_urgent_first()) {
    tasks_[stripe].waits_for.clear();
    if (std::ranges::count(calls_, stripe, &Call::stripe) != 0) {
      are_placed = false;
      continue;
    }
    are_placed &= tend_mirrors(stripe, busy);
    // A lead moves along with its stripe's mirrors, so that the leads do not pile up on the old machines.
    are_led &= (all_have_moved_ || tasks_[stripe].has_begun) && tend_lead(stripe);
  }
  if (!are_placed || std::exchange(all_have_moved_, true)) return are_placed && are_led;
  // Idle servers may have evened out their leads in their own way meanwhile.
  for (Task& task : tasks_) task = {.has_moved = task.has_moved};
  return false;
}

// The machines with the most moves left go first, or they would be left to make those alone at the end.
std::vector<std::uint32_t> Rebalancer::most_urgent_first() const {
  std::vector<std::vector<std::string>> involved(view_.stripes());
  std::multiset<std::string> left;
  for (std::uint32_t stripe = 0; stripe < view_.stripes(); ++stripe) {
    for (const Number number : mirror::kNumbers) {
      const std::string from = view_.machine_of(stripe, number), to = plan_.stripes[stripe].to[number];
      if (from != to) involved[stripe].insert(involved[stripe].end(), {from, to});
    }
    left.insert(involved[stripe].begin(), involved[stripe].end());
  }
  const auto urgency = [&](std::uint32_t stripe) {
    std::pair<bool, std::size_t> most;
    for (const std::string& machine : involved[stripe])
      most = std::max(most, {leaving_.contains(machine), left.count(machine)});
    return std::pair(most, plan_.stripes[stripe].bytes_a_second);
  };
  std::vector<std::uint32_t> order(view_.stripes());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), urgency);
  return order;
}

void Rebalancer::note_moves(std::uint32_t stripe) {
  const StripePlan& its = plan_.stripes[stripe];
  for (Number number = 0; number < kMirrors; ++number) {
    const bool is_there =
        view_.machine_of(stripe, number) == its.to[number] && view_.is_whole(stripe, number);
    if (its.from[number] == its.to[number] || !is_there ||
        std::exchange(tasks_[stripe].has_moved[number], true))
      continue;
    progress_at_ = Clock::now();
    print(fmt::format("[{}/{}] stripe {}: mirror {} has moved from {} to {}\n", ++moved_, plan_.moves(),
                      stripe, number, printable(its.from[number]), printable(its.to[number])));
  }
}

bool Rebalancer::tend_mirrors(std::uint32_t stripe, std::multiset<std::string>& busy) {
  const StripePlan& its = plan_.stripes[stripe];
  bool is_done = drop_extras(stripe);
  for (Number number = 0; number < kMirrors; ++number) {
    const std::string machine = view_.machine_of(stripe, number);
    const machine::Listing* const listing = view_.listing(machine);
    is_done &= machine == its.to[number];
    // The plan passes over a machine that was silent from the start.
    if (view_.is_whole(stripe, number) || (listing == nullptr && its.from == its.to)) continue;
    is_done = false;
    tasks_[stripe].waits_for = view_.trouble(stripe, number);
    if (const ClusterView::Entry* const entry = view_.find(stripe, number)) {
      note_copy(stripe, {machine, entry});
    } else if (listing != nullptr && listing->find(stripe) == nullptr && machine == its.to[number]) {
      // The machine has lost its file, or its listener was dropped just as the stripe chose it.
      start_listener(stripe, number, machine);
    }
  }
  if (const std::optional<ClusterView::Held> listener = move_under_way(view_, stripe, leaving_)) {
    tasks_[stripe].has_begun = true;
    if (tasks_[stripe].waits_for.empty()) tasks_[stripe].waits_for = listener->entry->status.note;
    note_copy(stripe, *listener);
    if (listener->entry->status.numbers.report.last.index != 0)
      call(stripe, listener->machine, [stripe](const RemoteMachine& it) { it.promote(stripe); });
  } else {
    begin_move(stripe, busy);
  }
  return is_done;
}

// A machine erases a replaced mirror by itself, which may take long, so it is told to only if it has not
// begun. It is true if nothing is left to drop.
bool Rebalancer::drop_extras(std::uint32_t stripe) {
  const std::optional<ClusterView::Held> wanted = move_under_way(view_, stripe, leaving_);
  const std::vector<ClusterView::Held> extras = view_.extras(stripe);
  Task& task = tasks_[stripe];
  bool has_replaced = false;
  for (const auto& [machine, entry] : extras) {
    const Number number = entry->holding.mirror;
    const bool is_replaced = !listens(*entry) && view_.is_whole(stripe, number);
    has_replaced |= is_replaced;
    const bool is_unwanted = listens(*entry) && (!wanted || machine != wanted->machine);
    if (!is_unwanted && !(is_replaced && Clock::now() > task.tidy_at + kTimeToTidy)) continue;
    call(stripe, machine,
         [stripe, heir = view_.start_of(stripe, number)](const RemoteMachine& it) { it.drop(stripe, heir); });
  }
  if (!has_replaced) task.tidy_at = Clock::now();
  return extras.empty();
}

void Rebalancer::begin_move(std::uint32_t stripe, std::multiset<std::string>& busy) {
  const StripePlan& its = plan_.stripes[stripe];
  for (Number number = 0; number < kMirrors; ++number) {
    const std::string from = view_.machine_of(stripe, number);
    const std::string& to = its.to[number];
    const auto is_whole = [&](Number other) { return view_.is_whole(stripe, other); };
    if (from == to || !std::ranges::all_of(mirror::others(number), is_whole)) continue;
    const machine::Listing* const target = view_.listing(to);
    if (target == nullptr) tasks_[stripe].waits_for = to + " does not answer";
    // A dead machine sends nothing, so all of its mirrors are filled at once.
    const bool source_is_busy = busy.contains(from) && view_.listing(from) != nullptr;
    if (target == nullptr || target->find(stripe) != nullptr || source_is_busy || busy.contains(to)) continue;
    busy.insert({from, to});
    return start_listener(stripe, number, to);
  }
}

void Rebalancer::start_listener(std::uint32_t stripe, Number number, const std::string& machine) {
  const ClusterView::Entry* const other = view_.find(stripe, mirror::others(number)[0]);
  const machine::Holding holding{stripe, number, true,
                                 other != nullptr ? other->holding.preferred : mirror::kNobody};
  call(stripe, machine, [holding, addresses = view_.atlas().addresses(stripe)](const RemoteMachine& it) {
    it.start(holding, addresses);
  });
}

void Rebalancer::note_copy(std::uint32_t stripe, const ClusterView::Held& held) {
  const mirror::Status::Numbers& numbers = held.entry->status.numbers;
  const bool has_copy = numbers.report.last.index != 0;
  if (has_copy && tells_of_copies_)
    print(fmt::format("stripe {}: {}\n", stripe, printable(tasks_[stripe].waits_for)));
  if (has_copy) return;
  if (numbers.copied_bytes > std::exchange(tasks_[stripe].copied_bytes, numbers.copied_bytes))
    progress_at_ = Clock::now();
  if (!tells_of_copies_) return;
  print(fmt::format("stripe {}: {} has copied {} of about {}\n", stripe, printable(held.machine),
                    human_bytes(numbers.copied_bytes), human_bytes(plan_.stripes[stripe].stored_bytes)));
}

// One stripe is asked at each look, so that the clients do not have to follow many at once.
bool Rebalancer::tend_lead(std::uint32_t stripe) {
  const StripePlan& its = plan_.stripes[stripe];
  Task& task = tasks_[stripe];
  if (view_.machine_of(stripe, its.leader) != its.to[its.leader] || !view_.is_whole(stripe, its.leader))
    return false;
  std::vector<std::string> machines;
  std::set<unsigned> ranks;  // Of the planned leader, as each mirror has been told.
  for (const Number number : mirror::kNumbers) {
    const ClusterView::Entry* const entry = view_.find(stripe, number);
    if (entry == nullptr) continue;
    machines.push_back(view_.machine_of(stripe, number));
    ranks.insert(mirror::rank_of(its.leader, entry->holding.preferred, stripe));
  }
  task.is_led |= view_.leader(stripe) == its.leader;
  task.was_preferred |= ranks == std::set{0U};
  // If they have since agreed on another, another tool has chosen that, and the two must not take turns.
  if (ranks.size() == 1 && task.was_preferred && (task.is_led || !ranks.contains(0))) return true;
  if (Clock::now() < task.ask_again) return false;
  if (task.asked_to_lead == kMostRequestsToLead) {
    if (all_have_moved_ && !std::exchange(task.is_led, true))
      print(fmt::format("stripe {}: {} has not taken the lead, since it does not keep up\n", stripe,
                        printable(its.to[its.leader])));
    return true;
  }
  if (std::exchange(has_asked_a_leader_, true)) return false;
  ++task.asked_to_lead;
  progress_at_ = Clock::now();
  task.ask_again = progress_at_ + kTimeToHandOver;
  for (const std::string& machine : machines)
    call(stripe, machine,
         [stripe, leader = its.leader](const RemoteMachine& it) { it.prefer(stripe, leader); });
  return false;
}

// To erase a large stripe takes long, and must not hold up the others.
void Rebalancer::call(std::uint32_t stripe, const std::string& machine, Request request) {
  calls_.push_back(
      {stripe, machine,
       std::async(std::launch::async, [remote = view_.call(machine), request = std::move(request)] {
         return detail::attempt([&] { request(remote); });
       })});
}

void Rebalancer::collect_outcomes() {
  std::erase_if(calls_, [this](Call& call) {
    if (call.outcome.wait_for(0s) != std::future_status::ready) return false;
    const Result<> outcome = call.outcome.get();
    Task& task = tasks_[call.stripe];
    task.failure = outcome ? "" : outcome.error().what();
    task.refusals = outcome.is(Errc::refused) ? task.refusals + 1 : 0;
    if (task.refusals == kMostRefusals) outcome.value();
    return true;
  });
}

std::string Rebalancer::hindrances() const {
  std::string all;
  for (std::size_t stripe = 0; stripe < tasks_.size(); ++stripe) {
    const std::string& why =
        tasks_[stripe].failure.empty() ? tasks_[stripe].waits_for : tasks_[stripe].failure;
    if (!why.empty()) all += detail::text("; stripe ", stripe, ": ", why);
  }
  return all;
}

}  // namespace fablock::cli
