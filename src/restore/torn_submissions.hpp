// Only the last row of a source's submission has its offset. If that row is lost, the worker sends the whole
// submission again, so a restore takes out the rest of it.
#pragma once

#include <map>

#include "column/source_table.hpp"
#include "restore/losses.hpp"

namespace fablock::detail {

class TornSubmissions {
 public:
  // It must be shown the column's intact rows in order.
  void note(Position at, const FrameHeader& header, const SourceStamp& stamp);
  // Saves the rows of the sources that have those records, and names the loss. False if there are none.
  bool take(const Ring& ring, const SourceRecords& records, Losses& losses);
  // Makes readers pass over the rows that were saved.
  void withdraw(const Ring& ring) const;

 private:
  struct StampedRow : FoundFrame {
    SourceOpening opening;
  };

  std::map<SourceSlot, std::vector<StampedRow>> unfinished_;  // Those after each slot's last offset.
  std::vector<FoundFrame> taken_;
};

}  // namespace fablock::detail
