// An OfficeLink on memory. The threads that call the library send its packets, since a job that went to
// another core and back would cost several times as much. The task does the rest, and what callers leave.
#include "submit/paths/office_link.hpp"

namespace fablock::detail {

Time OfficeLink::send_as_caller(Time now) {
  if (const Lock lock(context_.mutex); driver_ == Driver::nobody && due_.load() <= now) {
    driver_ = Driver::caller;
  } else {
    return std::max(due_.load(), now + pacing::backoff({}));
  }
  const Result<> sent = attempt_in_memory([&] {
    declare_if_wanted();
    send(now);
  });
  Lock lock(context_.mutex);
  if (sent) return leave_to_callers(lock), due_;
  failure_ = sent.error();
  driver_ = Driver::task;
  due_ = kNever;
  task_is_alert_ = false;
  wake_task(lock);
  return kNever;
}

bool OfficeLink::take_from_callers() {
  const Lock lock(context_.mutex);
  if (driver_ == Driver::caller) return false;
  driver_ = Driver::task;
  if (failure_) throw Error(*std::exchange(failure_, std::nullopt));
  return true;
}

void OfficeLink::leave_to_callers(const Lock& lock) {
  driver_ = Driver::nobody;
  due_ = next_packet(lock);
}

Time OfficeLink::step_beside_callers() {
  if (!take_from_callers()) return context_.platform.now() + pacing::kTick;
  const Time next = step();
  if (next == kNever) return next;  // Another task may have the link by now.
  const Time now = context_.platform.now();
  const Lock lock(context_.mutex);
  if (!tenure_ || !std::ranges::all_of(mailboxes_, &Mailbox::open)) return due_ = kNever, next;
  const std::uint32_t peers = std::max(tenure_->member->roster.live_count(), 1U);
  pace_.note_crowd(peers);
  place_ = tenure_->member->seat % peers;
  leave_to_callers(lock);
  if (!attended_.exchange(false)) return next;
  task_is_alert_ = true;
  return now + std::clamp(4 * pace_.round(), pacing::kTick, pacing::kLazyTick);
}

// Answers come at once, so the old parcels are decided before the new are cut. Those then start their rings
// again, and their runs are fresh.
std::uint32_t OfficeLink::poll_memory(Time now) {
  std::uint32_t polled = 0;
  for (const bool for_verdicts : {false, true}) {
    Packet& packet = new_packet();
    for (Mailbox& mailbox : mailboxes_) {
      OfficeOutbox& outbox = mailbox.sender.outbox;
      if (outbox.has_seen_a_seal() != for_verdicts) continue;
      if (for_verdicts) mailbox.sender.prefetch_oldest_runs(Lock(context_.mutex));
      const std::optional<OutboxPoll> poll = outbox.add_poll(packet.batch, now);
      if (!poll) continue;
      const bool is_late = !for_verdicts && now - mailbox.sender.undecided().front().sent > pacing::kLazyTick;
      packet.polls.push_back(
          {&mailbox, *poll, is_late ? StewardSigns::add_read(packet.batch, outbox.map()) : ReadSlot{}});
    }
    polled = std::max<std::uint32_t>(polled, packet.polls.size());
    post(relaxed_, now);
    receive(relaxed_);
  }
  return polled;
}

}  // namespace fablock::detail
