#include "daemon/steward_crews.hpp"

#include "platform/threads.hpp"

namespace fablock::detail {

StewardCrews::StewardCrews(const StewardServiceOptions& options, std::size_t stripes) {
  constexpr std::size_t kCoresForACrew = 4, kMostCrews = 4;
  const std::size_t count =
      std::clamp<std::size_t>(std::min(usable_cores() / kCoresForACrew, stripes), 1, kMostCrews);
  while (crews_.size() < count) crews_.emplace_back(options);
}

void StewardCrews::set_lead(std::uint32_t stripe, std::uint64_t term) {
  const auto leads_of = [this](const StewardService& crew) { return std::ranges::count(crew_of_, &crew); };
  StewardService*& crew = crew_of_.at(stripe);
  if (crew == nullptr) crew = &*std::ranges::min_element(crews_, {}, leads_of);
  crew->set_lead(stripe, term);
  if (term == StewardService::kNotLeading) crew = nullptr;
}

void StewardCrews::stop(Time deadline) {
  for (StewardService& crew : crews_) crew.stop(Time::min());  // So that they all leave at once.
  for (StewardService& crew : crews_) crew.stop(deadline);
}

}  // namespace fablock::detail
