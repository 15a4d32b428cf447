// The work of the steward beside a server, which is spread over a few threads on a large machine.
//
// A *crew* is a StewardService. One core commits about two million rows a second, and each thread that is
// woken for a part of them costs more. So a small machine has one crew, whatever it leads.
#pragma once

#include <deque>

#include "daemon/steward_service.hpp"

namespace fablock::detail {

class StewardCrews {
 public:
  // The server may come to lead so many stripes.
  StewardCrews(const StewardServiceOptions& options, std::size_t stripes);

  // As in StewardService. A new lead goes to the crew that has fewest.
  void set_lead(std::uint32_t stripe, std::uint64_t term);
  void stop(Time deadline);

 private:
  std::deque<StewardService> crews_;
  std::array<StewardService*, word::kMaxStripes> crew_of_{};  // Null unless the server leads that stripe.
};

}  // namespace fablock::detail
