#include "region/quotas.hpp"

#include <cstring>

#include "fabric/access.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

using Banks = std::array<std::uint64_t, kMaxPeers / Layout::kSeatsInABank>;

enum QuotaWord : std::size_t { kPeers, kDomains, kSize, kDefaultSize, kQuotaWords };

// Each quota is in the line twice, so that damage to one word loses nothing.
CheckedWord word_of(const Layout& layout, std::uint32_t stripe, std::size_t word) {
  constexpr unsigned kValueBits = 45;
  return {quotas_line(layout, stripe), word, kValueBits, layout.salt()};
}

void post_quotas(Fabric& fabric, const Layout& layout, std::uint32_t stripe, const Quotas& quotas) {
  const std::array<std::uint64_t, kQuotaWords> values{quotas.peers, quotas.domains, quotas.size,
                                                      quotas.default_size};
  Line line;
  for (std::size_t word = 0; word < line.size(); ++word)
    word_of(layout, stripe, word).put(line, values.at(word % kQuotaWords));
  post_line(fabric, quotas_line(layout, stripe), line);
}

// It writes no word of a later bank, so a write that lands late closes none.
void post_banks(Fabric& fabric, const Layout& layout, std::uint32_t stripe, std::uint32_t open_seats) {
  const std::vector<std::uint64_t> set(open_seats / Layout::kSeatsInABank, ~std::uint64_t{0});
  const Address first = banks_of(layout, stripe);
  const std::span bytes = std::as_bytes(std::span(set));
  fabric.refresh_edges({first, first + bytes.size()});
  fabric.store(first, bytes);
  fabric.flush(first, bytes.size());
}

}  // namespace

Quotas highest_quotas(const Layout& layout) {
  const Geometry& geometry = layout.geometry();
  return {.peers = layout.for_servers() ? geometry.seats : geometry.seats - geometry.tool_seats,
          .domains = geometry.domains,
          .size = geometry.size};
}

void request_quotas(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  if (layout.for_servers()) request_line(fabric, quotas_line(layout, stripe));
}

Quotas load_quotas(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  if (!layout.for_servers()) return highest_quotas(layout);
  return decode_quotas(layout, stripe, load_line(fabric, quotas_line(layout, stripe)));
}

Quotas decode_quotas(const Layout& layout, std::uint32_t stripe, const Line& line) {
  Quotas quotas = highest_quotas(layout);
  const auto get = [&](QuotaWord word, std::uint64_t otherwise) {
    const auto first = word_of(layout, stripe, word).get(line);
    const auto second = word_of(layout, stripe, word + kQuotaWords).get(line);
    quotas.damaged |= !first || !second;
    return std::max(first, second).value_or(otherwise);
  };
  quotas.peers = std::min<std::uint64_t>(get(kPeers, quotas.peers), quotas.peers);
  quotas.domains = std::min<std::uint64_t>(get(kDomains, quotas.domains), quotas.domains);
  quotas.size = get(kSize, quotas.size);
  quotas.default_size = get(kDefaultSize, 0);
  return quotas;
}

Quotas read_quotas(Fabric& fabric, const Layout& layout) {
  if (!layout.for_servers()) return highest_quotas(layout);
  return decode_quotas(layout, 0, read_line(fabric, quotas_line(layout, 0)));
}

void request_banks(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  if (layout.for_servers()) fabric.invalidate(banks_of(layout, stripe), kBanksBytes);
}

std::uint32_t load_open_seats(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  if (!layout.for_servers()) return layout.seats();
  std::array<std::byte, kBanksBytes> banks;
  fabric.load(banks_of(layout, stripe), banks);
  return decode_open_seats(layout, banks);
}

// Anything but zero counts as set, so damage by path, which reads as garbage, can only open seats.
std::uint32_t decode_open_seats(const Layout& layout, std::span<const std::byte> banks) {
  Banks words;
  std::memcpy(words.data(), banks.data(), sizeof words);
  std::uint32_t count = words.size();
  while (count > 0 && words.at(count - 1) == 0) --count;
  return std::max(count * Layout::kSeatsInABank, layout.first_open_seats());
}

std::uint32_t read_open_seats(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  if (!layout.for_servers()) return layout.seats();
  request_banks(fabric, layout, stripe);
  fabric.fence();
  return load_open_seats(fabric, layout, stripe);
}

void write_quotas(Fabric& fabric, const Layout& layout, const Quotas& quotas) {
  const auto open_seats_on = [&](std::uint32_t stripe) {
    fabric.catch_up(banks_of(layout, stripe));
    post_banks(fabric, layout, stripe, layout.seats_to_open_for(quotas.peers));
  };
  for (std::uint32_t stripe = 1; stripe < layout.geometry().stripes; ++stripe) {
    open_seats_on(stripe);  // [banks-everywhere]
    post_quotas(fabric, layout, stripe, quotas);
  }
  fabric.complete();
  open_seats_on(0);
  fabric.fence();
  post_quotas(fabric, layout, 0, quotas);
  fabric.complete();
}

void format_quotas(Fabric& fabric, const Layout& layout, const Quotas& quotas) {
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    for (std::size_t offset = 0; offset < kBanksBytes; offset += kLineBytes)
      post_line(fabric, banks_of(layout, stripe) + offset, {});
  }
  fabric.fence();
  write_quotas(fabric, layout, quotas);
}

void mend_quotas(Fabric& fabric, const Layout& layout, DomainIndex highest) {
  if (!layout.for_servers()) return;
  std::optional<Quotas> sound;
  std::uint32_t open_seats = 0;
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    const Quotas found = decode_quotas(layout, stripe, read_line(fabric, quotas_line(layout, stripe)));
    open_seats = std::max(open_seats, read_open_seats(fabric, layout, stripe));
    if (found.damaged) continue;
    const Quotas known = sound.value_or(found);
    sound = {std::max(known.peers, found.peers), std::max(known.domains, found.domains),
             std::max(known.size, found.size), known.default_size};
  }
  Quotas quotas = sound.value_or(read_quotas(fabric, layout));
  quotas.domains = std::max(quotas.domains, highest);
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe)
    post_banks(fabric, layout, stripe, open_seats);
  fabric.fence();
  write_quotas(fabric, layout, quotas);
}

std::string remedy_for_quota(const Layout& layout, std::string_view option) {
  return layout.for_servers() ? text("; `fablock resize ", option, "` raises that") : std::string();
}

}  // namespace fablock::detail
