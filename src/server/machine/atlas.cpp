#include "server/machine/atlas.hpp"

#include <set>

#include "platform/hash.hpp"

namespace fablock::detail::server::machine {
namespace {

std::vector<std::string> sorted_machines(const Atlas& atlas, bool with_drained) {
  std::set<std::string> found;
  for (const auto& stripe : atlas.stripes) {
    for (const Whereabouts& mirror : stripe) found.insert(mirror.address);
  }
  for (const auto& [address, count] : atlas.comings_and_goings) {
    if (with_drained || count % 2 == 1) found.insert(address);
  }
  return {found.begin(), found.end()};
}

}  // namespace

std::uint64_t place_of(const std::string& address) { return hash(std::as_bytes(std::span(address))); }

bool Whereabouts::merge(const Whereabouts& other) {
  const bool is_newer = std::tie(other.era, other.moves) > std::tie(era, moves);
  if (other.address != address) return is_newer && (*this = other, true);
  if (is_newer) std::tie(era, moves) = std::tie(other.era, other.moves);
  return other.placed && !std::exchange(placed, true);
}

Atlas Atlas::take(word::Reader& reader) {
  const auto take_address = [&reader] {
    std::string address = reader.take_text();
    if (!attempt([&] { word::split_address(address); }))
      word::Reader::malformed("an address is not HOST:PORT");
    return address;
  };
  const std::uint64_t count = reader.take_varint();
  if (count > word::kMaxStripes) word::Reader::malformed("an atlas has too many stripes");
  Atlas atlas{decltype(stripes)(count)};
  for (auto& stripe : atlas.stripes) {
    for (Whereabouts& mirror : stripe) {
      mirror = {take_address(), reader.take<std::uint64_t>(), reader.take<std::uint32_t>(),
                reader.take<std::uint8_t>() != 0};
    }
  }
  for (std::uint64_t left = reader.take_varint(); left > 0; --left) {
    const std::string address = take_address();
    atlas.comings_and_goings[address] = reader.take<std::uint32_t>();
  }
  return atlas;
}

void Atlas::put(Bytes& message) const {
  word::put_varint(message, stripes.size());
  for (const auto& stripe : stripes) {
    for (const Whereabouts& mirror : stripe) {
      word::put_text(message, mirror.address);
      word::put(message, mirror.era, mirror.moves, static_cast<std::uint8_t>(mirror.placed));
    }
  }
  word::put_varint(message, comings_and_goings.size());
  for (const auto& [address, count] : comings_and_goings) {
    word::put_text(message, address);
    word::put(message, count);
  }
}

Addresses Atlas::addresses(std::uint32_t stripe) const {
  Addresses found;
  std::ranges::transform(stripes.at(stripe), found.begin(), &Whereabouts::address);
  return found;
}

word::StripeAddresses Atlas::all_addresses() const {
  word::StripeAddresses all;
  for (std::uint32_t stripe = 0; stripe < stripes.size(); ++stripe) {
    const Addresses its = addresses(stripe);
    all.emplace_back(its.begin(), its.end());
  }
  return all;
}

std::vector<std::string> Atlas::machines() const { return sorted_machines(*this, /*with_drained=*/false); }

std::vector<std::string> Atlas::machines_ever() const {
  return sorted_machines(*this, /*with_drained=*/true);
}

bool Atlas::has_grown() const {
  const auto has_placed = [](const auto& stripe) {
    return std::ranges::any_of(stripe, &Whereabouts::placed);
  };
  return !comings_and_goings.empty() || std::ranges::any_of(stripes, has_placed);
}

bool Atlas::merge(const Atlas& other) {
  bool changed = stripes.empty() && !other.stripes.empty();
  if (changed) stripes = other.stripes;
  for (std::size_t stripe = 0; stripe < std::min(stripes.size(), other.stripes.size()); ++stripe) {
    for (Number number = 0; number < mirror::kMirrors; ++number)
      changed |= stripes[stripe][number].merge(other.stripes[stripe][number]);
  }
  for (const auto& [address, count] : other.comings_and_goings) {
    std::uint32_t& own = comings_and_goings[address];
    changed |= count > std::exchange(own, std::max(own, count));
  }
  return changed;
}

// A mirror may hear of another's start from the third, and then does not know its address yet.
bool Atlas::merge(const mirror::Status& status) {
  const mirror::Report& report = status.numbers.report;
  bool changed = false;
  for (Number number = 0; number < mirror::kMirrors; ++number) {
    const mirror::Start& start = report.starts[number];
    if (start.place != place_of(status.addresses[number])) continue;
    changed |= stripes.at(report.stripe)[number].merge(
        {status.addresses[number], mirror::era_of(report.term), start.moves});
  }
  return changed;
}

// A machine that is drained skips the count with which it may be joining at the same moment.
bool Atlas::set_member(const std::string& machine, bool belongs) {
  std::uint32_t& count = comings_and_goings[machine];
  if (count != 0 && (count % 2 == 1) == belongs) return false;
  count += count == 0 && !belongs ? 2 : 1;
  return true;
}

}  // namespace fablock::detail::server::machine
