// The names of domains and their extents. Nothing here needs a seat or a lock; writer.hpp makes the changes.
#pragma once

#include "catalogue/row_framing.hpp"
#include "fabric/access.hpp"
#include "lock/record.hpp"

namespace fablock::detail {

inline constexpr unsigned kPositionBits = 52;  // In a word of its own.
// A cargo's value is a tail, a Phase and Cargo::kCutShort.
inline constexpr unsigned kTailBits = Cargo::kTailBits;

// What the record's writer was in the middle of.
enum class Phase : std::uint8_t {
  none,
  writing,  // Changing plain bytes, or erasing the domain. Readers with no lock keep out: see raw/glance.hpp.
            // In a column, a row that another stripe decides: see column/promise.hpp.
  promising,  // Other columns may not have committed this column's last row yet: see column/promise.hpp.
  redo,       // A transaction: see column/redo.hpp.
};

inline Phase phase_of(const Cargo& cargo) { return static_cast<Phase>(cargo.value >> kTailBits & 3); }
inline Cargo with_phase(Cargo cargo, Phase phase) {
  cargo.value = (cargo.value & ~(std::uint64_t{3} << kTailBits)) |
                std::uint64_t{static_cast<std::uint8_t>(phase)} << kTailBits;
  return cargo;
}

// Where a column's next row goes. For the catalogue's own lock, the highest index whose lines are ready.
inline std::uint64_t tail_of(const Cargo& cargo) { return cargo.value & low_bits(kTailBits); }

// Whoever has missed this many epochs asks the catalogue, since the stamp may have come full circle.
inline constexpr Epoch kEpochsTrusted = (1U << Cargo::kStampBits) / 2;

struct DomainEntry {
  std::string name;
  DomainIndex index = 0;
  std::uint64_t generation = 0;  // Tells apart the domains that have used this index.
  Extent extent{};
  std::uint64_t origin = 0;  // The position of its first row. No deleted column had a higher one.
  bool dataset = false;
  RowFraming framing{};

  // How much of the extent, from its start, is the ring of rows. A dataset keeps its blocks in the rest.
  std::uint64_t ring_bytes() const;
  // The units of that ring, which is made of whole lines.
  std::uint64_t ring_units() const { return framing.units_in(ring_bytes() / kLineBytes * kLineBytes); }
  // What the record's cargo carries for as long as this domain exists.
  std::uint32_t stamp() const { return static_cast<std::uint32_t>(generation & low_bits(Cargo::kStampBits)); }
  // What it carries afterwards. It is far from the next domains' stamps, or a restore could take an old
  // stripe's leftovers for theirs.
  std::uint32_t vacant_stamp() const { return stamp() ^ 1U << (Cargo::kStampBits - 1); }
  // What it carries from before a growth until the next release, to make its owners look at the catalogue.
  std::uint32_t growing_stamp() const { return stamp() ^ 1U << (Cargo::kStampBits - 2); }
  // What an owner gives a record that it has found to be wrong.
  std::uint32_t foreign_stamp() const { return stamp() ^ 3U << (Cargo::kStampBits - 2); }
  bool owns(const Cargo& cargo) const { return cargo.stamp == stamp() || cargo.stamp == growing_stamp(); }
};

// Fails with Errc::invalid_argument, naming the fault, unless a domain may have this name.
void check_name(std::string_view name);
// Fails with Errc::invalid_argument if it is a dataset, which a call for columns would damage or misread.
void require_no_dataset(const DomainEntry& entry);

// These fail with Errc::corrupt if a damaged entry may be the one asked for.
std::optional<DomainEntry> find_domain(Fabric& fabric, const Layout& layout, std::string_view name);
// Whether each name may have a domain. They share their round trips.
std::vector<bool> may_exist(Fabric& fabric, const Layout& layout, std::span<const std::string> names);
std::optional<DomainEntry> domain_at(Fabric& fabric, const Layout& layout, DomainIndex index);
// Where the domain is now. Empty once it has been deleted.
std::optional<Extent> current_extent(Fabric& fabric, const Layout& layout, const DomainEntry& entry);
// It looks only at the index and the generation.
bool is_deleted(Fabric& fabric, const Layout& layout, const DomainEntry& entry);
// False once the domain has been deleted, or has grown. See LatestEntry.
bool still_exists(Fabric& fabric, const Layout& layout, const DomainEntry& entry);

// No index above this one has ever had a domain, or has lock lines that can be read.
DomainIndex highest_index(Fabric& fabric, const Layout& layout);
// In order of index. A damaged entry fails with Errc::corrupt, or is described in `faults` and left out.
std::vector<DomainEntry> list_domains(Fabric& fabric, const Layout& layout,
                                      std::vector<std::string>* faults = nullptr);
// Adds those from `first` up to `end`, in two round trips.
void list_batch(Fabric& fabric, const Layout& layout, DomainIndex first, DomainIndex end,
                std::vector<DomainEntry>& entries, std::vector<std::string>* faults);
// Describes each damaged line, each name that cannot be looked up, and any lost index or space.
std::vector<std::string> check_catalogue(Fabric& fabric, const Layout& layout);

}  // namespace fablock::detail
