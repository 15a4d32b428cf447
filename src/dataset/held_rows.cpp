#include "dataset/held_rows.hpp"

#include "packed/store.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::seconds kPatience{1};

}  // namespace

HeldRows::HeldRows(Domain dataset)
    : dataset_(std::move(dataset)),
      progress_(std::make_shared<Progress>(Access::open(dataset_)->peer().platform())) {}

std::shared_ptr<HeldRows> HeldRows::take(const Domain& dataset, std::optional<RowNumber> from,
                                         Duration length, Time deadline) {
  Peer& peer = Access::open(dataset)->peer();
  Platform& platform = peer.platform();
  std::shared_ptr<HeldRows> rows = Maker(platform).own(new HeldRows(dataset));
  rows->progress_->cleared = true;
  const auto place = [&](std::span<Guard> guards, Time) {
    const std::shared_ptr<Holding> holding = Access::shared_holding(guards.front());
    const Owner owner(*holding);
    request_heads(owner.ring);
    owner.ring.fabric.fence();
    const PlacedHold placed =
        place_hold(*holding, std::max(from.value_or(0), load_heads(owner.ring).first_row));
    const auto turn = [&platform, holding, placed, progress = rows->progress_,
                       until = Deadline(length).from(platform.now())] {
      const std::uint32_t ticket = progress->changed.ticket();
      if (!progress->released && platform.now() < until) {
        progress->changed.wait(ticket, std::min(until, platform.now() + kPatience));
        return true;
      }
      const ScopedDeadline bounded(holding->fabric(), platform.now() + kPatience);
      if (attempt([&] { clear_hold(holding->fabric(), placed); }).is(Errc::timeout)) return true;
      progress->cleared = true;
      progress->changed.raise();
      return false;
    };
    rows->progress_->cleared = false;
    if (peer.chores.adopt(turn)) return;
    rows->progress_->cleared = true;
    clear_hold(holding->fabric(), placed);
    fail(Errc::system, "cannot start the task that would end the hold");
  };
  read_all_locked(std::array{Column(dataset)}, deadline, place).value();
  return rows;
}

void HeldRows::release() {
  Peer& peer = Access::open(dataset_)->peer();
  if (peer.forked()) return;
  progress_->released = true;
  progress_->changed.raise();
  for (const Time until = peer.platform().now() + kPatience;;) {
    const std::uint32_t ticket = progress_->changed.ticket();
    if (progress_->cleared || peer.platform().expired(until)) return;
    progress_->changed.wait(ticket, until);
  }
}

}  // namespace fablock::detail
