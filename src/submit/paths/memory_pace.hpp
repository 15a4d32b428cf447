// On memory: when a sender next polls and sends. Each packet uses up a part of a round, by the offices that
// it touches, so a lone row waits little.
#pragma once

#include "steward/round.hpp"
#include "submit/pacing.hpp"

namespace fablock::detail {

class MemoryPace {
 public:
  void note_crowd(std::uint32_t peers) { round_ = round_among(peers); }
  // Of so many offices, it has polled some and sent to some.
  void note_packet(Time now, std::uint32_t offices, std::uint32_t polled, std::uint32_t sent_to,
                   Duration usual_wait) {
    if (sent_to != 0) last_rows_ = now;
    // Where cores are short, the waits grow, and fewer parcels leave more of them for the rows.
    const Duration round = std::max(round_, std::min(usual_wait / 3, pacing::kLazyTick));
    next_send_ = now + std::max(round * (polled + sent_to) / (2 * offices), pacing::backoff({}));
    next_poll_ =
        std::max({next_send_, last_rows_ + std::max(round_ / 4, std::min(usual_wait / 2, pacing::kLazyTick)),
                  now + std::min((now - last_rows_) / 2, pacing::kLazyTick)});
  }

  // Between the packets of a sender that has rows for every office.
  Duration round() const { return round_; }
  Time next_send() const { return next_send_; }
  // If no rows wait.
  Time next_poll() const { return next_poll_; }

 private:
  Duration round_{};
  Time last_rows_{}, next_send_{}, next_poll_{};
};

}  // namespace fablock::detail
