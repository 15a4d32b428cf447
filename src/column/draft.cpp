// Appending under guards that the caller holds. promise.hpp explains the commit to several columns.
#include <algorithm>

#include "column/commit.hpp"
#include "column/joint_rows.hpp"
#include "column/promise.hpp"
#include "column/tied_call.hpp"
#include "fabric/order.hpp"
#include "table/guards_change.hpp"

namespace fablock {

using namespace detail;

namespace {

// The first guard's holding, once all are known to be held by one life.
Holding& common_holding(std::span<Guard> guards) {
  if (guards.empty() || guards.size() > kMaxColumnsPerRow) {
    fail(Errc::invalid_argument, "a row goes to 1 to ", kMaxColumnsPerRow, " columns, not ", guards.size());
  }
  for (const Guard& guard : guards.subspan(1)) require_same_life(guards.front(), guard);
  return holding_of(guards.front());
}

// Runs `body` as a public call, and gives the error if there is one.
template <class Body>
std::optional<Error> call_with(std::span<Guard> guards, GuardsChange& change, Body&& body) {
  const Result<> result = attempt_call([&] {
    Holding& holding = common_holding(guards);
    change = GuardsChange(guards);
    const Result<> done = holding.call([&] {
      require_true_tails(holding);
      body();
    });
    done.value();
  });
  return result ? std::nullopt : std::optional(result.error());
}

// The decider is held longest, so it is the column that has had the fewest grants.
Guard& decider_of(std::span<Guard> guards) { return *std::ranges::min_element(guards, {}, &Guard::epoch); }

void begin_rows(Owner& owner, Position end) {
  owner.ring.fabric.catch_up(owner.ring.entry.extent.address);
  owner.begin_draft(end);
}

void write_alone(Guard& guard, Bytes row) {
  Owner owner(holding_of(guard));
  owner.prepare_for_rows();
  require_row_size(row.size());
  const Position end = RowPlan(owner.ring.framing(), owner.tail()).add(row.size()).end;
  owner.require_room(owner.tail(), end - owner.tail());
  begin_rows(owner, end);
  owner.ring.publish(owner.tail(), owner.store(owner.tail(), {}, row));
}

// `row_for(row, column)` gives each part of so many rows.
template <class RowFor>
void write_together(std::span<Guard> guards, std::size_t rows, RowFor&& row_for) {
  const std::size_t lead = &decider_of(guards) - guards.data();
  const std::size_t list_bytes = (guards.size() - 1) * sizeof(Promise);
  const auto partner_of = [&](std::size_t i) { return (i + 1) % guards.size(); };
  const auto plan_for = [&](std::size_t i) {
    const Owner owner(holding_of(guards[i]));
    return RowPlan(owner.ring.framing(), owner.tail(),
                   {.decider = i == lead ? 0 : holding_of(guards[lead]).entry().index,
                    .partner = holding_of(guards[partner_of(i)]).entry().index});
  };
  std::array<RoomWanted, kMaxColumnsPerRow> wanted;
  std::array<Position, kMaxColumnsPerRow> ends;
  for (std::size_t i = 0; i < guards.size(); ++i) {
    Owner owner(holding_of(guards[i]));
    owner.prepare_for_rows();
    RowPlan plan = plan_for(i);
    for (std::size_t row = 0; row < rows; ++row) {
      require_row_size(row_for(row, i).size());
      ends[i] = plan.add(row_for(row, i).size()).end;
    }
    const std::uint64_t units =
        ends[i] - owner.tail() + (i == lead ? owner.ring.framing().long_units(list_bytes) : 0);
    owner.require_room_to_be_had(units);
    wanted[i] = {&holding_of(guards[i]), owner.tail() + units};
  }
  make_room(std::span(wanted).first(guards.size()));
  for (std::size_t i = 0; i < guards.size(); ++i) {
    if (i != lead) Owner(holding_of(guards[i])).request_for_promise();
  }
  holding_of(guards[lead]).fabric().fence();
  const auto store_linked = [&](Owner& owner, std::size_t i) {
    begin_rows(owner, ends[i]);
    RowPlan own = plan_for(i), partners = plan_for(partner_of(i));
    for (std::size_t row = 0; row < rows; ++row) {
      const RowPlan::Place place = own.add(row_for(row, i).size());
      owner.store(place.at, place.header, row_for(row, i),
                  partners.add(row_for(row, partner_of(i)).size()).end);
    }
    return ends[i];
  };

  Owner decider(holding_of(guards[lead]));
  std::array<Promise, kMaxColumnsPerRow> promises;
  std::size_t count = 0;
  // Only the decision must come after these writes, so one stripe's do not wait for another's.
  Fabric& fabric = decider.ring.fabric;
  const Stripes before = fabric.followed();
  Stripes written = 0;
  for (std::size_t i = 0; i < guards.size(); ++i) {
    if (i == lead) continue;
    Owner owner(holding_of(guards[i]));
    owner.expect_promise();
    const Position end = store_linked(owner, i);
    owner.ring.flush(owner.tail(), end);
    owner.post_phase(Phase::writing);
    written |= fabric.followed();
    fabric.follow(before);
    promises[count++] = {owner.ring.entry.index, Promise::kTail, owner.ring.entry.generation, end};
  }
  const Position end = store_linked(decider, lead);
  const Bytes list = std::as_bytes(std::span(promises).first(count));
  decider.ring.publish(decider.tail(), decider.store(end, {.promises = true}, list));
  // A fence orders only this thread's accesses across stripes, and another thread may commit.
  if (std::ranges::count(guards, stripe_of(guards[lead]), stripe_of) == std::ssize(guards)) return;
  fabric.follow(written | fabric.followed());
  fabric.complete();
}

// Changes whenever one of the columns is written. 0 if one has no draft of its present grant.
std::uint64_t serial_of(std::span<Guard> guards) {
  std::uint64_t serial = 0;
  for (const Guard& guard : guards) {
    const ColumnMemory& memory = Owner(holding_of(guard)).memory;
    if (memory.drafted_in != guard.epoch()) return 0;
    serial += memory.drafts;
  }
  return serial;
}

Cargo draft_cargo(Holding& holding, Phase phase = Phase::none) {
  const Owner owner(holding);
  return with_phase(owner.cargo_with(owner.memory.draft_end), phase);
}

// Puts the end of the guard's draft in its record.
Result<> commit_draft(Guard& guard, bool unlock, Phase phase = Phase::none) {
  Holding& holding = holding_of(guard);
  const Cargo cargo = draft_cargo(holding, phase);
  if (unlock) return Access::release(guard, cargo);
  return holding.call([&] { holding.hold().commit(cargo); });
}

// The same after the decision, when the receipt will not mention a failure. It does not wait: the decider's
// next write is fenced after this one, so it lands only if this one has.
bool post_decision(Guard& guard, bool unlock) {
  Holding& holding = holding_of(guard);
  const Cargo cargo = draft_cargo(holding);
  if (unlock) return Access::post_release(guard, cargo);
  return bool(attempt([&] { holding.hold().post_commit(cargo); }));
}

bool follow_in_every_column(std::span<Guard> guards, Guard& decider, bool unlock) {
  std::array<Guard*, kMaxColumnsPerRow> all;
  std::ranges::transform(guards, all.begin(), [](Guard& guard) { return &guard; });
  const auto order = std::span(all).first(guards.size());
  std::ranges::sort(order, {},
                    [&](Guard* guard) { return std::pair(stripes_after(decider, *guard), guard); });
  // Only the decider's next write must come after these, so one stripe's do not wait for another's.
  const std::shared_ptr<Holding> holding = Access::shared_holding(decider);
  Fabric& fabric = holding->fabric();
  Stripes written = 0;
  bool kept = true;
  for (Guard* guard : order) {
    if (guard == &decider) continue;
    if (!post_decision(*guard, unlock)) kept = false;
    written |= fabric.followed();
    fabric.follow(0);
  }
  fabric.follow(written);  // [follow-before-end]
  return kept;
}

// Fails only if the decider's commit does. After that, the row is in every column whatever else goes wrong.
Result<> commit_together(std::span<Guard> guards, Guard& decider, bool unlock) {
  if (Result<> decided = commit_draft(decider, false, Phase::promising); !decided) return decided;
  const std::shared_ptr<Holding> holding = Access::shared_holding(decider);
  if (follow_in_every_column(guards, decider, unlock) && post_decision(decider, unlock))
    std::ignore = holding->peer().call([&] { holding->fabric().complete(); });
  return {};
}

Result<> commit_drafts(std::span<Guard> guards, Guard& decider, bool unlock) {
  return guards.size() == 1 ? commit_draft(decider, unlock) : commit_together(guards, decider, unlock);
}

bool may_pass_limit(const Guard& guard) {
  Owner owner(holding_of(guard));
  return owner.may_pass_limit(owner.memory.draft_end);
}

// The guards stay held.
Result<> commit_and_drop_surplus(std::span<Guard> guards, Guard& decider) {
  std::array<Position, kMaxColumnsPerRow> starts;
  std::ranges::transform(guards, starts.begin(),
                         [](const Guard& guard) { return Owner(holding_of(guard)).tail(); });
  Result<> done = commit_drafts(guards, decider, /*unlock=*/false);
  for (std::size_t i = 0; done && i < guards.size(); ++i)
    Owner(holding_of(guards[i])).drop_surplus(starts[i]);
  return done;
}

// Stores so many rows in each column, and gives the drafts' serial. Only several columns can have more than
// one.
std::uint64_t write_drafts(std::span<Guard> guards, std::span<const Bytes> rows, bool same_row,
                           std::size_t count, Receipt& receipt) {
  GuardsChange change;
  std::uint64_t serial = 0;
  receipt.error = call_with(guards, change, [&] {
    if (!same_row && rows.size() != count * guards.size()) {
      fail(Errc::invalid_argument, "there are ", rows.size(), " rows for ", guards.size(), " columns");
    }
    for (const Guard& guard : guards) require_no_dataset(holding_of(guard).entry());
    for (const Guard& guard : guards) receipt.dirty |= holding_of(guard).hold().grant().dirty;
    if (guards.size() == 1) {
      write_alone(guards.front(), rows.front());
    } else {
      unordered_if_it_fails(holding_of(guards.front()).fabric(), [&] {
        const auto row_for = [&](std::size_t row, std::size_t i) {
          return rows[same_row ? 0 : row * guards.size() + i];
        };
        const Result<> written = attempt([&] { write_together(guards, count, row_for); });
        if (written.is(Errc::no_space)) {
          for (const Guard& guard : guards) Owner(holding_of(guard)).give_up_draft();
        }
        written.value();
      });
    }
    receipt.position = Owner(holding_of(guards.front())).tail();
    receipt.epoch = guards.front().epoch();
    serial = serial_of(guards);
  });
  return serial;
}

void decide(std::span<Guard> guards, std::uint64_t serial, bool unlock, Receipt& receipt) {
  GuardsChange change;
  receipt.error = call_with(guards, change, [&] {
    if (serial_of(guards) != serial) {
      fail(Errc::invalid_argument, "the draft's column has been written or unlocked since it was made");
    }
    for (const Guard& guard : guards) Owner(holding_of(guard)).require_no_plain_data();
    if (!unlock || guards.size() == 1) return;
    for (const Guard& guard : guards) holding_of(guard).hold().request_bell();
  });
  if (receipt.error) return;

  Guard& decider = decider_of(guards);
  receipt.token = Owner(holding_of(decider)).token();
  const std::shared_ptr<Holding> holding = Access::shared_holding(decider);
  const bool is_open = Access::open_guard(decider) != nullptr;
  // The unlock would wait for the change itself, so then the commit goes first.
  const bool by_release = unlock && !change.holds_up_unlocks();
  const Result<> done = std::ranges::any_of(guards, may_pass_limit)
                            ? commit_and_drop_surplus(guards, decider)
                            : commit_drafts(guards, decider, by_release);
  change.end();
  receipt.outcome = done ? Outcome::committed : Outcome::unknown;
  if (done) return;
  receipt.error = done.error();
  if (!done.is(Errc::revoked)) {
    abandon_all(guards, decider, unlock);
    const Fence fence = is_open ? Fence::of_process(holding->peer()) : Fence();
    return fence.note_in_doubt(receipt.token.domain, receipt.token.epoch, Grantee::guard);
  }
  for (Guard& guard : guards) {
    if (guard.held()) Access::keep_as_a_fence(guard);
  }
}

void end_drafts(std::span<Guard> guards, std::uint64_t serial, bool unlock, Receipt& receipt) {
  if (!receipt && !receipt.error) decide(guards, serial, unlock, receipt);
  for (Guard& guard : guards) {
    if (unlock && guard.held()) Access::release_unheard(guard);
  }
}

}  // namespace

Draft::Draft(Guard& guard, Bytes row) : Draft(std::span(&guard, 1), std::span<const Bytes>(&row, 1), true) {}

Draft::Draft(std::span<Guard> guards, Bytes row) : Draft(guards, std::span<const Bytes>(&row, 1), true) {}

Draft::Draft(std::span<Guard> guards, std::span<const Bytes> rows) : Draft(guards, rows, false) {}

Draft::Draft(std::span<Guard> guards, std::span<const Bytes> rows, bool same_row)
    : guards_(guards), serial_(write_drafts(guards, rows, same_row, 1, receipt_)) {}

Receipt Draft::commit() { return finish(false); }

Receipt Draft::commit_and_unlock() { return finish(true); }

Receipt Draft::finish(bool unlock) {
  end_drafts(guards_, serial_, unlock, receipt_);
  return receipt_;
}

JointRows::JointRows(std::span<Guard> guards, std::span<const Bytes> parts)
    : guards_(guards), serial_(write_drafts(guards, parts, false, parts.size() / guards.size(), receipt_)) {}

Receipt JointRows::commit_and_unlock() {
  end_drafts(guards_, serial_, /*unlock=*/true, receipt_);
  return receipt_;
}

}  // namespace fablock
