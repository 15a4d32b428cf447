#include "fabric/shim/cost.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kSeatsPerLine = 8;
constexpr std::size_t kUsualBatch = 64;

}  // namespace

Latency latency_of(Profile profile) {
  if (profile == Profile::free) return {Duration::zero(), Duration::zero()};
  return {kFirstLine, profile == Profile::serial ? kFirstLine : kStreamedLine};
}

Costs costs_of(Latency latency) {
  return {.cheap_batches = 4 * latency.next_line <= latency.first_line,
          .access = latency.first_line,
          .next_line = latency.next_line};
}

Duration revocation_read_cost(Profile profile, std::size_t seats) {
  if (seats == 0) return Duration::zero();
  const Latency latency = latency_of(profile);
  return latency.first_line + latency.next_line * static_cast<Duration::rep>((seats - 1) / kSeatsPerLine);
}

CostModel::CostModel(const PoolSpec& spec) : profile_(spec.profile), map_(spec) {
  announcing_.reserve(kUsualBatch);
  announced_.reserve(kUsualBatch);
}

Duration CostModel::first_read(Address line) {
  if (announced(line)) return price(line, last_read_);
  // A line that nobody asked for ahead travels alone, and the batch is over.
  announced_.clear();
  last_read_ = kNoLine;
  return price(line, last_read_);
}

void CostModel::announce(Address first, Address end) {
  if (!announcing_.empty() && announcing_.back().end == first) {
    announcing_.back().end = end;
  } else {
    announcing_.push_back({first, end});
  }
}

void CostModel::fence() {
  if (announcing_.empty() && last_write_ == kNoLine) return;
  announced_.swap(announcing_);
  announcing_.clear();
  last_write_ = last_read_ = kNoLine;
  cursor_ = 0;
}

bool CostModel::announced(Address line) {
  for (std::size_t tried = 0; tried < announced_.size(); ++tried) {
    if (announced_[cursor_].first <= line && line < announced_[cursor_].end) return true;
    if (++cursor_ == announced_.size()) cursor_ = 0;
  }
  return false;
}

}  // namespace fablock::detail
