#include "tests/mirror/search/mover.hpp"

namespace fablock::detail::server::search {

using namespace std::chrono_literals;

// A machine that has had that mirror before may get it again.
Host& Mover::begin_move() {
  ++tally_["listeners"];
  const auto number = static_cast<Number>(world_.below(kMirrors));
  for (const auto& spare : stripe_.spares()) {
    if (!spare->erased || spare->number != number) continue;
    ++tally_["listeners on a used machine"];
    stripe_.start(*spare);
    return *spare;
  }
  return stripe_.add_listener(number);
}

void Mover::act(Duration length, bool may_promote) {
  stripe_.follow_moves();
  std::vector<Host*> spares;
  for (const auto& spare : stripe_.spares()) {
    if (!spare->erased) spares.push_back(spare.get());
  }
  if (spares.size() < 4 && world_.percent(spares.empty() ? 60 : 25)) spares.push_back(&begin_move());
  give_stale_order();
  // Several tools promote their listeners at the same moment.
  const bool promotes = may_promote && world_.percent(30);
  for (Host* const spare : spares) {
    if (!spare->up()) {
      if (world_.percent(40)) stripe_.start(*spare);
    } else if (promotes && spare->listening()) {
      has_promoted_ = true;
      stripe_.promote(*spare);
    } else if (world_.percent(spare->listening() ? 2 : 25)) {
      tally_["dropped"] += stripe_.drop(*spare) ? 1 : 0;
    } else if (world_.percent(15)) {
      disturb(*spare, length);
    }
  }
}

void Mover::disturb(Host& spare, Duration length) {
  const Machine other = stripe_.host(static_cast<Number>(world_.below(kMirrors))).machine;
  ++tally_[spare.listening() ? "faults of a listener" : "faults of a replaced mirror"];
  switch (world_.below(7)) {
    case 0:
      return stripe_.kill(spare);
    case 1:
      return spare.listening() ? stripe_.cut_power(spare) : stripe_.kill(spare);
    case 2:
      return spare.process->pause(world_.up_to(length));
    case 3:
      return spare.process->stall_disk(world_.up_to(length));
    case 4:
      return world_.cut(spare.machine, other, world_.up_to(length));
    case 5:
      return world_.cut(other, spare.machine, world_.up_to(length));
    default:
      return spare.process->reset_connection();
  }
}

// A tool that was paused tells a mirror to give way to one of its own predecessors.
void Mover::give_stale_order() {
  Host& host = stripe_.host(static_cast<Number>(world_.below(kMirrors)));
  if (!host.whole() || host.report().standing == mirror::Standing::stopped) return;
  seen_.push_back(host.report().starts);
  const mirror::Start stale = seen_[world_.below(seen_.size())][host.number];
  if (stale.moves <= host.moves && host.mirror->give_way(stale))
    throw Violation("a mirror has given way to one that did not replace it");
}

void Mover::finish() {
  for (const auto& spare : stripe_.spares()) {
    if (!spare->up() && !spare->erased) stripe_.start(*spare);
    if (!spare->up()) continue;
    spare->process->pause(0s);
    spare->process->stall_disk(0s);
  }
  const auto is_erased = [this](const auto& spare) {
    if (!spare->up() && !spare->erased) stripe_.start(*spare);
    return spare->erased || stripe_.drop(*spare);
  };
  const auto listens = [](const auto& spare) { return spare->listening(); };
  const auto left = std::ranges::find_if(stripe_.spares(), listens);
  Host& heir = left != stripe_.spares().end() ? **left : begin_move();
  bool has_moved = false;
  for (const Time end = world_.now() + 30s;
       !has_moved || !std::ranges::all_of(stripe_.spares(), is_erased);) {
    if (world_.now() > end) throw Violation(has_moved ? "a replaced mirror stays" : "a move does not finish");
    // It may have taken an earlier grant to its machine for its own, and then been turned down.
    if (!has_moved && !heir.listening() && &stripe_.host(heir.number) != &heir && stripe_.drop(heir))
      stripe_.start(heir);
    if (!has_moved) stripe_.promote(heir);
    world_.run_for(20ms);
    stripe_.follow_moves();
    stripe_.start_all();
    has_moved |= &stripe_.host(heir.number) == &heir;
  }
  has_promoted_ = false;
}

}  // namespace fablock::detail::server::search
