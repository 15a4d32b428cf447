// The catalogue's root, entries and buckets. docs/catalogue-format.md describes them.
//
// The entries are the truth. The chains of names and the lists of free space only make it quick to search,
// and can always be built again from them. Whatever is read without the lock is made of checked words.
#pragma once

#include "catalogue/catalogue.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {

inline constexpr unsigned kIndexBits = 21;
inline constexpr unsigned kPageBits = 32;
inline constexpr unsigned kGenerationBits = 42;
static_assert(kMaxDomains <= low_bits(kIndexBits));

constexpr Address kRootLine = Layout::catalogue(31);
// The default size of a domain, once every stripe has set space aside for offers.
constexpr Address kShareLine = Layout::catalogue(32);
// It changes whenever an index that is not new gets a policy of retention, and the timekeeper then looks at
// every column again. It is zero until the first policy.
constexpr Address kRetentionBell = Layout::catalogue(48);
// Where the space for offers starts. The line after it has its neighbours. They lie in the stripe itself.
inline Address offers_line(const Layout& layout, std::uint32_t stripe) {
  return stripe * layout.stripe_bytes() + Layout::catalogue(33);
}

inline Address state_line(const Layout& layout, DomainIndex index) { return layout.entry(index); }
inline Address name_line(const Layout& layout, DomainIndex index) { return layout.entry(index) + kLineBytes; }
inline Address neighbours_line(const Layout& layout, DomainIndex index) {
  return layout.entry(index) + 2 * kLineBytes;
}

[[noreturn]] void fail_damaged_line(Address address);

// A change that was given up, and whose writes may still be on their way. See catalogue/unsettled.hpp.
struct Unsettled {
  Stripes stripes = 0;
  Seat seat = 0;
  Life life = 0;
};

struct Root {
  // No deleted domain had a higher epoch or position. New ones start here, so both rise for every name.
  Epoch epoch_floor = 0;
  std::uint64_t position_floor = 0;
  std::uint64_t creations = 0;   // Deals domains to the stripes in turn.
  std::uint64_t version = 0;     // Odd from the first write of a change until the last.
  std::uint64_t truncation = 0;  // That version, while it is a truncation that has been decided.
  Unsettled unsettled{};

  bool changing() const { return version % 2 != 0; }
};

Line encode_root(const Layout& layout, const Root& root);
// This and every other decoder fails with Errc::corrupt if what it needs is damaged.
Root decode_root(const Layout& layout, const Line& line);
Root read_root(Fabric& fabric, const Layout& layout);
void write_root(Fabric& fabric, const Layout& layout, const Root& root);

// The one word that says whether an index has a domain. Writing it is what creates or deletes the domain.
struct EntryState {
  bool live = false;
  bool erasing = false;  // The domain's bytes may be in an extent that it does not have, or no longer has.
  std::uint64_t generation = 0;
  bool moved = false;  // Its extent is the staged one. See growth.hpp.

  bool holds(std::uint64_t wanted) const { return live && generation == wanted; }
  static void fields(auto& self, auto&& field) {
    field(self.live, 1);
    field(self.erasing, 1);
    field(self.generation, kGenerationBits);
    field(self.moved, 1);
  }
};

// Names that hash alike share a bucket, and form a chain in order of falling index.
using Bucket = std::uint32_t;

// An entry's place in its chain. It outlasts a deletion, for readers that are passing through.
struct Link {
  Bucket bucket = 0;  // Tells a reader that the index has since gone to another chain.
  DomainIndex next = 0;

  bool operator==(const Link&) const = default;
  static void fields(auto& self, auto&& field) {
    field(self.bucket, kIndexBits + 1);
    field(self.next, kIndexBits);
  }
};

// The three words of an entry's first line.
void put_state(const Layout& layout, DomainIndex index, const EntryState& state, Line& line);
void put_link(const Layout& layout, DomainIndex index, const Link& link, Line& line);
void put_origin(const Layout& layout, const DomainEntry& entry, Line& line);
EntryState decode_state(const Layout& layout, DomainIndex index, const Line& line);
Link decode_link(const Layout& layout, DomainIndex index, const Line& line);
// That line for an index that has never had a domain.
Line unused_state_line(const Layout& layout, DomainIndex index);

// That line also has room for the name line's two words of extent. Outside a growth they are the same in
// both.
void stage_extent(const Layout& layout, const DomainEntry& entry, Line& state);
bool stages_size_of(const DomainEntry& entry, const Line& state);
Line with_staged_extent(const Line& state, Line name);

Line encode_name(const Layout& layout, const DomainEntry& entry);
// Empty if the line is not that generation's. It leaves out the origin.
std::optional<DomainEntry> decode_name(const Layout& layout, DomainIndex index, std::uint64_t generation,
                                       const Line& line);
std::optional<std::uint64_t> decode_origin(const Layout& layout, const DomainEntry& entry, const Line& state);
// The domain that an entry's first two lines describe, if any. `name` must not be older than `state`.
std::optional<DomainEntry> decode_entry(const Layout& layout, DomainIndex index, const Line& state,
                                        const Line& name);

Bucket bucket_count(const Layout& layout);
Bucket bucket_of(const Layout& layout, std::string_view name);
Address bucket_line(const Layout& layout, Bucket bucket);
void put_first(const Layout& layout, Bucket bucket, DomainIndex first, Line& line);
DomainIndex decode_first(const Layout& layout, Bucket bucket, const Line& line);

}  // namespace fablock::detail
