// Asks every machine of a cluster what it holds.
#pragma once

#include "server/machine/calls.hpp"

namespace fablock::detail::server::machine {

using Listings = std::map<std::string, Result<Listing>>;

// Asks those that `listings` lacks, all at once.
void add_listings(Listings& listings, const std::vector<std::string>& addresses, const word::Secret& secret,
                  RemoteMachine::Measure measure);

// What one mirror says of itself. A server of an earlier release answers for its own stripe, whichever that
// is.
mirror::Status ask_mirror(const std::string& address, std::uint32_t stripe, const word::Secret& secret);

// Whether the machine at that address says that it runs that mirror of that region.
bool serves(const std::string& address, const Holding& mirror, std::uint64_t region,
            const word::Secret& secret);

struct Survey {
  Label label;
  Atlas atlas;  // The machines' own, and what their mirrors say, merged.
  // One for each of the atlas's machines. A server of another region gives an error.
  Listings machines;
};

// The URL means the region that most of its addresses answer for, and most of them must be known to that
// region's machines. If none answers, it fails as the first did. Those in `known` are not asked again.
Survey survey(const std::string& url, const word::Secret& secret,
              RemoteMachine::Measure measure = RemoteMachine::Measure::yes, Listings known = {});

}  // namespace fablock::detail::server::machine
