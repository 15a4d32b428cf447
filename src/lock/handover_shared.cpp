// How the holder of the lock deals with readers. readers.hpp has the protocol.
#include "lock/handover_lock.hpp"

namespace fablock::detail {

std::optional<Grant> HandoverLock::share(const Call& call) {
  const ScopedDeadline bounded(member_.fabric, call.deadline);
  const std::optional<Record> record = readers_.enter(call);
  if (!record) return std::nullopt;
  return Grant{record->epoch, record->dirty, record->cargo};
}

void HandoverLock::become_reader() {
  hold_.leaves_shared = true;
  readers_.join();
}

// The record stays shared only if this writer met a reader, which is a sign that more will come. So a domain
// that is no longer read costs one more look at the slots, and no more.
//
// The office cannot wait for readers, since it has no roster. So it sends a sender, whose visit comes here.
// That sender commits nothing, and the office takes its turn, so no further grant passes a waiter (L2).
AfterReaders HandoverLock::outwait_readers(const Call& call) {
  const ScopedDeadline bounded(member_.fabric, call.deadline);
  hold_.turns.reset();
  view_.request_office_wait();
  const Readers::Wait wait = readers_.outwait(call);
  if (wait == Readers::Wait::gave_up) return AfterReaders::gave_up;
  if (wait == Readers::Wait::met_some) {
    view_.request_office_wait();
    view_.fence();
  }
  const bool office_waits = waits_for(view_.load_office_wait(), record_.cargo);
  hold_.leaves_shared = wait == Readers::Wait::met_some && !office_waits;
  if (!office_waits) return AfterReaders::alone;
  view_.write_bell(Bell::knock(record_.holder_epoch()));  // The last reader has cleared the office's ring.
  if (call.manner == Manner::wait) return AfterReaders::alone;
  view_.mark("readers.made_way_for_office");
  hold_.is_for_office = true;
  return AfterReaders::offices_turn;
}

// Readers enter only while the cursor rests and the bell is clear. So a release that leaves the record shared
// goes on to the first waiter, or to the end of a whole round. It passes over the office (S3).
std::optional<Heir> HandoverLock::finish_round() {
  splitter_.doubt_door();
  for (bool began_one = false;;) {
    const bool rests = cursor_rests();
    if (rests && (std::exchange(began_one, true) || !view_.read_bell().rung())) return std::nullopt;
    if (const auto waiter = move_cursor(read_turns(/*new_round=*/rests, false))) return waiter;
  }
}

}  // namespace fablock::detail
