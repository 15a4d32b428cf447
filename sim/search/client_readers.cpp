// A client's shared holds.
#include <fmt/format.h>

#include "sim/search/stage.hpp"

namespace fablock::sim {

void Client::share() {
  const Domain domain = open(pick_plain());
  use_and_unlock(domain, take(domain, Deadline::never(), /*shared=*/true));
}

void Client::share_briefly() {
  const Domain domain = open(pick_plain());
  use_and_unlock(domain, take(domain, Duration(1 + world_.random(12'000)), /*shared=*/true));
}

void Client::try_to_share() {
  const Domain domain = open(pick_plain());
  Result<Guard> guard = domain.try_lock_shared();
  if (succeeded(guard, {Errc::busy})) use_and_unlock(domain, *std::move(guard));
}

void Client::share_for_long() {
  const Domain domain = open(pick_plain());
  use_and_unlock(domain, take(domain, Deadline::never(), /*shared=*/true),
                 Duration(world_.random(400'000) >> world_.random(5)));
}

void Client::keep_shared() {
  const Domain domain = open(Stage::plain_name(0));
  if (std::optional<Guard> guard = take(domain, Deadline::never(), /*shared=*/true))
    kept_.push_back(*std::move(guard));
}

// No row may come or go while it is inside, whether by the lock or by a steward.
void Client::share_column() {
  const ColumnId number = pick_column();
  const Domain domain = open(Stage::column_name(number));
  const Position known_tail = stage_.rows.known_tail(number);
  std::optional<Guard> guard = take(domain, pick_deadline(), /*shared=*/true);
  if (!guard) return;
  const Result<Bounds> first = bounds(*guard);
  process_.sleep_for(Duration(world_.random(200'000) >> world_.random(8)));
  const Result<Rows> rows = read_rows(*guard);
  const Result<Bounds> last = bounds(*guard);
  if (!succeeded(first) || !succeeded(rows) || !succeeded(last)) return;
  stage_.rows.observe(number, *rows, known_tail);
  if (first->head != last->head || first->tail != last->tail)
    stage_.checker.fail(fmt::format("column '{}' changed under a shared hold", domain.name()));
}

void Client::share_register() {
  const Register held = open_register(world_.random(stage_.setting.registers));
  if (std::optional<Guard> guard = take(held.domain, pick_deadline(), /*shared=*/true))
    read_register(held, *guard);
}

// Its domain may be removed, or grown, at any moment.
void Client::share_passing() {
  const Result<Domain> domain = session()->table.find(pick_passing());
  if (succeeded(domain, {Errc::not_found}))
    use_and_unlock(*domain, take(*domain, pick_deadline(), /*shared=*/true));
}

}  // namespace fablock::sim
