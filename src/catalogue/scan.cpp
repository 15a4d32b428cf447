#include "catalogue/scan.hpp"

namespace fablock::detail {
namespace {

// The state and the name. The server's link is the limit, so the third line is left out.
using EntryLines = std::array<Line, 2>;

// Says whether no change of the catalogue was under way at any time during the read.
bool read_entries(Fabric& fabric, const Layout& layout, std::span<const DomainIndex> indices,
                  std::span<EntryLines> into) {
  std::array<Line, 2> roots{};
  const Copy before{kRootLine, std::as_writable_bytes(std::span(roots.front()))};
  std::vector<Copy> entries;
  entries.reserve(into.size());
  for (EntryLines& lines : into)
    entries.push_back(
        {state_line(layout, indices[entries.size()]), std::as_writable_bytes(std::span(lines))});
  const Copy after{kRootLine, std::as_writable_bytes(std::span(roots.back()))};
  fabric.read_in_order(std::array{Copies(&before, 1), Copies(entries), Copies(&after, 1)});
  const Result<Root> root = attempt([&] { return decode_root(layout, roots.front()); });
  return root && !root->changing() && roots.front() == roots.back();
}

// Until an entry is live, its other words may be those of a creation that failed. So they come from `later`.
std::optional<DomainEntry> steady_entry(const Layout& layout, DomainIndex index, const EntryLines& earlier,
                                        const EntryLines& later) {
  auto entry = attempt([&]() -> std::optional<DomainEntry> {
    const EntryState state = decode_state(layout, index, earlier[0]);
    if (!state.live || state.moved || earlier[0] != later[0]) return std::nullopt;
    return decode_entry(layout, index, later[0], later[1]);
  });
  return entry ? *std::move(entry) : std::nullopt;
}

}  // namespace

std::vector<DomainEntry> scan_entries(Fabric& fabric, const Layout& layout, std::span<const PackNumber> packs,
                                      DomainIndex highest) {
  std::vector<DomainIndex> indices;
  for (const PackNumber pack : packs) {
    for (DomainIndex index = first_index_of(pack); index <= highest && pack_of(index) == pack; ++index)
      indices.push_back(index);
  }
  std::vector<EntryLines> earlier(indices.size());
  const bool stood_still = read_entries(fabric, layout, indices, earlier);
  std::vector<EntryLines> later(stood_still ? 0 : earlier.size());
  if (!stood_still) read_entries(fabric, layout, indices, later);
  std::vector<DomainEntry> entries;
  entries.reserve(indices.size());
  for (std::size_t i = 0; i < indices.size(); ++i) {
    if (auto entry = steady_entry(layout, indices[i], earlier[i], stood_still ? earlier[i] : later[i]))
      entries.push_back(*std::move(entry));
  }
  return entries;
}

}  // namespace fablock::detail
