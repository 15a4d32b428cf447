// How a column's owner keeps it within the bytes that its retention allows.
#include "column/damage.hpp"
#include "column/erasure.hpp"
#include "column/gaps.hpp"
#include "column/head_plan.hpp"
#include "platform/memory.hpp"

namespace fablock::detail {

// They spare a borrower the reads that its first row would need. Damage is left for those reads to report.
void Owner::take_in_owners_lines() {
  OwnersLines& lines = holding_.owners_lines;
  lines.found_in = 0;
  const Result<HeadLine> line =
      attempt([&] { return decode_head_line(ring.layout, ring.entry, lines.found[0]); });
  if (!line) return;
  if (line->head <= tail() && tail() - line->head <= ring.capacity())
    memory.known_head = std::max(memory.known_head, line->head);
  if (holding_.kept_lines != 0 || !line->has_annex || lines.found[1] == Line{}) return;
  const auto policy = RetentionLines(ring.layout, ring.entry, annex()).decode_policy(lines.found[1]);
  if (policy) holding_.peer().timekeeping.start();
  holding_.kept_lines = policy.value_or(RetentionPolicy{}).kept_lines(ring.framing());
}

std::uint64_t Owner::read_kept_lines() {
  const bool had_limit = holding_.kept_lines != 0 && holding_.kept_lines != kNoLimit;
  const auto lines = had_limit ? RetentionLines(ring.layout, ring.entry, annex()) : retention_lines(ring);
  const std::optional<RetentionPolicy> policy = read_policy(ring.fabric, lines);
  // A brief program may end before its heartbeat has heard of any.
  if (policy && !had_limit) holding_.peer().timekeeping.start();
  return holding_.kept_lines = policy.value_or(RetentionPolicy{}).kept_lines(ring.framing());
}

Position Owner::head_within(const Bounds& now, std::uint64_t limit, std::uint64_t more_lines) const {
  return HeadPlan{now, lines_used(ring, now), more_lines, limit, ring.framing()}.head(
      [&](Position position) { return next_sure_start(ring, now, position); },
      [&](Position start) { return row_before(ring, now, start); });
}

void Owner::require_room_to_be_had(std::uint64_t units) {
  if (kept_lines() == kNoLimit ||
      (end_of_rows(tail(), units) - memory.known_head > ring.capacity() && read_kept_lines() == kNoLimit))
    require_room(tail(), units);
}

void make_room(std::span<const RoomWanted> wanted) {
  const auto may_drop = [](const RoomWanted& room) {
    Owner owner(*room.column);
    return owner.kept_lines() != kNoLimit && room.end - owner.memory.known_head > owner.ring.capacity();
  };
  if (std::ranges::none_of(wanted, may_drop)) return;
  for (const RoomWanted& room : wanted) {
    Owner owner(*room.column);
    owner.reserve_disk(owner.tail(), room.end);
  }
  for (const RoomWanted& room : wanted) {
    Owner owner(*room.column);
    if (may_drop(room)) owner.require_room(owner.tail(), room.end - owner.tail());
  }
}

void Owner::drop_for_room(Position at, Position end) {
  const Bounds now = bounds();
  memory.known_head = tail() - lines_used(ring, now);
  if (ring.entry.dataset || kept_lines() == kNoLimit) return;
  if (end - memory.known_head <= ring.capacity()) return;
  if (read_kept_lines() == kNoLimit) return;
  const Position head = head_within(now, ring.capacity(), end - tail());
  if (head == now.head) return;
  reserve_disk(at, end);
  if (at > tail()) note_draft(at);  // [erasure-spares-the-batch]
  drop_at_once(head);
}

bool Owner::may_pass_limit(Position end) {
  return !ring.entry.dataset && end - std::max(memory.known_head, ring.entry.origin) > kept_lines();
}

bool Owner::drop_surplus(Position first) {
  const Result<> dropped = attempt_in_memory([&] {
    if (tail() <= first || !may_pass_limit(tail())) return;
    ring.fabric.catch_up(ring.entry.extent.address);
    const Bounds now = bounds();
    memory.known_head = tail() - lines_used(ring, now);
    if (now.head >= first || !may_pass_limit(tail())) return;
    const std::uint64_t limit = read_kept_lines();  // [policy-read-afresh]
    const Position head = head_within({now.head, first}, limit, tail() - first);
    if (head != now.head) drop_at_once(head);
  });
  return bool(dropped);
}

void Owner::drop_at_once(Position head) {
  holding_.peer().platform().mark("retention.made_room", ring.entry.index);
  if (std::optional<Erasure> erasure = move_head(head)) {
    erasure->erase(*this, *ring.pool, erasure->lines);
    erasure->finish(ring, erasure->head_line);
  } else {  // This life is over, and the next owner has dropped more. The commit is to fail for that reason.
    memory.known_head = tail() - lines_used(ring, {head, tail()});
  }
}

}  // namespace fablock::detail
