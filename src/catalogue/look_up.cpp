// Reading the catalogue without its lock.
#include "catalogue/lines.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

constexpr DomainIndex kEntriesPerBatch = 4096;

bool holds(const EntryState& state, std::uint64_t generation) {
  return state.live && state.generation == generation;
}

// `line` must have been read after `state`: until an entry is live, a failed creation may have left another
// name there.
std::optional<DomainEntry> named(Fabric& fabric, const Layout& layout, DomainIndex index,
                                 const EntryState& state, const Line& line) {
  auto entry = decode_name(layout, index, state.generation, line);
  if (!entry && holds(read_state(fabric, layout, index), state.generation)) {
    fail(Errc::corrupt, "the name of catalogue entry ", index, " is damaged");
  }
  return entry;
}

std::optional<DomainEntry> read_entry(Fabric& fabric, const Layout& layout, DomainIndex index,
                                      const EntryState& state) {
  if (!state.live) return {};
  return named(fabric, layout, index, state, read_line(fabric, name_line(layout, index)));
}

template <class LineOf>
std::vector<Line> read_each(Fabric& fabric, const Layout& layout, DomainIndex first, DomainIndex end,
                            LineOf line_of) {
  for (DomainIndex index = first; index < end; ++index) request_line(fabric, line_of(layout, index));
  fabric.fence();
  std::vector<Line> lines;
  lines.reserve(end - first);
  for (DomainIndex index = first; index < end; ++index)
    lines.push_back(load_line(fabric, line_of(layout, index)));
  return lines;
}

}  // namespace

std::optional<DomainEntry> find_domain(Fabric& fabric, const Layout& layout, std::string_view name) {
  check_name(name);
  const BucketPlace place = bucket_of(layout, name);
  const auto read_bucket = [&] { return decode_bucket(layout, place, read_line(fabric, place.line)); };
  for (Bucket bucket = read_bucket(); bucket.first != 0;) {
    DomainIndex index = bucket.first;
    for (std::uint32_t steps = 0; index != 0 && steps < layout.geometry().domains; ++steps) {
      const EntryState state = read_state(fabric, layout, index);
      auto entry = read_entry(fabric, layout, index, state);
      if (entry && entry->name == name) return entry;
      index = state.next;
    }
    const Bucket walked = std::exchange(bucket, read_bucket());
    if (bucket != walked) continue;
    if (index != 0) fail(Errc::corrupt, "the catalogue's chain for '", name, "' runs in a circle");
    break;
  }
  return {};
}

DomainIndex highest_index(Fabric& fabric, const Layout& layout) {
  const std::uint64_t highest = read_record(fabric, layout, kCatalogueIndex).cargo.value;
  return std::min<std::uint64_t>(highest, layout.geometry().domains);
}

std::optional<DomainEntry> domain_at(Fabric& fabric, const Layout& layout, DomainIndex index) {
  if (index == kCatalogueIndex || index > highest_index(fabric, layout)) return {};
  return read_entry(fabric, layout, index, read_state(fabric, layout, index));
}

std::vector<DomainEntry> list_domains(Fabric& fabric, const Layout& layout,
                                      std::vector<std::string>* faults) {
  std::vector<DomainEntry> entries;
  const DomainIndex highest = highest_index(fabric, layout);
  for (DomainIndex first = 1; first <= highest; first += kEntriesPerBatch) {
    const DomainIndex end = std::min(first + kEntriesPerBatch, highest + 1);
    const std::vector<Line> states = read_each(fabric, layout, first, end, state_line);
    const std::vector<Line> names = read_each(fabric, layout, first, end, name_line);
    for (DomainIndex index = first; index < end; ++index) {
      try {
        const EntryState state = decode_state(layout, index, states[index - first]);
        if (!state.live) continue;
        if (auto entry = named(fabric, layout, index, state, names[index - first])) {
          entries.push_back(std::move(*entry));
        }
      } catch (const Error& error) {
        if (faults == nullptr || error.code() != Errc::corrupt) throw;
        faults->emplace_back(error.what());
      }
    }
  }
  return entries;
}

bool still_exists(Fabric& fabric, const Layout& layout, const DomainEntry& entry) {
  return holds(read_state(fabric, layout, entry.index), entry.generation);
}

}  // namespace fablock::detail
