// How the job of timekeeper passes to a peer that is fitter for it.
//
// A timekeeper that has a handicap shows it in one word. A peer with a smaller one writes its own there as a
// bid, and the timekeeper then resigns. So the job is never left vacant only because nobody is fit. The word
// is a hint: whatever it says, a peer takes over only as region_clock.hpp describes.
#pragma once

#include "membership/member.hpp"

namespace fablock::detail {

struct Handicap {
  // A stripe that the peer cannot reach counts most, since its rows would never expire. Then comes a lease
  // that is longer than the region's, for which a paused timekeeper would keep a column's lock.
  static Handicap of(const Member& member) {
    constexpr std::chrono::seconds kSilence{2};
    constexpr unsigned kStripesAt = 40;
    std::uint64_t size = member.lease > member.layout.geometry().dead_after ? member.lease.count() : 0;
    for (std::uint32_t stripe = 1; stripe < member.layout.geometry().stripes; ++stripe)
      size += std::uint64_t{member.pool.silent_for(stripe, kSilence)} << kStripesAt;
    return {size};
  }

  // A fence comes between these two.
  static void request(Fabric& fabric) { request_line(fabric, kLine); }
  static Handicap load(Fabric& fabric) {
    const std::uint64_t word = load_line(fabric, kLine)[0];
    return {word >> 1, (word & 1) != 0};
  }
  void write(Fabric& fabric) const {
    write_word(fabric, kLine, size << 1 | std::uint64_t{is_bid});
    fabric.complete();
  }

  bool operator==(const Handicap&) const = default;

  static constexpr Address kLine = Layout::catalogue(56);

  std::uint64_t size = 0;
  bool is_bid = false;
};

}  // namespace fablock::detail
