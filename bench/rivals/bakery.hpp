// Lamport's bakery, with its two full scans. A waiter polls only the peer just ahead of it.
#pragma once

#include <algorithm>

#include "bench/rivals/flags.hpp"

namespace fablock::bench {

class Bakery : public Exclusion {
 public:
  explicit Bakery(const Flags& flags) : flags_(flags) {}
  static std::uint32_t lines(std::uint32_t seats) { return seats; }

  bool enter(detail::Pace& pace) override {
    flags_.write(flags_.member().seat, kChoosing);
    std::uint64_t ticket = kChoosing;
    scan([&](Seat, std::uint64_t theirs) { return ticket = std::max(ticket, theirs), true; });
    flags_.write(flags_.member().seat, ++ticket);
    flags_.announced();

    const Place mine{ticket, flags_.member().seat};
    std::vector<Place> ahead;
    const bool scanned = scan([&](Seat seat, std::uint64_t theirs) {
      for (; theirs == kChoosing; theirs = flags_.read(seat)) {
        if (!pace.pause()) return false;
      }
      if (theirs != 0 && Place{theirs, seat} < mine) ahead.emplace_back(theirs, seat);
      return true;
    });
    if (!scanned) return false;

    // The nearest may give up or die rather than be served, so the others need one more look each.
    std::ranges::sort(ahead, std::greater{});
    for (const auto& [theirs, seat] : ahead) {
      for (pace.moved(); flags_.read(seat) == theirs;) {
        if (!pace.pause()) return false;
      }
    }
    return true;
  }

  void leave() override { flags_.write(flags_.member().seat, 0); }

 private:
  static constexpr std::uint64_t kChoosing = 1;  // Tickets start above it.
  using Seat = detail::Seat;
  using Place = std::pair<std::uint64_t, Seat>;

  template <class Visit>
  bool scan(Visit&& visit) {
    flags_.member().keep_roster_recent();
    std::vector<Seat> seats = flags_.member().roster.present_seats();
    std::erase(seats, flags_.member().seat);
    for (const Seat seat : seats) flags_.request(seat);
    flags_.fence();
    return std::ranges::all_of(seats, [&](Seat seat) { return visit(seat, flags_.load(seat)); });
  }

  Flags flags_;
};

}  // namespace fablock::bench
