#include "steward/read_ahead.hpp"

namespace fablock::detail {
namespace {

// The first verdict has a whole epoch, and any may be a little longer than usual.
constexpr std::size_t kSpareBytes = 8;
constexpr double kMargin = 1.125;
constexpr std::size_t kBytesEarnedByARun = 8;
// So the parcels of a light load are always read ahead.
constexpr std::size_t kFreeBytes = 16;
constexpr std::size_t kParcelsSaved = 4;
// How many parcels it takes to follow a change to shorter verdicts, and to longer waits.
constexpr int kParcelsToShrink = 4, kParcelsToSlow = 32;

}  // namespace

std::size_t ReadAhead::guess(std::size_t runs) const {
  const auto usual = static_cast<std::size_t>(static_cast<double>(runs) * bytes_of_a_run_ * kMargin);
  return std::min(kSpareBytes + usual, runs * RunVerdict::kBytes);
}

bool ReadAhead::allows(Duration age, std::size_t bytes) {
  const std::size_t cost = bytes - std::min(bytes, kFreeBytes);
  if (age < least_age_ || cost > saved_bytes_) return false;
  saved_bytes_ -= cost;
  return true;
}

void ReadAhead::note_cut(std::size_t runs) {
  const std::size_t earned = runs * kBytesEarnedByARun;
  saved_bytes_ = std::min(saved_bytes_ + earned, std::max(kMostSavedBytes, kParcelsSaved * earned));
}

void ReadAhead::note_judged(Duration age) {
  least_age_ = std::min(age * 3 / 4, least_age_ + (age - least_age_) / kParcelsToSlow);
}

void ReadAhead::note_verdicts(std::size_t runs, std::size_t bytes) {
  const double sample = static_cast<double>(bytes) / static_cast<double>(runs);
  bytes_of_a_run_ =
      bytes > guess(runs) ? sample : bytes_of_a_run_ + (sample - bytes_of_a_run_) / kParcelsToShrink;
}

}  // namespace fablock::detail
