#include "table/timekeeping.hpp"

#include "platform/interruption.hpp"
#include "table/peer.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kWaitAtClose{250};
constexpr Duration kBetweenLives = std::chrono::milliseconds(250);

}  // namespace

void Timekeeping::start() {
  ++starting_;
  if (closed_at_.load() == kNever && !has_thread_.exchange(true) &&
      !attempt([&] { thread_ = platform_.start_thread("fablock-retain", [this] { run(); }); }))
    has_thread_ = false;
  --starting_;
}

void Timekeeping::run() {
  std::shared_ptr<Tenure> tenure;
  std::function<Duration(bool)> step;
  for (bool last = false; !last;) {
    const std::uint32_t ticket = changed_.ticket();
    const Time began = platform_.now();
    last = closed_at_.load() != kNever;
    std::shared_ptr<Tenure> present = peer_.present_tenure();
    if (present && present->member->over) present.reset();
    Duration pause = kBetweenLives;
    try {
      const Interruption ending([&] { return platform_.now() - kWaitAtClose >= closed_at_.load(); });
      if (present != tenure) step = present ? make_timekeeper(peer_, present) : nullptr;
      tenure = present;
      if (step) pause = step(last);
    } catch (const std::bad_alloc&) {
      tenure = nullptr;  // So it starts afresh.
    }
    if (!last) changed_.wait(ticket, began + pause);
  }
}

void Timekeeping::close() {
  closed_at_ = platform_.now();
  while (starting_ != 0) platform_.yield();
  if (!has_thread_) return;
  changed_.raise();
  thread_.reset();
}

}  // namespace fablock::detail
