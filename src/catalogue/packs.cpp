#include "catalogue/packs.hpp"

#include <numeric>

#include "catalogue/scan.hpp"
#include "membership/patience.hpp"
#include "platform/hash.hpp"
#include "platform/varint.hpp"

namespace fablock::detail {
namespace {

enum DigestWord : std::size_t { kHash = 4, kLength };

// After this a stripe that does not answer is done without.
constexpr std::chrono::seconds kPatience{1};
constexpr std::uint64_t kEntryBytes = Layout::kEntryLines * kLineBytes;
constexpr std::uint64_t kDataset = 1, kDense = 2, kFlagValues = 4;

std::uint32_t stripe_of_pack(const Layout& layout, PackNumber pack) {
  return 1 + pack % (layout.geometry().stripes - 1);
}

// It has the place that its entries have on stripe 0. Packed, no entry is longer than its lines.
Extent place_of(const Layout& layout, PackNumber pack) {
  const DomainIndex first = first_index_of(pack);
  return {stripe_of_pack(layout, pack) * layout.stripe_bytes() + layout.entry(first),
          std::min(kPackEntries, layout.geometry().domains + 1 - first) * kEntryBytes};
}

std::uint64_t hash_of(const Layout& layout, const Pack& pack) {
  return hash(std::span(pack.bytes), layout.salt() + pack.number) | 1;
}

bool is_silent(const Member& member, PackNumber pack) {
  return member.pool.silent_for(stripe_of_pack(member.layout, pack), patience::kLostStripe);
}

// Each entry is stored as its differences from the one before, and its address as that from the end of the
// last extent on its stripe.
class Coder {
 public:
  explicit Coder(const Layout& layout) : layout_(layout), ends_(layout.geometry().stripes) {}

  void put(VarintWriter& to, const DomainEntry& entry) {
    const std::size_t shared = std::ranges::mismatch(entry.name, last_.name).in1 - entry.name.begin();
    to.put(entry.index - last_.index);
    to.put(shared * kFlagValues + (entry.dataset ? kDataset : 0) + (entry.framing.dense ? kDense : 0));
    to.put(entry.name.size() - shared);
    to.put_bytes(std::as_bytes(std::span(entry.name).subspan(shared)));
    to.put(entry.generation);
    to.put(folded_difference(last_.origin, entry.origin));
    to.put(folded_difference(last_.extent.size, entry.extent.size));
    to.put(folded_difference(end_page(entry.index), entry.extent.address / Layout::kPageBytes));
    last_ = entry;
    note_extent();
  }

  // Null at the end. Whoever can write the region can make a digest, so the name's length is checked.
  const DomainEntry* take(VarintReader& from) {
    last_.index += static_cast<DomainIndex>(from.take());
    const std::uint64_t flags = from.take(), shared = flags / kFlagValues, more = from.take();
    if (shared > last_.name.size() || more > kMaxNameLength - shared) return nullptr;
    last_.name.resize(shared + more);
    from.take_bytes(std::as_writable_bytes(std::span(last_.name).subspan(shared)));
    last_.dataset = (flags & kDataset) != 0;
    last_.framing.dense = (flags & kDense) != 0;
    last_.generation = from.take();
    last_.origin = with_folded_difference(last_.origin, from.take());
    last_.extent.size = with_folded_difference(last_.extent.size, from.take());
    last_.extent.address = with_folded_difference(end_page(last_.index), from.take()) * Layout::kPageBytes;
    note_extent();
    return from.sound && last_.generation != 0 ? &last_ : nullptr;
  }

 private:
  std::uint64_t& end_page(DomainIndex index) { return ends_[layout_.stripe_of(index)]; }
  void note_extent() {
    end_page(last_.index) = (last_.extent.address + last_.extent.size) / Layout::kPageBytes;
  }

  const Layout& layout_;
  DomainEntry last_;
  std::vector<std::uint64_t> ends_;
};

// Zeros fill its last line.
Pack pack_entries(const Layout& layout, PackNumber number, std::span<const DomainEntry> entries) {
  Pack pack{number, std::vector<std::byte>(entries.size() * kEntryBytes)};
  VarintWriter writer{pack.bytes.data()};
  Coder coder(layout);
  for (const DomainEntry& entry : entries) coder.put(writer, entry);
  pack.bytes.resize((writer.next - pack.bytes.data() + kLineBytes - 1) / kLineBytes * kLineBytes);
  return pack;
}

std::vector<Line> read_digests(Fabric& fabric, const Layout& layout, std::span<const PackNumber> packs) {
  for (const PackNumber pack : packs) request_line(fabric, state_line(layout, first_index_of(pack)));
  fabric.fence();
  std::vector<Line> lines;
  for (const PackNumber pack : packs)
    lines.push_back(load_line(fabric, state_line(layout, first_index_of(pack))));
  return lines;
}

}  // namespace

void clear_digest(Line& line) { line[kHash] = 0; }

void withdraw_pack(Change& change, DomainIndex index) {
  if (!has_packs(change.layout())) return;
  const Address address = digest_line(change.layout(), index);
  Line line = change.stored_line(address);
  if (line[kHash] == 0) return;
  clear_digest(line);
  clear_digest(change.edit_line(address));
  change.post_ahead(address, line);
  change.fabric().fence();
}

std::vector<DomainIndex> read_packs(const Member& member, PackNumber first, PackNumber end,
                                    const std::function<void(const DomainEntry&)>& visit) {
  Fabric& fabric = member.fabric;
  const Layout& layout = member.layout;
  std::vector<DomainIndex> counts(end - first);
  if (!has_packs(layout)) return counts;
  std::vector<PackNumber> numbers(end - first);
  std::iota(numbers.begin(), numbers.end(), first);
  const std::vector<Line> digests = read_digests(fabric, layout, numbers);
  std::erase_if(numbers, [&](PackNumber pack) {
    const Line& digest = digests[pack - first];
    return digest[kHash] == 0 || digest[kLength] > place_of(layout, pack).size || is_silent(member, pack);
  });

  const ScopedDeadline bounded(fabric, member.platform.now() + kPatience);
  for (const PackNumber pack : numbers)
    fabric.invalidate(place_of(layout, pack).address, digests[pack - first][kLength]);
  fabric.fence();
  Stripes silent = 0;
  for (Pack pack; const PackNumber number : numbers) {
    if ((silent & only_stripe(stripe_of_pack(layout, number))) != 0) continue;
    pack.number = number;
    pack.bytes.resize(digests[number - first][kLength]);
    const Result<> read = attempt([&] { fabric.load(place_of(layout, number).address, pack.bytes); });
    if (read.is(Errc::revoked)) read.value();
    if (!read) silent |= only_stripe(stripe_of_pack(layout, number));
    if (!read || hash_of(layout, pack) != digests[number - first][kHash]) continue;  // [pack-has-its-digest]
    VarintReader reader{pack.bytes};
    for (Coder coder(layout); const DomainEntry* entry = coder.take(reader); ++counts[number - first])
      visit(*entry);
  }
  return counts;
}

std::vector<Pack> make_packs(const Member& member, std::span<const PackNumber> numbers, DomainIndex highest) {
  Fabric& fabric = member.fabric;
  const Layout& layout = member.layout;
  const std::vector<DomainEntry> entries = scan_entries(fabric, layout, numbers, highest);
  std::vector<Line> lines = read_digests(fabric, layout, numbers);
  std::vector<Pack> packs;
  for (auto rest = std::span(entries); const PackNumber number : numbers) {
    const auto end = std::ranges::lower_bound(rest, first_index_of(number + 1), {}, &DomainEntry::index);
    Line& line = lines[packs.size()];
    const Pack& pack = packs.emplace_back(pack_entries(layout, number, {rest.begin(), end}));
    line[kHash] = hash_of(layout, pack);
    line[kLength] = pack.bytes.size();
    post_line(fabric, state_line(layout, first_index_of(number)), line);
    rest = {end, rest.end()};
  }
  fabric.fence();
  return packs;
}

void write_packs(const Member& member, std::span<const Pack> packs) {
  Fabric& fabric = member.fabric;
  const ScopedDeadline bounded(fabric, member.platform.now() + kPatience);
  const Result<> written = attempt([&] {
    for (const Pack& pack : packs) {
      if (is_silent(member, pack.number)) continue;
      fabric.store(place_of(member.layout, pack.number).address, pack.bytes);
      fabric.flush(place_of(member.layout, pack.number).address, pack.bytes.size());
    }
    fabric.complete();
  });
  if (!written) fabric.follow(0);
}

}  // namespace fablock::detail
