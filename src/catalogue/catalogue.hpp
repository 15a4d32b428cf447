// The names of domains and their extents. Changes take the catalogue's own lock; look-ups take none.
#pragma once

#include <functional>

#include "lock/lock_table.hpp"

namespace fablock::detail {

// Set in a domain's cargo when an owner clears the dirty notice, so that a column's repair outlives the
// notice.
inline constexpr std::uint64_t kPassedOver = std::uint64_t{1} << (Cargo::kValueBits - 1);

// How many lines a column's rows have ever taken. The two bits above it are flags.
inline std::uint64_t tail_of(const Cargo& cargo) { return cargo.value & low_bits(Cargo::kValueBits - 2); }

struct DomainEntry {
  std::string name;
  DomainIndex index = 0;
  std::uint64_t generation = 0;  // Tells apart the domains that have used this index.
  Extent extent{};

  // What the record's cargo carries for as long as this domain exists.
  std::uint32_t stamp() const { return static_cast<std::uint32_t>(generation & low_bits(Cargo::kStampBits)); }
};

// Fails with Errc::invalid_argument, naming the fault, unless a domain may have this name.
void check_name(std::string_view name);

// Makes garbage into an empty catalogue, in a region that nobody can open yet.
void format_catalogue(Fabric& fabric, const Layout& layout);

// These need no seat.
std::optional<DomainEntry> find_domain(Fabric& fabric, const Layout& layout, std::string_view name);
std::optional<DomainEntry> domain_at(Fabric& fabric, const Layout& layout, DomainIndex index);
// No index above this one has ever had a domain, or has lock lines that can be read.
DomainIndex highest_index(Fabric& fabric, const Layout& layout);
// In order of index. A damaged entry fails with Errc::corrupt, or is described in `faults` and left out.
std::vector<DomainEntry> list_domains(Fabric& fabric, const Layout& layout,
                                      std::vector<std::string>* faults = nullptr);
// Describes each damaged line, each name that cannot be looked up, and any lost index or space.
std::vector<std::string> check_catalogue(Fabric& fabric, const Layout& layout);
// False once the domain has been deleted.
bool still_exists(Fabric& fabric, const Layout& layout, const DomainEntry& entry);

// Lock order: a live domain, then the catalogue, then an index that has no domain.
// Runs `body` under the catalogue's lock, while no domain is being made or deleted.
void with_catalogue(LockTable& locks, Time deadline, const std::function<void(Hold&)>& body);

// Finds the domain or makes it. A `size` of 0 means the default.
DomainEntry create_domain(LockTable& locks, std::string_view name, std::uint64_t size, Time deadline);
// Deletes the domain, whose lock is `hold`, and releases it with another stamp.
void delete_domain(LockTable& locks, const DomainEntry& entry, Hold hold, Time deadline);

}  // namespace fablock::detail
