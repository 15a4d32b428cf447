// The limits of a region that is made for servers. Its layout is the largest, so they can rise while it runs.
//
// The quotas are policy: they say what a joiner, a creation or a growth is refused. The banks are for safety.
// Each stripe has a word for each bank of seats, which a resize sets and nobody clears. The seats of the
// banks that are set are `open`, and only their slots and mailboxes need be read. spec/banks.pml is the
// model.
//
//   resize      set the banks of the other stripes;  then those of stripe 0;  then raise the quotas
//   a joiner    takes only a seat that stripe 0 shows as open
//   a repairer  writes its flag and signs;  then reads its stripe's banks, and the slots of the open seats
//
// Invariants:
//   G1  A repairer, or an office, reads a seat's slot, or that seat sees its signs (I8).
//   G2  A slot that was never written counts as idle only through a server, whose checksums cover it.
//   G3  A domain's index, and so its stripe, never changes.
//
// Any other region has its geometry for its quotas, and all its seats are open. Nothing here then reads it.
#pragma once

#include "region/layout.hpp"

namespace fablock::detail {

struct Quotas {
  std::uint32_t peers = 0;
  std::uint32_t domains = 0;
  std::uint64_t size = 0;          // In a region for servers, of all the domains' extents together.
  std::uint64_t default_size = 0;  // Of a domain. 0 means the share that the catalogue has worked out.
  bool damaged = false;            // What could not be read is the most that the layout allows.

  bool operator==(const Quotas&) const = default;
};

// The most that the layout allows.
Quotas highest_quotas(const Layout& layout);

// Stripe 0 has the quotas that count. Each other stripe has a copy, which only bounds its steward's surveys.
inline Address quotas_line(const Layout& layout, std::uint32_t stripe) {
  return stripe * layout.stripe_bytes() + Layout::catalogue(47);
}
inline constexpr std::size_t kBanksBytes = kMaxPeers / Layout::kSeatsInABank * sizeof(std::uint64_t);
inline Address banks_of(const Layout& layout, std::uint32_t stripe) {
  return stripe * layout.stripe_bytes() + Layout::catalogue(0);
}

// Each load needs its request and a fence.
void request_quotas(Fabric& fabric, const Layout& layout, std::uint32_t stripe = 0);
Quotas load_quotas(Fabric& fabric, const Layout& layout, std::uint32_t stripe = 0);
Quotas decode_quotas(const Layout& layout, std::uint32_t stripe, const Line& line);
Quotas read_quotas(Fabric& fabric, const Layout& layout);

void request_banks(Fabric& fabric, const Layout& layout, std::uint32_t stripe);
std::uint32_t load_open_seats(Fabric& fabric, const Layout& layout, std::uint32_t stripe);
std::uint32_t decode_open_seats(const Layout& layout, std::span<const std::byte> banks);
std::uint32_t read_open_seats(Fabric& fabric, const Layout& layout, std::uint32_t stripe);

// Opens the seats that these quotas need, and then writes them. It returns once all has landed. It is for the
// owner of the catalogue's lock, or a region that nobody has open.
void write_quotas(Fabric& fabric, const Layout& layout, const Quotas& quotas);
// The same over garbage, for a format.
void format_quotas(Fabric& fabric, const Layout& layout, const Quotas& quotas);
// For a restore, whose stripes may be of different ages. No quota falls, and they cover the indices in use.
void mend_quotas(Fabric& fabric, const Layout& layout, DomainIndex highest);

// What a refusal at a quota ends with. `option` is that of the command, such as "--peers".
std::string remedy_for_quota(const Layout& layout, std::string_view option);

}  // namespace fablock::detail
