// The part of a dataset's upkeep that takes round trips. A task does it while the office keeps the dataset,
// and while the steward goes on adding rows to the log. So it writes only the heads, the blocks and the
// annex.
#pragma once

#include "column/annex.hpp"
#include "packed/log.hpp"

namespace fablock::detail {

struct SurveyOrders {
  Bounds bounds;                              // Of the log when the survey began.
  Annex annex;                                // It is empty unless it is in use.
  std::shared_ptr<const StoredShape> stored;  // If it is known.
  RowNumber expired = 0;
  bool needs_room = false;  // The ring of blocks has too little for the loose rows.
};

struct Surveyed {
  std::shared_ptr<const StoredShape> stored;
  Heads heads;
  std::uint64_t kept_lines = kNoLimit;
  Position manifest_at = 0;
  Position offsets_kept_to = 0;  // The stamps before it may leave the log.
  bool has_dropped_loose_rows = false;
  bool log_has_lapped = false;  // No dropped row is left among the frames that have been packed.
  bool made_room = false;
};

// It drops the rows that retention asks for, but none that a snapshot may hold, and erases their blocks.
// `image` has the frames within the bounds.
Surveyed survey_dataset(const Ring& ring, const Ring& image, const SurveyOrders& orders);

// Whether a packing would write a block.
inline bool has_rows_to_pack(const Log& log, const Heads& heads) {
  return !log.loose.empty() && log.loose.back().end_row() > heads.first_row;
}

}  // namespace fablock::detail
