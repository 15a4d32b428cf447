#include "bench/word/stopwatch.hpp"

#include "fabric/locate.hpp"
#include "lock/record.hpp"
#include "membership/seats.hpp"
#include "region/header.hpp"

namespace fablock::bench {

using namespace detail;

Stopwatch::Stopwatch(const std::string& url)
    : pool_(open_pool(url, {})),
      observer_(pool_->observe()),
      layout_(read_layout(*observer_, pool_->spec())) {}

void Stopwatch::look(std::span<Victim> victims) {
  // A revocation is dated before the look that finds it, and the rest after, so a slow look flatters nothing.
  const Time before = std::chrono::steady_clock::now();
  const std::vector<SeatState> seats = read_seats(*observer_, *pool_, layout_);
  for (Victim& victim : victims) {
    if (!victim.revoked && seats[victim.identity.seat].revoked >= victim.identity.life)
      victim.revoked = before;
  }
  drop_reclaimed(victims);
  const Time after = std::chrono::steady_clock::now();
  for (Victim& victim : victims) {
    if (!victim.revoked) continue;
    if (!victim.reclaimed && victim.held.empty()) victim.reclaimed = after;
    if (!victim.swept && seats[victim.identity.seat].swept >= victim.identity.life) victim.swept = after;
  }
}

// Reads more of a victim's domains only while all that it reads are reclaimed, so that watching costs little.
void Stopwatch::drop_reclaimed(std::span<Victim> victims) {
  const auto cell = [&](DomainIndex index) { return Cell(layout_.domain(index).record(), layout_.salt()); };
  for (std::size_t window = 4, dropped = 1; dropped > 0; window *= 8) {
    for (const Victim& victim : victims) {
      if (!victim.revoked) continue;
      for (const DomainIndex index : std::span(victim.held).last(std::min(window, victim.held.size())))
        cell(index).request(*observer_);
    }
    observer_->fence();
    dropped = 0;
    for (Victim& victim : victims) {
      if (!victim.revoked) continue;
      std::size_t run = 0;
      for (; run < window && !victim.held.empty(); ++run, victim.held.pop_back()) {
        if (!unpack<Record>(cell(victim.held.back()).load(*observer_)).dirty) break;
      }
      dropped += run == window ? 1 : 0;
    }
  }
}

}  // namespace fablock::bench
