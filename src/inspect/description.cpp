#include "inspect/description.hpp"

#include "column/offsets.hpp"
#include "lock/census.hpp"
#include "packed/holds.hpp"
#include "packed/store.hpp"
#include "retention/retention.hpp"

namespace fablock::inspect {
namespace {

// Beside a writer a line may look damaged for a moment, and there is no lock to decide.
constexpr int kLooksAtDamage = 3;

// The rows are searched first. Those that were dropped meanwhile have left their offsets in the records (U3).
std::vector<SourceInfo> read_sources(const Ring& ring) {
  const Bounds bounds = bounds_unlocked(ring);
  if (!ring.read_head_line().has_annex) return {};
  require_labelled_annex(ring);
  const SourceTable table(ring, annex_of(ring).sources);
  const LastStamps stamps = find_last_stamps(ring, bounds, bounds.tail, table.read_records());
  const SourceRecords records = table.read_records();
  std::vector<std::string> names = table.verified_names(records);
  std::vector<SourceInfo> sources;
  for (SourceSlot slot = 0; slot < records.size(); ++slot) {
    if (const SourceRecord record = stamps.advance(slot, records[slot].value()); record.in_use())
      sources.push_back({std::move(names[slot]), record.offset});
  }
  std::ranges::sort(sources, {}, &SourceInfo::name);
  return sources;
}

std::vector<SnapshotHold> read_snapshot_holds(const Region& region, const Ring& ring) {
  const std::optional<RetentionLines> lines = retention_lines(ring);
  const std::vector<RowHold> stored = lines ? unreleased_holds(ring, *lines) : std::vector<RowHold>();
  if (stored.empty()) return {};
  const std::vector<SeatView> seats = view_seats(region);
  std::vector<SnapshotHold> holds;
  for (const auto& [from, holder] : stored) {
    if (region.pool->revoked_through(holder.seat) < holder.life)
      holds.push_back({from, seats.at(holder.seat).who(holder.life)});
  }
  std::ranges::sort(holds, {}, &SnapshotHold::from);
  return holds;
}

std::vector<Who> read_readers(const Region& region, DomainIndex index) {
  if (!read_record(*region.fabric, region.layout, index).shared) return {};
  const std::vector<SeatView> seats = view_seats(region);
  Seats live;
  for (const SeatView& seat : seats) {
    if (seat.state.live()) live.push_back(seat.seat);
  }
  const Swept swept = [&](Seat seat) { return seats.at(seat).state.swept; };
  const std::vector<Census> censuses = take_census(*region.fabric, region.layout, {&index, 1}, live, swept);
  std::vector<Who> readers;
  for (const auto& [seat, slot] : censuses.front().readers) {
    if (seats.at(seat).is_live(slot.life)) readers.push_back(seats.at(seat).who(slot.life));
  }
  return readers;
}

// Empty if the domain has grown or gone meanwhile.
std::optional<Description> try_to_describe(const Region& region, const DomainEntry& entry) {
  const std::optional<DomainContents> contents = read_contents(region, {&entry, 1}).front();
  if (!contents) return {};
  Description found{entry, *contents};
  const Ring ring{*region.fabric, region.layout, entry, region.pool.get()};
  const auto read_part = [&](const std::function<void()>& read) {
    Result<> done = attempt(read);
    for (int look = 1; look < kLooksAtDamage && done.is(Errc::corrupt); ++look) done = attempt(read);
    if (done.is(Errc::corrupt)) return found.faults.emplace_back(done.error().what()), void();
    if (ring.exists()) done.value();
  };
  if (!contents->bounds) found.faults.push_back(text("the bounds of '", entry.name, "' are damaged"));
  if (entry.dataset && tail_of(ring.read_cargo()) != entry.origin) {
    read_part([&] { found.schema = StoredShape::read(ring)->shape.schema; });
    read_part([&] { found.holds = read_snapshot_holds(region, ring); });
  }
  read_part([&] { found.limits = read_retention(ring); });
  read_part([&] { found.sources = read_sources(ring); });
  if (contents->bounds) read_part([&] { found.readers = read_readers(region, entry.index); });
  return ring.exists() ? std::optional(std::move(found)) : std::nullopt;
}

}  // namespace

Description describe_domain(const Region& region, std::string_view name) {
  check_name(name);
  for (;;) {
    const std::optional<DomainEntry> entry = find_domain(*region.fabric, region.layout, name);
    if (!entry) fail(Errc::not_found, "there is no domain named '", name, "'");
    if (std::optional<Description> found = try_to_describe(region, *entry)) return *std::move(found);
  }
}

}  // namespace fablock::inspect
