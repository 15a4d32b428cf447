#include "catalogue/find_many.hpp"

#include <unordered_map>

#include "catalogue/lines.hpp"

namespace fablock::detail {
namespace {

// Fewer names than this are found in their chains in a few round trips.
constexpr std::size_t kFewestNames = 256;
// The scattered reads of one name's chain cost a server and a client as much as this many entries in order.
constexpr std::size_t kEntriesWorthAName = 16;
constexpr DomainIndex kEntriesPerRead = 1024;

// The state and the name. Every opener asks one server, whose link is the limit, so the third line is left
// out.
using EntryLines = std::array<Line, 2>;

// Says whether no change of the catalogue was under way at any time during the read.
bool read_entries(Fabric& fabric, const Layout& layout, DomainIndex first, std::span<EntryLines> into) {
  std::array<Line, 2> roots{};
  const Copy before{kRootLine, std::as_writable_bytes(std::span(roots.front()))};
  std::vector<Copy> entries;
  entries.reserve(into.size());
  for (EntryLines& lines : into)
    entries.push_back({state_line(layout, first++), std::as_writable_bytes(std::span(lines))});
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

std::vector<std::optional<DomainEntry>> find_many(Fabric& fabric, const Layout& layout,
                                                  std::span<const std::string> names) {
  std::vector<std::optional<DomainEntry>> found(names.size());
  if (names.size() < kFewestNames) return found;
  const Result<DomainIndex> highest = attempt([&] { return highest_index(fabric, layout); });
  if (highest.is(Errc::corrupt) || *highest > names.size() * kEntriesWorthAName) return found;

  std::unordered_map<std::string_view, std::size_t> missing(names.size());
  for (std::size_t i = 0; i < names.size(); ++i) missing.emplace(names[i], i);
  std::vector<EntryLines> earlier, later;
  for (DomainIndex first = 1; first <= *highest && !missing.empty(); first += kEntriesPerRead) {
    earlier.resize(std::min(kEntriesPerRead, *highest + 1 - first));
    const bool stood_still = read_entries(fabric, layout, first, earlier);
    later.resize(stood_still ? 0 : earlier.size());
    if (!stood_still) read_entries(fabric, layout, first, later);
    for (DomainIndex i = 0; i < earlier.size(); ++i) {
      auto entry = steady_entry(layout, first + i, earlier[i], stood_still ? earlier[i] : later[i]);
      if (const auto wanted = entry ? missing.extract(entry->name) : decltype(missing)::node_type())
        found[wanted.mapped()] = std::move(entry);
    }
  }
  return found;
}

}  // namespace fablock::detail
