// Counts the stripes of one cluster that this machine leads, whichever processes serve them.
//
// A leader holds an idle socket with an abstract name, so a server that dies leaves nothing behind. Any user
// can take such a name, and a server may be forbidden to. That only changes which mirror leads. Thread-safe.
#pragma once

#include <mutex>
#include <vector>

#include "platform/descriptor.hpp"

namespace fablock::detail::server::mirror {

class MachineLeads {
 public:
  MachineLeads(const std::string& cluster, std::size_t stripes);

  void note_lead(std::uint32_t stripe, bool leads);
  // Each mirror must call this now and then, since its own lead only shows from then on.
  unsigned count_beside(std::uint32_t stripe);

 private:
  struct Stripe {
    std::string name;
    bool leads = false;
    Descriptor socket{};
  };

  std::mutex mutex_;
  std::vector<Stripe> stripes_;
};

}  // namespace fablock::detail::server::mirror
