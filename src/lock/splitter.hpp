// Entering a free domain without a grant. At most one peer does so for each opening of the door (I1).
#pragma once

#include "lock/domain_view.hpp"

namespace fablock::detail {

// Lamport's splitter: write the claim, find the door open, shut it, find the claim unchanged. The winner does
// not write the record. Its slot, which says "claiming", is the durable proof that it is inside (I2).
class Splitter {
 public:
  explicit Splitter(DomainView& view) : view_(view) {}

  // Forgets every attempt.
  void reset();
  // Gives up a win, since the slot is about to stop saying "claiming".
  void abandon() { won_ = 0; }

  // The ways in. The first takes this life back into a record that it left biased.
  bool come_back(const Record& biased, Request request);
  // Tries once for each free record. With `look_first` it leaves alone a claim that is under way.
  bool wins(const Record& free, Request request, bool look_first);
  // Writes the claim before the record is read, so that the record and the door can come in one batch.
  void claim_unseen(Epoch guess);
  // Takes every step without waiting for an answer, which over a network is one round trip. Returns the
  // record that it met, unless that was in the middle of a write. It also fetches the bell, and whatever
  // `request_more` asks for.
  std::optional<Record> dash(Request request, const std::function<void()>& request_more);
  // Whether it has won, and no favourite is in the way.
  bool admits(const Record& free);

  // Whether it came in by one of them, or has won and waits for a favourite to back out.
  bool won(const Record& record) const { return !record.owned && won_epoch(record.holder_epoch()); }
  bool won_epoch(Epoch epoch) const { return won_ == epoch; }
  // Whether it wrote a claim for this record, and so may have spoiled another's.
  bool claimed(const Record& record) const { return !record.owned && claimed_ == record.holder_epoch(); }
  // Whether the door will be open as soon as the record says that this life has left `epoch`.
  bool left_door_ready(Epoch epoch) const { return door_shut_ == epoch; }

  // Somebody else may have written it since.
  void doubt_door() { door_shut_ = 0; }

 private:
  bool claim(const Record& free, bool look_first);
  void pass_door(const Record& free, Request request);
  bool claim_stands();
  void post_claiming(const Record& free, Request request);
  bool favourite_stays_out(const Record& biased);

  DomainView& view_;
  Sign claim_ = Sign::blank();  // The last that this life wrote.
  bool unseen_ = false;         // It is written, and the door is requested but not loaded.
  Epoch tried_ = 0;             // Each is the epoch that was being tried for, or 0.
  Epoch claimed_ = 0;
  Epoch door_shut_ = 0;
  Epoch won_ = 0;
};

}  // namespace fablock::detail
