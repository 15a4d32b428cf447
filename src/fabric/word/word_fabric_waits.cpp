// How a WordFabric's caller waits for answers, and when it gives up.
#include "fabric/word/word_fabric.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "fabric/order.hpp"
#include "fabric/silence_limit.hpp"
#include "platform/interruption.hpp"

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;

// So a read with no time to wait still succeeds, unless it is very long.
constexpr Duration kLongestLateBulk = 500ms;
constexpr Duration kPollPause = 1ms;

}  // namespace

// Waits for those on stripes other than this one.
bool WordFabric::await_fenced_writes(Accesses& mine, std::uint32_t stripe) {
  while (const Stripes others = mine.fenced & ~only_stripe(stripe)) {
    const auto other = static_cast<std::uint32_t>(std::countr_zero(others));
    const RequestTicket run = mine.runs[other].fenced_write;
    if (!run->finished() && (mine.unsent & others) != 0) {
      mine.owes_trip = true;
      start_trip(mine);
    }
    if (!await(mine, other, *run)) return false;
    if (mine.runs[other].fenced_write == run) mine.fenced &= ~only_stripe(other);
  }
  return true;
}

bool WordFabric::await_room(Accesses& mine, std::uint32_t stripe, std::size_t backlog_bytes) {
  StripeLink& link = link_of(mine, stripe);
  while (link.backlog_bytes() > backlog_bytes) {
    link.send();
    const RequestTicket oldest = link.oldest();
    if (oldest && !await(mine, stripe, *oldest)) return false;
  }
  return true;
}

void WordFabric::receive(Accesses& mine, Address address, const Fetched::Place& place, std::byte* into) {
  if (!place.run->finished() && place.size > kPieceBytes / 2 && is_late_for_bulk()) time_out(mine);
  if (!place.run->finished()) start_trip(mine);
  if ((!place.run->finished() || place.run->error) && !await(mine, stripe_of(address), *place.run)) {
    mine.gave_up_read = true;
    time_out(mine);
  }
  std::memcpy(into, place.run->reply.data() + place.offset, place.size);
}

// No deadline gives up on a server that answers, but a long read may go on for any time.
bool WordFabric::is_late_for_bulk() {
  CallState& call = this_call(platform_);
  const bool has_no_bound = call.deadline == kNever && attach_.role != Role::peer;
  const bool late = SilenceLimit::past(platform_, call.deadline).late == 0ns &&
                    platform_.expired(has_no_bound ? kFarOff : call.deadline);
  call.late_since = late ? std::min(call.late_since, platform_.now()) : kNever;
  return late && platform_.now() - call.late_since > kLongestLateBulk;
}

// Sends all that the caller has queued, so that its answers come back together.
void WordFabric::start_trip(Accesses& mine) {
  life_.require_own_process();
  if (std::exchange(mine.owes_trip, false)) ++this_caller(platform_).round_trips;
  for_each_stripe(mine.unsent, [&](std::uint32_t stripe) { link_of(mine, stripe).send(); });
  mine.unsent = 0;
  if (!mine.urgent) return;
  // Heartbeats also send the writes of a caller that went idle without waiting for them.
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe) life_.main(stripe).send_stray_writes();
  if (with_heartbeats_) with_heartbeats_();
}

bool WordFabric::await(Accesses& mine, std::uint32_t stripe, const LinkRequest& run) {
  StripeLink& link = link_of(mine, stripe);
  const Time deadline = bound_of_waits(platform_, attach_.role);
  const bool answered = deadline == kNever
                            ? await_without_deadline(link, run)
                            : wait_in_call(link, run, deadline, SilenceLimit::past(platform_, deadline));
  if (!answered) {
    SilenceLimit::spend(platform_, deadline);
    has_loose_ends(platform_) = true;
  }
  if (!answered || !run.error) return answered;
  check(mine);
  throw Error(*run.error);
}

// A peer outlasts any outage, unless its user interrupts. A tool had better say what is wrong.
bool WordFabric::await_without_deadline(StripeLink& link, const LinkRequest& run) {
  const Interruption* const interruption = Interruption::current();
  const bool peer = attach_.role == Role::peer;
  while (
      !wait_in_call(link, run, peer && interruption == nullptr ? kNever : platform_.now() + kReachTimeout)) {
    const bool interrupted = interruption != nullptr && interruption->happened();
    if (peer && !interrupted) continue;
    if (link.silent(!interrupted ? kReachTimeout : peer ? kLongestSilence : 0ns)) {
      if (interrupted) return false;
      fail(Errc::unavailable, link.trouble());
    }
    platform_.sleep_until(platform_.now() + kPollPause);  // An interrupted wait returns at once.
  }
  return true;
}

// It names the server that has kept the caller waiting longest.
void WordFabric::time_out(Accesses& mine) {
  reads().owes_timeout = false;
  const StripeLink* slowest = &link_of(mine, mine.last_stripe);
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe) {
    if (link_of(mine, stripe).waiting_for() > slowest->waiting_for()) slowest = &link_of(mine, stripe);
  }
  platform_.mark("word.timeout", attach_.seat);
  const bool only_long = this_call(platform_).late_since != kNever && !slowest->silent();
  fail(Errc::timeout, only_long ? "the deadline passed during a long read" : slowest->trouble());
}

}  // namespace fablock::detail::word
