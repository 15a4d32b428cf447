// Decides what a sender's polls read of parcels that it does not yet know to be judged. A server offers only
// plain reads, so the verdicts that save a round trip are read on a guess, and a wrong guess wastes their
// bytes. Only speed rests on it. journal/small-answers.md has the reasons and the measurements.
#pragma once

#include "steward/verdict.hpp"

namespace fablock::detail {

class ReadAhead {
 public:
  // How many bytes to read for the verdicts of so many runs. It is seldom too few.
  std::size_t guess(std::size_t runs) const;
  // Whether a poll should read so many for a parcel of that age. If so, they are counted as spent.
  bool allows(Duration age, std::size_t bytes);

  void note_cut(std::size_t runs);
  // The first poll that found a parcel judged had left at that age.
  void note_judged(Duration age);
  void note_verdicts(std::size_t runs, std::size_t bytes);

 private:
  static constexpr std::size_t kMostSavedBytes = 8 << 10;

  double bytes_of_a_run_ = RunVerdict::kBytes;
  // Few parcels are judged sooner. So reading no younger ones delays only some of the quickest.
  Duration least_age_{};
  // Each run adds to it, so a backlog cannot make the answers larger. Rare stalls draw on what is saved.
  std::size_t saved_bytes_ = kMostSavedBytes;
};

}  // namespace fablock::detail
