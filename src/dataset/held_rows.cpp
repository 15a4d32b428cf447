#include "dataset/held_rows.hpp"

#include "column/chore_hold.hpp"
#include "packed/packer.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::seconds kPatience{1};
constexpr std::chrono::milliseconds kLoopsPatience{10};

// False if it should be tried again. Without the lock, the line could go to a new dataset before the write
// landed.
bool try_to_clear(Holding& taken, const DomainEntry& entry, const PlacedHold& placed, Duration patience) {
  Peer& peer = taken.peer();
  const Time deadline = peer.platform().now() + patience;
  const ScopedDeadline bounded(taken.fabric(), deadline);
  const Result<bool> cleared = attempt([&] {
    return hold_for_chore(peer, taken.shared_tenure(), entry, deadline, [&](Holding& holding) {
      clear_hold(holding.fabric(), placed);
      clear_ended_holds(holding);
      Packer().drop_surplus(holding);
    });
  });
  return cleared ? *cleared : !cleared.is(Errc::timeout);
}

// Another call of its life may have cleared it. It must be known to have landed.
bool is_gone(Holding& taken, const PlacedHold& placed) {
  const ScopedDeadline bounded(taken.fabric(), taken.peer().platform().now() + kPatience);
  const Result<Line> line = attempt([&] { return read_line(taken.fabric(), placed.address); });
  return line && *line != placed.line;
}

}  // namespace

bool& ForAnEventLoop::is_active(Platform& platform) {
  struct Flag {
    bool raised = false;
  };
  return platform.locals().get<Flag>().raised;
}

HeldRows::HeldRows(Domain dataset)
    : dataset_(std::move(dataset)),
      progress_(std::make_shared<Progress>(Access::open(dataset_)->peer().platform())) {}

std::shared_ptr<HeldRows> HeldRows::take(const Domain& dataset, std::optional<RowNumber> from,
                                         Duration length, Time deadline) {
  Peer& peer = Access::open(dataset)->peer();
  Platform& platform = peer.platform();
  std::shared_ptr<HeldRows> rows = Maker(platform).own(new HeldRows(dataset));
  rows->progress_->cleared = true;
  const bool for_a_loop = ForAnEventLoop::is_active(platform);
  rows->for_a_loop_ = for_a_loop;
  const auto place = [&](std::span<Guard> guards, Time) {
    const std::shared_ptr<Holding> holding = Access::shared_holding(guards.front());
    const Owner owner(*holding);
    request_heads(owner.ring);
    owner.ring.fabric.fence();
    const Time until = Deadline(length).from(platform.now());
    const PlacedHold placed =
        place_hold(*holding, std::max(from.value_or(0), load_heads(owner.ring).first_row), until);
    rows->placed_ = placed;
    const auto turn = [&platform, holding, entry = holding->entry(), placed, progress = rows->progress_,
                       until, for_a_loop] {
      const std::uint32_t ticket = progress->changed.ticket();
      if (!progress->released && platform.now() < until) {
        progress->changed.wait(ticket, std::min(until, platform.now() + kPatience));
        return true;
      }
      // A close need not wait, since the hold ends with the life.
      const bool at_once = for_a_loop && !progress->put_off;
      const bool looks_first = progress->put_off && progress->landed && !holding->peer().chores.is_closing();
      const bool done = (looks_first && is_gone(*holding, placed)) ||
                        try_to_clear(*holding, entry, placed, at_once ? Duration{} : kPatience) ||
                        holding->peer().chores.is_closing();
      progress->cleared = done;
      progress->put_off = for_a_loop;
      progress->changed.raise();
      return !done;
    };
    rows->progress_->cleared = false;
    if (peer.chores.adopt(turn)) return;
    rows->progress_->cleared = true;
    clear_hold(holding->fabric(), placed);
    fail(Errc::system, "cannot start the task that would end the hold");
  };
  const Result<> placed = read_all_locked(std::array{Column(dataset)}, deadline, place);
  // An unlock that outlasts the deadline leaves nothing in doubt, since the hold ends with `rows`.
  if (placed.is(Errc::unavailable) && platform.now() >= deadline) fail(Errc::timeout, placed.error().what());
  placed.value();
  rows->progress_->landed = true;
  return rows;
}

void HeldRows::release() {
  Peer& peer = Access::open(dataset_)->peer();
  if (peer.forked()) return;
  note_release(peer, placed_);
  progress_->released = true;
  progress_->changed.raise();
  if (!handed_over_) return;
  for (const Time until = peer.platform().now() + (for_a_loop_ ? kLoopsPatience : kPatience);;) {
    const std::uint32_t ticket = progress_->changed.ticket();
    if (progress_->cleared || progress_->put_off || peer.platform().expired(until)) return;
    progress_->changed.wait(ticket, until);
  }
}

}  // namespace fablock::detail
