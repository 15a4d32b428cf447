// What one life stores in one office besides its parcels: its opening, and the seat's log of kept_lines.hpp.
#pragma once

#include "fabric/batch.hpp"
#include "steward/fates.hpp"

namespace fablock::detail {

// Each call returns once its writes have landed, and obeys the thread's deadline. After a failure it may be
// made again. Not thread-safe.
class SenderLog {
 public:
  // It makes no access.
  SenderLog(LockTable& locks, const OfficeMap& map) : locks_(locks), map_(map) {}

  // Before the first parcel. If an earlier life left the mailbox open, it waits until that one's parcels are
  // final (D3), and keeps what became of them.
  void open();
  // Once every parcel has been decided, and keep() has been called for it.
  void close();
  // For a run whose token somebody has. It must come before the next parcel is cut, since that one says that
  // this verdict is no longer needed.
  void keep(const ParcelId& parcel, std::uint32_t run, const RunVerdict& verdict);
  // The same for many, in one round trip.
  void keep(const KeptFates& fates);

 private:
  void inherit();
  void write_opening(Life life);

  LockTable& locks_;
  Member& member_ = locks_.member();
  const OfficeMap map_;
  bool inherited_ = false;
  std::optional<std::uint64_t> next_line_;
};

// Before a life's first fenced row, which must wait until all the tickets are done. Empty if a stripe has no
// place for the declaration.
std::optional<std::vector<BatchTicket>> declare_fenced_rows(LockTable& locks);

}  // namespace fablock::detail
