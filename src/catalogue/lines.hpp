// The catalogue's fixed lines, entries and buckets. docs/catalogue-format.md describes them.
#pragma once

#include "catalogue/catalogue.hpp"

namespace fablock::detail {

inline constexpr unsigned kIndexBits = 21;
inline constexpr unsigned kPageBits = 32;
inline constexpr unsigned kGenerationBits = 42;
static_assert(kMaxDomains <= low_bits(kIndexBits));

constexpr Address kRootLine = Layout::catalogue(0);
constexpr Address kLogLine = Layout::catalogue(1);  // The log goes on through the following lines.
// The default size of a domain, once every stripe has set space aside for offers.
constexpr Address kShareLine = Layout::catalogue(32);
// Where that space starts. The line after it has its links. They lie in the stripe itself.
inline Address offers_line(const Layout& layout, std::uint32_t stripe) {
  return stripe * layout.stripe_bytes() + Layout::catalogue(33);
}

struct Root {
  // No deleted domain had a higher epoch. New ones start here, so a name's epochs rise at any index.
  Epoch epoch_floor = 0;
  std::uint64_t creations = 0;  // Deals domains to the stripes in turn.
  std::array<std::uint64_t, 5> unused{};
};

// The one word that says whether an index has a domain. Writing it is what creates or deletes the domain.
struct EntryState {
  bool live = false;
  // In its bucket's chain. It outlasts a deletion, for readers that are passing through.
  DomainIndex next = 0;
  std::uint64_t generation = 0;

  static void fields(auto& self, auto&& field) {
    field(self.live, 1);
    field(self.next, kIndexBits);
    field(self.generation, kGenerationBits);
  }
};

// The word at the start of a chain of entries whose names hash alike.
struct Bucket {
  DomainIndex first = 0;
  std::uint64_t changes = 0;  // Tells a reader that its walk may have strayed into another chain.

  bool operator==(const Bucket&) const = default;
  static void fields(auto& self, auto&& field) {
    field(self.first, kIndexBits);
    field(self.changes, 64 - kIndexBits);
  }
};

struct BucketPlace {
  Address line;
  std::size_t word;
};

inline Address state_line(const Layout& layout, DomainIndex index) { return layout.entry(index); }
inline Address name_line(const Layout& layout, DomainIndex index) { return layout.entry(index) + kLineBytes; }
inline Address links_line(const Layout& layout, DomainIndex index) {
  return layout.entry(index) + 2 * kLineBytes;
}
BucketPlace bucket_of(const Layout& layout, std::string_view name);

template <class T>
std::uint64_t to_word(const T& value) {
  return pack(value)[0];
}

// These fail with Errc::corrupt if the line is damaged.
EntryState decode_state(const Layout& layout, DomainIndex index, const Line& line);
Bucket decode_bucket(const Layout& layout, const BucketPlace& place, const Line& line);
EntryState read_state(Fabric& fabric, const Layout& layout, DomainIndex index);

Line encode_name(const Layout& layout, const DomainEntry& entry);
// Empty if the line is not that generation's.
std::optional<DomainEntry> decode_name(const Layout& layout, DomainIndex index, std::uint64_t generation,
                                       const Line& line);

}  // namespace fablock::detail
