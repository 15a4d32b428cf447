// How a column's owner keeps it within the bytes that its retention allows.
#include "column/damage.hpp"
#include "column/erasure.hpp"
#include "column/gaps.hpp"

namespace fablock::detail {

std::uint64_t Owner::read_kept_lines() {
  const bool had_limit = holding_.kept_lines != 0 && holding_.kept_lines != kNoLimit;
  const auto lines = had_limit ? RetentionLines(ring.layout, ring.entry, annex()) : retention_lines(ring);
  const std::optional<RetentionPolicy> policy = read_policy(ring.fabric, lines);
  // A brief program may end before its heartbeat has heard of any.
  if (policy && !had_limit) holding_.peer().timekeeping.serve(holding_.shared_tenure());
  return holding_.kept_lines = policy.value_or(RetentionPolicy{}).kept_lines();
}

Position Owner::head_within(const Bounds& now, std::uint64_t limit, std::uint64_t more_lines) const {
  const std::uint64_t used = lines_used(ring, now);
  if (used + more_lines <= limit) return now.head;
  const std::uint64_t surplus = std::max(used + more_lines - limit, lines_of_a_drop(limit));
  return surplus >= used ? now.tail : next_header(ring, now, now.head + surplus);
}

void Owner::require_room_to_be_had(std::size_t size, std::uint64_t spare_lines) {
  if (kept_lines() == kNoLimit ||
      (end_of_row(tail(), size, spare_lines) - memory.known_head > ring.capacity() &&
       read_kept_lines() == kNoLimit))
    require_room(tail(), size, spare_lines);
}

void Owner::make_room(Position end) {
  if (kept_lines() != kNoLimit) require_room(tail(), 0, end - tail() - frame_lines(0));
}

void Owner::drop_for_room(Position at, Position end) {
  const Bounds now = bounds();
  memory.known_head = tail() - lines_used(ring, now);
  if (ring.entry.dataset || kept_lines() == kNoLimit) return;
  if (end - memory.known_head <= std::min(ring.capacity(), kept_lines())) return;
  if (read_kept_lines() == kNoLimit) return;  // [policy-read-afresh]
  const Position head = head_within(now, std::min(ring.capacity(), kept_lines()), end - tail());
  if (head == now.head) return;
  holding_.peer().platform().mark("retention.made_room", ring.entry.index);
  if (at > tail()) note_draft(at);  // [erasure-spares-the-batch]
  if (std::optional<Erasure> erasure = move_head(head)) {
    erasure->erase(*this, *ring.pool, erasure->lines);
    erasure->finish(ring, erasure->head_line);
  } else {  // This life is over, and the next owner has dropped more. The commit is to fail for that reason.
    memory.known_head = tail() - lines_used(ring, {head, tail()});
  }
}

}  // namespace fablock::detail
