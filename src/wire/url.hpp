// The addresses of word servers.
#pragma once

#include <string>
#include <vector>

#include "platform/network.hpp"

namespace fablock::detail::word {

inline constexpr std::string_view kScheme = "tcp://";
inline constexpr std::size_t kMaxMirrors = 7;

inline bool is_remote(std::string_view region) { return region.starts_with(kScheme); }

// Takes HOST:PORT, with an IPv6 address in brackets. It looks no name up.
HostAndPort split_address(std::string_view address);

// Takes tcp://a:1+b:1+c:1,d:1+e:1+f:1, and gives the addresses of each stripe's mirrors.
using StripeAddresses = std::vector<std::vector<std::string>>;
StripeAddresses parse_url(std::string_view url);
std::string url_of(const StripeAddresses& stripes);

// Each address once, in the order in which they come.
std::vector<std::string> distinct_addresses(const StripeAddresses& stripes);
// Whether some address serves several stripes.
bool shares_addresses(const StripeAddresses& stripes);

}  // namespace fablock::detail::word
