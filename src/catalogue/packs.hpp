// Packed copies of the entries, for peers that open very many domains. An entry takes about a tenth of its
// lines there, and the packs lie on the later stripes, so that such peers do not all ask stripe 0's server.
//
// A pack has the live entries of kPackEntries indices. It counts only while the first of those entries has
// the pack's `digest`, which is its hash and its length. So anybody may write a pack at any time, and one
// that is late, torn, lost or restored from another day is only passed over.
//
// K1  Only the catalogue's owner writes a digest, for entries that it has read in that hold.
// K2  The digest is cleared before one of its domains is deleted or moved, and by every rebuilding.
//
// A creation leaves it alone, so a pack proves nothing about a name that it lacks.
#pragma once

#include "catalogue/change.hpp"
#include "membership/member.hpp"

namespace fablock::detail {

inline constexpr DomainIndex kPackEntries = 1024;
using PackNumber = std::uint32_t;

inline bool has_packs(const Layout& layout) { return layout.geometry().stripes > 1; }
constexpr PackNumber pack_of(DomainIndex index) { return (index - 1) / kPackEntries; }
constexpr DomainIndex first_index_of(PackNumber pack) { return 1 + pack * kPackEntries; }

// The line that has the digest of that index's pack, among other things.
inline Address digest_line(const Layout& layout, DomainIndex index) {
  return state_line(layout, first_index_of(pack_of(index)));
}
// `line` is that line.
void clear_digest(Line& line);
// K2, for that index. It fences.
void withdraw_pack(Change& change, DomainIndex index);

// Calls `visit` for each entry of the packs from `first` up to `end`, and gives how many each had. It passes
// over those of a silent stripe. Each entry was live at some time during the call.
std::vector<DomainIndex> read_packs(const Member& member, PackNumber first, PackNumber end,
                                    const std::function<void(const DomainEntry&)>& visit);

struct Pack {
  PackNumber number = 0;
  std::vector<std::byte> bytes{};
};

// For the catalogue's owner. It packs the entries of those packs as they are, and writes their digests.
std::vector<Pack> make_packs(const Member& member, std::span<const PackNumber> numbers, DomainIndex highest);
// With no lock. The thread's later accesses do not wait for these writes.
void write_packs(const Member& member, std::span<const Pack> packs);

}  // namespace fablock::detail
