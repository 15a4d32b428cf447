#include "steward/dataset_survey.hpp"

#include "packed/dropped_offsets.hpp"
#include "packed/drops.hpp"
#include "packed/holds.hpp"
#include "packed/surplus.hpp"

namespace fablock::detail {
namespace {

// Only a peer can tell that a hold has ended. The timekeeper takes the lock for the rows that this spares.
RowNumber first_held_row(const Ring& ring, const RetentionLines& lines) {
  RowNumber first = kNoLimit;
  for (const RowHold& hold : unreleased_holds(ring, lines)) first = std::min(first, hold.from);
  return first;
}

RowNumber first_row_to_keep(const Store& store, const Log& log, const SurveyOrders& orders, Surveyed& found) {
  const RetentionLines lines(store.log.layout, store.log.entry, orders.annex);
  const RetentionPolicy policy = read_policy(store.log.fabric, lines).value_or(RetentionPolicy{});
  if (policy == RetentionPolicy{}) return 0;
  found.kept_lines = policy.kept_lines(store.log.framing());
  const RowNumber held_from = first_held_row(store.log, lines);  // [steward-spares-holds]
  RowNumber row = orders.expired <= log.end ? short_of_any_gap(store, log, found.heads, orders.expired) : 0;
  if (found.kept_lines == kNoLimit) return std::min(row, held_from);
  row = std::max(row, end_of_surplus(store, found.heads, log.manifest, log.manifest.tail, found.kept_lines,
                                     held_from, log.manifest_at.value()));
  const RowNumber for_room =
      orders.needs_room ? first_row_beside(store, found.heads, log, [&](BlockWriter& to) { to.add(log); })
                        : 0;
  return std::min(std::max(row, for_room <= held_from ? for_room : 0), held_from);
}

}  // namespace

Surveyed survey_dataset(const Ring& ring, const Ring& image, const SurveyOrders& orders) {
  const Log log = read_log(image, orders.bounds);
  Surveyed found{.stored = orders.stored ? orders.stored : StoredShape::read(ring),
                 .heads = {},
                 .manifest_at = log.manifest_at.value(),
                 .offsets_kept_to = orders.bounds.tail};
  const Store store(ring, *found.stored);
  Heads& heads = found.heads = erase_past_tail(store, log.manifest);
  const Heads before = heads;
  const RowNumber row = orders.annex ? first_row_to_keep(store, log, orders, found) : 0;
  if (row > heads.first_row) {
    heads.first_row = row;
    store.write_heads(heads);
  }
  if (is_uncleared(store.log, heads)) {
    heads = pass_dropped_blocks(store, heads, log.manifest, /*on_disk=*/false);
    found.log_has_lapped = log_has_lapped(store, heads, log.manifest, orders.bounds.tail);
  }
  heads = erase_up_to(store, heads, heads.first_block);
  found.made_room = heads.first_row != before.first_row || heads.erased != before.erased;
  found.has_dropped_loose_rows = !log.loose.empty() && log.loose.front().end_row() <= heads.first_row;
  if (orders.annex && !log.every_stamp.empty()) {
    keep_offsets(ring, orders.annex.sources, log.stamps);  // [steward-offsets-before-log-head]
    keep_offsets_left_out(store, log, has_rows_to_pack(log, heads));
  }
  ring.fabric.complete();
  return found;
}

}  // namespace fablock::detail
