// What an office can tell of the parcels that one seat has sent to it. Every answer rests on something that
// was found and proves itself: a seal, a cursor or a kept line. What is missing or damaged leaves a run in
// doubt.
#pragma once

#include "lock/lock_table.hpp"
#include "steward/kept_lines.hpp"

namespace fablock::detail {

// What the office's holders have left for a seat. Reading it takes two round trips, and needs no seat.
struct MailboxRemains {
  // The parcels of the lives up to `final_through` were known to be final before this was read.
  MailboxRemains(Fabric& fabric, const OfficeMap& map, Seat sender, Life final_through);

  // If so, its rows show to the column's next owner, or never will.
  bool is_decided(const ParcelId& parcel) const;
  // Those of `fates` that the life which left the mailbox open may not have seen.
  KeptFates unseen() const;

  std::optional<Life> opening;
  std::optional<SenderCursor> cursor;
  std::vector<Seal> seals;
  KeptFates fates;
};

// That, and then the seat's log. A verdict reaches the log before it leaves its place, so this misses none.
class ParcelFates {
 public:
  ParcelFates(Fabric& fabric, const OfficeMap& map, Seat sender, Life final_through);

  // A run that was never judged, and never will be, has `send_again`. `in_doubt` says nothing.
  RunVerdict verdict(const ParcelId& parcel, std::uint32_t run) const;
  bool is_decided(const ParcelId& parcel) const { return remains_.is_decided(parcel); }

 private:
  MailboxRemains remains_;
};

// Waits until the parcels of the seat's lives up to that one are final. The life must be ending or have
// ended. It fails with Errc::timeout at the thread's deadline.
void await_final(LockTable& locks, const OfficeMap& map, SeatedLife sender);

// The same, and then reads what became of them. It takes no column's lock.
ParcelFates final_verdicts(LockTable& locks, const OfficeMap& map, SeatedLife sender);
// The same for a peer that has no life. It looks once, and fails with Errc::timeout if they are not final.
ParcelFates observe_final_verdicts(Platform& platform, Pool& pool, const OfficeMap& map, SeatedLife sender);

// One look for await_final(), and the pause that follows it.
bool are_parcels_final(LockTable& locks, const OfficeMap& map, SeatedLife sender);
void pause_for_office(const Member& member, const OfficeMap& map, Seat sender);

}  // namespace fablock::detail
