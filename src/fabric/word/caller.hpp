// What the word client keeps for each thread or task that calls it, and the waits that depend on that.
// Explicit batches use none of it.
#pragma once

#include <list>
#include <optional>

#include "fabric/silence_limit.hpp"
#include "fabric/word/fetched.hpp"
#include "fabric/word/stripe_link.hpp"

namespace fablock::detail::word {

// How long a call with no deadline and no seat tries to reach a server.
inline constexpr std::chrono::seconds kReachTimeout{3};

// One caller's accesses through one fabric.
struct Accesses {
  // The newest runs that hold its accesses to one stripe.
  struct Runs {
    RequestTicket any, write;  // A late read counts as a write: it too is ordered.
    RequestTicket fenced_write;
    std::uint64_t reserved_pages = 0;  // New ones that it has asked for, and may have yet to write.
    std::vector<LateRead> late_reads;  // With no write after them yet.
  };

  std::weak_ptr<const void> owner;
  std::vector<Runs> runs{};
  Stripes unsent = 0;
  Stripes unfenced = 0, fenced = 0;  // Those with writes that may be unanswered.
  std::uint32_t last_stripe = 0;
  std::optional<std::uint32_t> last_written_stripe{};
  bool gave_up_read = false;  // With no access since.
  bool just_fenced = true;
  bool urgent = false;
  bool owes_trip = false;  // It has asked for something since its last wait.
  bool told_of_end = false;
  std::vector<AddressRange> has_room{};  // By page number, as servers have said since its last complete().
};

// What the call under way has asked to read through one fabric.
struct Reads {
  std::weak_ptr<const void> owner;
  bool owes_timeout = false;  // An invalidation could not wait for its turn, so no load may be trusted.
  Fetched fetched{};
};

struct CallState {
  Time deadline = kNever;
  Time late_since = kNever;  // When a long read first found that deadline past.
  std::list<Reads> fabrics;
};

// A call that is made inside another's wait shares this with it, so that their writes keep one order.
struct CallerState {
  std::uint64_t round_trips = 0;
  bool beats = false;  // It has called expedite().
  std::list<Accesses> fabrics;
};

inline CallState& this_call(Platform& platform) { return call_locals(platform).get<CallState>(); }
inline CallerState& this_caller(Platform& platform) { return platform.locals().get<CallerState>(); }

// The deadline of the caller's waits in that role. With no seat there is nothing to see through, so a
// SilenceLimit that is far off leaves them to end at kReachTimeout.
inline Time bound_of_waits(Platform& platform, Role role) {
  const Time deadline = this_call(platform).deadline;
  const bool limited = role != Role::peer && SilenceLimit::past(platform, deadline).late != Duration::zero();
  return limited && deadline > platform.now() + kReachTimeout ? kNever : deadline;
}

// False if the deadline has passed or the thread is interrupted, and the server has been silent for as long
// as is tolerated. If none is, it also gives up on a request that is far back in a slow queue.
bool wait_in_call(const StripeLink& link, const LinkRequest& request, Time deadline,
                  ToleratedSilence tolerated = {});

}  // namespace fablock::detail::word
