// How a peer asks an office to let go of a column. A request is only a hint: it may be lost or seen twice,
// and its asker repeats it.
//
// Each seat has a line of requests, and one counts when its word changes. The asker then overwrites the
// office's request bell, so that the holder polls only that.
#pragma once

#include "lock/office/records.hpp"

namespace fablock::detail {

// One life's line of requests to one office. Not thread-safe.
class RequestWriter {
 public:
  // `nonce` is random.
  void add(AccessBatch& batch, const OfficeMap& map, Seat asker, DomainIndex index, std::uint64_t nonce);

 private:
  Line line_{};
  std::array<DomainIndex, Line().size()> columns_{};
  std::size_t next_ = 0;
};

// For the office's holder. Requests from before its first poll are left for their askers to repeat.
class RequestReader {
 public:
  explicit RequestReader(const OfficeMap& map) : map_(map) {}

  // Adds volatile reads: of one word, unless the bell has rung. Only one batch at a time may have them.
  void add_poll(AccessBatch& batch, std::uint32_t open_seats = kMaxPeers);
  // Once that batch is done: the columns that have been asked for since the last poll.
  std::vector<DomainIndex> see_poll(AccessBatch& batch);
  // Whether the bell has rung, so that the next poll should come at once.
  bool rung() const { return rung_; }

 private:
  const OfficeMap map_;
  ReadSlot bell_read_, lines_read_;
  std::uint64_t bell_ = 0;
  bool rung_ = true;
  std::vector<Line> lines_;
};

}  // namespace fablock::detail
