#include "retention/retention.hpp"

#include <bit>

#include "column/gaps.hpp"
#include "packed/packer.hpp"
#include "retention/date_steps.hpp"
#include "retention/marks.hpp"

namespace fablock::detail {

bool trim(Holding& holding, Position expired) {
  Owner owner(holding);
  if (owner.tail() == owner.ring.entry.origin) return true;
  if (owner.ring.entry.dataset) return Packer().trim(holding, expired);
  const Position head = owner.head_within(owner.bounds(), owner.read_kept_lines(), 0);
  if (const std::optional<Position> checked = owner.head_for(std::max(head, expired)))
    owner.drop_and_erase(*checked);
  return true;
}

Retention read_retention(const Ring& ring) {
  ring.read_head_line();
  const std::optional<RetentionLines> lines = retention_lines(ring);
  if (!lines) return {};
  // A first policy that was cut short leaves one copy blank. A writer may overtake one read of both.
  for (int reads = 0; reads < 2; ++reads) {
    const Line line = read_line(ring.fabric, lines->policy());
    if (const std::optional<RetentionPolicy> policy = lines->decode_policy(line)) {
      return {policy->bytes != 0 ? std::optional(policy->bytes) : std::nullopt,
              policy->age != Micros{} ? std::optional<Duration>(policy->age) : std::nullopt};
    }
    if (std::bit_cast<NoteLine>(line).back() == RetentionLines::Note{} && !label_shows_limits(ring)) {
      require_labelled_annex(ring);
      return {};
    }
  }
  fail(Errc::corrupt, "the retention policy of '", ring.entry.name,
       "' is damaged, so it drops nothing: call keep() again");
}

Position committed_by(Platform& platform, const Ring& ring, Date time) {
  const std::optional<RetentionLines> lines = retention_lines(ring);
  if (!read_policy(ring.fabric, lines)) {
    read_retention(ring);
    fail(Errc::invalid_argument, "no times are recorded for '", ring.entry.name,
         "': call keep() on it first, with no limits if it should drop nothing");
  }
  const RegionClock clock = read_region_clock(ring.fabric, ring.layout);
  const std::optional<Micros> then = time_of_date(platform, ring.fabric, ring.layout, clock, time);
  return then ? TimeMarks(ring.fabric, *lines, clock).committed_by(&RegionTime::likely, *then) : kNoLimit;
}

// A dataset's readers pass over lost rows by themselves.
void restore_retention(const Ring& ring, Position tail) {
  const std::optional<RetentionLines> lines = retention_lines(ring);
  if (!lines) return;
  Fabric& fabric = ring.fabric;
  fabric.discard(lines->holds().begin, lines->holds().end - lines->holds().begin);
  const auto policy = attempt([&] { return read_line(fabric, lines->policy()); });
  if (policy.is(Errc::no_space) || *policy == Line{}) return;
  write_line(fabric, lines->expiry(), {});
  const RegionClock clock = read_region_clock(fabric, ring.layout);
  const TimeMarks marks(fabric, *lines, clock);
  for (TimeMark mark : marks.all()) {
    if (!ring.entry.dataset && std::exchange(mark.position, tail) > tail)
      post_mark(fabric, *lines, clock, mark);
  }
  announce_retention(fabric, ring.layout);
}

// The time for which the copy lay unused is not counted, so a restore expires nothing by itself.
void restore_region_clock(Fabric& fabric, const Layout& layout) {
  RegionClock clock = read_region_clock(fabric, layout);
  if (clock.writes == 0) return;
  clock.keeper = {};
  clock.set_at.kernel = 0;
  for (int line = 0; line < 2; ++line) write_region_clock(fabric, layout, clock);
}

}  // namespace fablock::detail
