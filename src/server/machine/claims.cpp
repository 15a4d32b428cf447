#include "server/machine/claims.hpp"

#include "server/io/reception.hpp"

namespace fablock::detail::server::machine {
namespace {

using mirror::kMirrors;
using mirror::kNobody;

Atlas atlas_of(const mirror::Place& place, std::optional<std::uint32_t> stripes) {
  const word::StripeAddresses url = word::parse_url(place.cluster);
  Atlas atlas;
  for (const std::vector<std::string>& mirrors : url) {
    if (mirrors.size() != kMirrors) {
      fail(Errc::invalid_argument, "--cluster must join three mirrors with + for each stripe, and has ",
           mirrors.size(), " for stripe ", atlas.stripes.size());
    }
    atlas.stripes.push_back({{{mirrors[0]}, {mirrors[1]}, {mirrors[2]}}});
  }
  if (place.stripe >= url.size()) fail(Errc::invalid_argument, "--cluster has no stripe ", *place.stripe);
  if (stripes && url.size() == 1 && !place.stripe) atlas.stripes.resize(*stripes, {atlas.stripes.front()});
  if (stripes && atlas.stripes.size() != *stripes)
    fail(Errc::invalid_argument, "the region has ", *stripes, " stripes, and --cluster names ", url.size());
  return atlas;
}

std::string port_after(const std::string& address, std::size_t steps) {
  return text(address.substr(0, address.rfind(':') + 1),
              std::stoul(word::split_address(address).port) + steps);
}

void require_callable(const std::string& address) {
  const tcp::endpoint found = resolve(address);
  if (found.port() == 0 || found.address().is_unspecified()) {
    fail(Errc::invalid_argument, "others cannot call ", address,
         ": give --listen or --advertise the address at which others call this machine");
  }
}

}  // namespace

Claims::Claims(const mirror::Place& place, const std::string& listen, std::optional<std::uint32_t> stripes) {
  if (!word::is_remote(place.cluster))
    fail(Errc::invalid_argument, place.joins ? "--join" : "--cluster", " takes tcp://A+B+C, not ",
         place.cluster);
  const std::string& own = place.advertised.empty() ? listen : place.advertised;
  if (place.joins) {
    require_callable(own);
    doors.push_back({own, listen, std::nullopt});
    return;
  }
  atlas = atlas_of(place, stripes);
  for (std::uint32_t stripe = 0; stripe < atlas.stripes.size(); ++stripe) {
    const Addresses addresses = atlas.addresses(stripe);
    const Number number =
        place.mirror != kNobody ? place.mirror : std::ranges::find(addresses, own) - addresses.begin();
    if (number == kNobody || place.stripe.value_or(stripe) != stripe) continue;
    const std::string& address = (mirrors[stripe] = {{stripe, number}, addresses}).address();
    if (const auto known = std::ranges::find(doors, address, &Door::address); known != doors.end()) {
      known->stripe.reset();
    } else {
      doors.push_back({address, listen.empty() ? address : port_after(listen, doors.size()), stripe});
    }
  }
  if (doors.empty()) {
    fail(Errc::invalid_argument, "--cluster has no mirror at ", own,
         ": give --mirror, or --join for a new machine");
  }
  for (std::uint32_t stripe = 0; stripe < atlas.stripes.size(); ++stripe) {
    for (const std::string& address : atlas.addresses(stripe)) {
      if (!has_door(address) || (mirrors.contains(stripe) && mirrors[stripe].address() == address)) continue;
      fail(Errc::invalid_argument, "--cluster names ", address,
           " twice, once for a mirror that this process ", "would not serve: give --listen ", address,
           " in place of --mirror and --stripe");
    }
  }
}

}  // namespace fablock::detail::server::machine
