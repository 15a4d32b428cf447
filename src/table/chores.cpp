#include "table/chores.hpp"

#include "platform/fail.hpp"
#include "platform/interruption.hpp"
#include "platform/memory.hpp"
#include "table/tenure.hpp"

namespace fablock::detail {
namespace {

// Deaths come in crowds, and their reclaims go first.
constexpr std::chrono::milliseconds kLookAfter{500};

// A program that is closing should not wait for a holder or a server for the sake of what others have left.
// But a search that it drops falls to the next, so it sees out one that moves.
Duration longest_stall(const Costs& costs) {
  return std::max<Duration>(std::chrono::milliseconds(250), 16 * costs.access);
}

}  // namespace

// A guard may outlive its table, so this can meet the close.
bool Chores::start(std::function<bool()> body) {
  ++adopting_;
  auto run = [this, body = std::move(body)]() mutable {
    if (const Result<bool> done = attempt_in_memory(body); !done || !*done) dropped_ = true;
    body = nullptr;  // It may be all that keeps an ended life.
  };
  const bool started = closed_at_.load() == kNever && attempt([&] { tasks_.start(std::move(run)); });
  if (!started) dropped_ = true;
  --adopting_;
  return started;
}

bool Chores::adopt(std::function<bool()> turn) {
  return start([this, turn = std::move(turn)] {
    while (!closed_for(kWaitAtClose)) {
      if (!turn()) return true;
    }
    return false;
  });
}

void Chores::inherit(Peer& peer, const std::shared_ptr<Tenure>& tenure) {
  if (look_due_in_.exchange(tenure->serial) == tenure->serial) return;
  start([this, &peer, life = std::weak_ptr(tenure)] {
    const std::uint32_t ticket = closing_.ticket();
    if (closed_at_.load() == kNever) closing_.wait(ticket, platform_.now() + kLookAfter);
    const std::shared_ptr<Tenure> tenure = life.lock();  // Only now, or the wait would keep an ended one.
    if (!tenure) return true;
    std::uint64_t due_in = tenure->serial;
    if (!look_due_in_.compare_exchange_strong(due_in, 0)) return true;  // A later life has it to do.
    const std::uint64_t look = ++looks_;
    Time moved = platform_.now();
    const Interruption ending([&] {
      const Duration stall = longest_stall(tenure->member->pool.costs());
      return looks_ != look || closed_for(kWaitAtClose) ||
             (closed_for(stall) && platform_.now() - moved > stall);
    });
    const Result<> erased = attempt([&] { erase_leftovers(peer, tenure, [&] { moved = platform_.now(); }); });
    return erased || erased.is(Errc::revoked) || looks_ != look;
  });
}

void Chores::close() {
  closed_at_ = platform_.now();
  closing_.raise();
  while (adopting_ != 0) platform_.yield();
  tasks_.join();
}

}  // namespace fablock::detail
