#include "wire/url.hpp"

#include <algorithm>
#include <charconv>

#include "wire/messages.hpp"

namespace fablock::detail::word {
namespace {

bool is_port(std::string_view digits) {
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  return error == std::errc{} && end == digits.end();
}

std::vector<std::string> split(std::string_view list, char separator) {
  std::vector<std::string> items;
  std::istringstream rest(std::string(list) + separator);
  for (std::string item; std::getline(rest, item, separator);) {
    items.push_back(is_remote(item) ? item.substr(kScheme.size()) : item);
  }
  return items;
}

}  // namespace

HostAndPort split_address(std::string_view address) {
  const std::size_t colon = address.rfind(':');
  if (colon == std::string::npos || colon == 0 || !is_port(address.substr(colon + 1))) {
    fail(Errc::invalid_argument, "a word server's address is HOST:PORT, not \"", address, "\"");
  }
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {std::string(host), std::string(address.substr(colon + 1))};
}

StripeAddresses parse_url(std::string_view url) {
  StripeAddresses stripes;
  for (const std::string& stripe : split(url, ',')) {
    const std::vector<std::string>& mirrors = stripes.emplace_back(split(stripe, '+'));
    if (stripes.size() > kMaxStripes)
      fail(Errc::invalid_argument, "a region has at most ", kMaxStripes, " stripes");
    if (mirrors.size() > kMaxMirrors)
      fail(Errc::invalid_argument, "a stripe has at most ", kMaxMirrors, " mirrors");
    for (const std::string& address : mirrors) {
      split_address(address);
      if (std::ranges::count(mirrors, address) > 1) {
        fail(Errc::invalid_argument, address, " is named twice among a stripe's mirrors");
      }
    }
  }
  return stripes;
}

std::string url_of(const StripeAddresses& stripes) {
  std::string url(kScheme);
  for (const std::vector<std::string>& mirrors : stripes) {
    if (&mirrors != &stripes.front()) url += ',';
    for (const std::string& address : mirrors)
      url.append(&address == &mirrors.front() ? "" : "+").append(address);
  }
  return url;
}

std::vector<std::string> distinct_addresses(const StripeAddresses& stripes) {
  std::vector<std::string> distinct;
  for (const std::vector<std::string>& mirrors : stripes) {
    for (const std::string& address : mirrors) {
      if (std::ranges::count(distinct, address) == 0) distinct.push_back(address);
    }
  }
  return distinct;
}

bool shares_addresses(const StripeAddresses& stripes) {
  std::size_t named = 0;
  for (const std::vector<std::string>& mirrors : stripes) named += mirrors.size();
  return distinct_addresses(stripes).size() < named;
}

}  // namespace fablock::detail::word
