// The sender's side of one mailbox. It belongs to one life, and a later life may read its verdicts.
#pragma once

#include <vector>

#include "offer/parcel.hpp"

namespace fablock::detail {

// What the sender keeps of a parcel.
struct Stub {
  std::uint64_t checksum = 0;
  std::uint64_t floor = 0;
  std::uint32_t number = 0;
  std::uint32_t offset = 0;  // In the ring.
};

class Outbox {
 public:
  Outbox(const MailboxMap& map, Seat holder, Seat sender, Life life);

  Seat holder() const { return holder_; }
  bool belongs_to(Seat sender, Life life) const { return sender == sender_ && life == life_; }

  // The most that one parcel may carry, in any mailbox. It leaves room for other columns.
  static std::size_t max_row_bytes(const MailboxMap& map);
  // What one more parcel could carry now. There is none until the verdicts have been loaded once.
  std::size_t room() const;

  // Adds a parcel. `floor` is a tail that the column has reached.
  Stub put(const Addressee& to, std::uint64_t floor, PackedRows rows, bool stamped = false);
  // These start the writes of the parcels that were put. The head must land after them.
  void post_parcels(Fabric& fabric);
  void post_head(Fabric& fabric) const;
  // After one of those has failed. The parcels stay undecided.
  void drop_unposted() { unposted_.clear(); }

  // Starts a read of the undecided parcels' verdicts, which load_verdicts() ends after a fence.
  void request_verdicts(Fabric& fabric) const;
  void load_verdicts(Fabric& fabric);
  Verdict verdict(const Stub& stub) const;
  const VerdictWords& words(const Stub& stub) const { return now_[stub.number % map_.window()]; }
  // The oldest parcel is decided. `next` is the one after it, if there is one.
  void retire_oldest(const Stub* next);

  // Wipes the rows out of the ring. All must be decided.
  void scrub(Fabric& fabric);

 private:
  // Calls `visit(address, slots)` for the verdicts that are to be read.
  template <class Visit>
  void for_each_unread(Visit&& visit) const;

  MailboxMap map_;
  Seat holder_;
  Seat sender_;
  Life life_;
  std::uint32_t base_number_;
  std::uint32_t next_number_ = base_number_;
  std::uint32_t base_ = 0;
  std::uint32_t end_ = 0;
  std::uint32_t used_up_to_ = map_.ring_bytes();  // At first it may hold an earlier life's rows.
  std::vector<std::byte> unposted_;               // The bytes before `end_`.
  std::vector<VerdictWords> now_;
  std::vector<VerdictWords>
      before_;  // What each verdict's words held before its parcel. Empty until they are read.
};

}  // namespace fablock::detail
