#include "steward/gathering.hpp"

#include <utility>

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

constexpr int kLooksInAStep = 2;
// These are for one steward on a machine of so many cores. It gathers longest once it is fully loaded.
constexpr double kCoresOfAMachine = 4;
constexpr Duration kLongest = 6ms, kShortestInACrowd = 1500us;
constexpr double kRowsInASecondOfAFullLoad = 200'000;

double fullness_of(double rows_a_second) { return std::min(rows_a_second / kRowsInASecondOfAFullLoad, 1.0); }

}  // namespace

// Senders that ask only once in a step lose little by the wait, and a few senders are not made to wait.
void Gathering::note_load(std::uint32_t senders, double rows_a_second) {
  const bool has_a_crowd = senders >= kCrowd;
  tell_machine(has_a_crowd, rows_a_second);
  const Duration step = step_among(senders), longest = std::min(step / kLooksInAStep, kLongest);
  auto wanted = fullness_of(rows_a_second) * longest;
  if (machine_ != nullptr && has_a_crowd) {
    const double smallness = kCoresOfAMachine / machine_->cores;
    const double fullness = fullness_of(smallness * static_cast<double>(machine_->rows_a_second));
    const auto of_machine = std::max(fullness * longest, 1.0 * kShortestInACrowd);
    const auto its_share = smallness * static_cast<double>(machine_->with_a_crowd) * of_machine;
    wanted = std::clamp(its_share, wanted, 1.0 * step);
  }
  is_loaded_ = has_a_crowd && length_ >= longest / 4;
  length_ += (std::chrono::duration_cast<Duration>(wanted) - length_) / 4;
}

void Gathering::tell_machine(bool has_a_crowd, double rows_a_second) {
  if (machine_ == nullptr) return;
  const std::int64_t crowds = has_a_crowd ? 1 : 0, rows = std::llround(rows_a_second);
  machine_->with_a_crowd += crowds - std::exchange(told_crowds_, crowds);
  machine_->rows_a_second += rows - std::exchange(told_rows_, rows);
}

}  // namespace fablock::detail
