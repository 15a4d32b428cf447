#include "inspect/consumers.hpp"

#include <unordered_map>

#include "catalogue/side_by_side.hpp"
#include "column/gaps.hpp"
#include "column/scan.hpp"
#include "follow/cursor_log.hpp"
#include "follow/followed.hpp"
#include "packed/store.hpp"
#include "retention/marks.hpp"

namespace fablock::inspect {
namespace {

using State = CursorLag::State;

double ratio(std::uint64_t part, std::uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(std::max<std::uint64_t>(whole, 1));
}

std::shared_ptr<SeatlessDomain> open_seatless(const Region& region, const DomainEntry& entry) {
  const std::shared_ptr<Fabric> borrowed(std::shared_ptr<void>(), region.fabric.get());
  return std::make_shared<SeatlessDomain>(system_platform(), region.pool, borrowed, region.layout, entry);
}

// Empty if it has been removed meanwhile, or its first opening did not get that far.
std::optional<ConsumerLag> read_cursors(const Region& region, const DomainEntry& entry) {
  const Result<CursorLog> log = open_seatless(region, entry)->call(read_cursor_log);
  if (log.is(Errc::deleted) || (log && log->opening == 0)) return {};
  ConsumerLag consumer{entry.name.substr(kConsumerPrefix.size())};
  if (log.is(Errc::corrupt) || log.is(Errc::invalid_argument)) {
    consumer.fault = log.error().what();
    return consumer;
  }
  for (const StoredCursor& cursor : log->cursors) {
    if (cursor.is_followed) consumer.cursors.push_back({cursor.name, cursor.next});
  }
  return consumer;
}

// A restore leaves gaps in the numbers, and those are no lag.
std::uint64_t count_between(const Region& region, const Ring& ring, const Bounds& rows) {
  if (!ring.entry.dataset) return ring.framing().bytes(lines_used(ring, rows));
  if (!may_have_gaps(rows.head, rows.tail)) return rows.tail - rows.head;
  const ReaderOf reader(DatasetSource::of(open_seatless(region, ring.entry), kNever));
  return reader.snapshot({.from = rows.head, .to = rows.tail}).value().count().value();
}

// A dataset's rows are taken to be of one size.
double share_of_bytes(const Region& region, const Ring& ring, const Bounds& kept, std::uint64_t lag,
                      std::uint64_t limit) {
  const std::uint64_t size = ring.entry.extent.size;
  if (!ring.entry.dataset) return ratio(lag, std::min(limit, size));
  request_heads(ring);
  ring.fabric.fence();
  const Heads heads = load_heads(ring);
  return ratio(lag, count_between(region, ring, kept)) *
         ratio((heads.written - heads.first_block) * kLineBytes,
               std::min(limit, size - ring.entry.ring_bytes()));
}

double share_of_age(const Ring& ring, const RetentionLines& lines, const RegionClock& clock,
                    std::uint64_t next, Micros limit) {
  const TimeMarks marks(ring.fabric, lines, clock);
  const auto first = std::ranges::upper_bound(marks.all(), next, {}, &TimeMark::position);
  if (first == marks.all().end() || first->time.proven > clock.time.proven) return 0;
  return ratio((clock.time.proven - first->time.proven).count(), limit.count());
}

void measure(const Region& region, const DomainEntry& entry, const Bounds& kept, const RegionClock& clock,
             CursorLag& cursor) {
  const Ring ring{*region.fabric, region.layout, entry, region.pool.get()};
  const std::uint64_t from = std::clamp(cursor.next, kept.head, kept.tail);
  if (std::max(cursor.next, entry.origin) < kept.head || (cursor.next != 0 && cursor.next < entry.origin))
    cursor.state = State::overtaken;
  if (from == kept.tail) return;
  cursor.lag = count_between(region, ring, {from, kept.tail});
  const std::optional<RetentionLines> lines = retention_lines(ring);
  const RetentionPolicy policy = read_policy(ring.fabric, lines).value_or(RetentionPolicy{});
  const double of_bytes =
      policy.bytes != 0 ? share_of_bytes(region, ring, kept, cursor.lag, policy.bytes) : 0;
  const double of_age = policy.age != Micros{} ? share_of_age(ring, *lines, clock, from, policy.age) : 0;
  cursor.retention_used = std::max(of_bytes, of_age);
  if (cursor.state == State::ok && cursor.retention_used >= kRetentionUsedAtRisk)
    cursor.state = State::at_risk;
}

// The bounds are read after the cursors, so no cursor is past them.
void measure_all(const Region& region,
                 const std::unordered_map<std::string_view, const DomainEntry*>& domains,
                 ConsumerLag& consumer) {
  std::vector<DomainEntry> entries;
  std::vector<CursorLag*> cursors;
  for (CursorLag& cursor : consumer.cursors) {
    const auto found = domains.find(cursor.name);
    if (found == domains.end()) {
      cursor.state = State::missing;
      continue;
    }
    cursor.is_dataset = entries.emplace_back(*found->second).dataset;
    cursors.push_back(&cursor);
  }
  const Contents contents = read_contents(region, entries);
  const RegionClock clock = read_region_clock(*region.fabric, region.layout);
  side_by_side(system_platform(), *region.pool, cursors.size(), [&](std::size_t i) {
    if (!contents[i] || !contents[i]->bounds) return void(cursors[i]->state = State::missing);
    const Result<> done =
        attempt([&] { measure(region, entries[i], *contents[i]->bounds, clock, *cursors[i]); });
    if (done.is(Errc::truncated)) return void(cursors[i]->state = State::overtaken);
    if (done.is(Errc::corrupt) || done.is(Errc::deleted)) return void(cursors[i]->state = State::missing);
    done.value();
  });
  for (const CursorLag& cursor : consumer.cursors) {
    (cursor.is_dataset ? consumer.lag_rows : consumer.lag_bytes) += cursor.lag;
    consumer.retention_used = std::max(consumer.retention_used, cursor.retention_used);
  }
}

}  // namespace

std::string_view name(State state) {
  return std::array{"ok", "at risk", "overtaken", "missing"}.at(static_cast<std::size_t>(state));
}

std::vector<ConsumerLag> read_consumers(const Region& region, std::span<const DomainEntry> domains,
                                        std::string_view only) {
  std::unordered_map<std::string_view, const DomainEntry*> by_name;
  for (const DomainEntry& entry : domains) by_name.emplace(entry.name, &entry);
  std::vector<ConsumerLag> consumers;
  for (const DomainEntry& entry : domains) {
    if (!entry.name.starts_with(kConsumerPrefix) || entry.dataset) continue;
    if (!only.empty() && entry.name.substr(kConsumerPrefix.size()) != only) continue;
    if (std::optional<ConsumerLag> consumer = read_cursors(region, entry))
      measure_all(region, by_name, consumers.emplace_back(*std::move(consumer)));
  }
  std::ranges::sort(consumers, {}, &ConsumerLag::name);
  return consumers;
}

}  // namespace fablock::inspect
