// Reading the catalogue without its lock.
#include "catalogue/chain.hpp"
#include "catalogue/lines.hpp"

namespace fablock::detail {
namespace {

constexpr DomainIndex kEntriesPerBatch = 4096;
// A walk starts again if an index on its way went to another chain. After that many it reads every entry.
constexpr int kMostWalks = 8;

Line read_state_line(Fabric& fabric, const Layout& layout, DomainIndex index) {
  const Line line = read_line(fabric, state_line(layout, index));
  fabric.secure(
      state_line(layout, index));  // So that no crash can take back a creation or deletion once seen.
  return line;
}

void request_entry(Fabric& fabric, const Layout& layout, DomainIndex index) {
  request_line(fabric, state_line(layout, index));
  request_line(fabric, name_line(layout, index));
}

// Between two equal sights of the first line, no growth has rewritten the second.
std::optional<DomainEntry> read_steady_entry(Fabric& fabric, const Layout& layout, DomainIndex index,
                                             std::uint64_t generation) {
  Line before = read_state_line(fabric, layout, index);
  while (decode_state(layout, index, before).holds(generation)) {
    const Line name = read_line(fabric, name_line(layout, index));
    const Line after = read_state_line(fabric, layout, index);
    if (std::exchange(before, after) == after) return decode_entry(layout, index, after, name);
  }
  return {};
}

// The entry must have been requested after `state` was read: until it is live, its other words may be those
// of a creation that failed.
std::optional<DomainEntry> load_entry(Fabric& fabric, const Layout& layout, DomainIndex index,
                                      const EntryState& state) {
  const Line first = load_line(fabric, state_line(layout, index));
  const Line second = load_line(fabric, name_line(layout, index));
  auto entry = attempt([&] {
    const bool moving = state.moved || decode_state(layout, index, first).moved;
    return moving ? std::nullopt : decode_entry(layout, index, first, second);
  });
  if (entry && *entry && (*entry)->generation == state.generation) return *std::move(entry);
  return read_steady_entry(fabric, layout, index, state.generation);
}

std::optional<DomainEntry> read_entry(Fabric& fabric, const Layout& layout, DomainIndex index,
                                      const Line& line) {
  const EntryState state = decode_state(layout, index, line);
  if (!state.live) return {};
  request_entry(fabric, layout, index);
  fabric.fence();
  return load_entry(fabric, layout, index, state);
}

// One name's way along its chain.
struct ChainWalk {
  std::string_view name;
  std::optional<DomainEntry>* found = nullptr;
  Bucket bucket = 0;
  DomainIndex index = 0;  // The next entry, or 0 once it has ended.
  Line line{};            // That entry's first.
  EntryState state{};
  int strays = 0;  // How often it has had to start again.

  // Damage ends it for good.
  void step(auto&& body) {
    const Result<> done = attempt(body);
    if (!done.is(Errc::corrupt)) return done.value();
    index = 0;
    strays = kMostWalks;
  }
};

void read_buckets(Fabric& fabric, const Layout& layout, std::span<ChainWalk> walks) {
  for (const ChainWalk& walk : walks) request_line(fabric, bucket_line(layout, walk.bucket));
  fabric.fence();
  for (ChainWalk& walk : walks) walk.line = load_line(fabric, bucket_line(layout, walk.bucket));
  for (ChainWalk& walk : walks) walk.step([&] { walk.index = decode_first(layout, walk.bucket, walk.line); });
}

void read_states(Fabric& fabric, const Layout& layout, std::span<ChainWalk* const> walks) {
  for (const ChainWalk* walk : walks) request_line(fabric, state_line(layout, walk->index));
  fabric.fence();
  for (ChainWalk* walk : walks) walk->line = load_line(fabric, state_line(layout, walk->index));
  for (ChainWalk* walk : walks) {
    fabric.secure(state_line(layout, walk->index));
    walk->state = {};
    walk->step([&] { walk->state = decode_state(layout, walk->index, walk->line); });
  }
}

void pass_entries(Fabric& fabric, const Layout& layout, std::span<ChainWalk* const> walks) {
  for (const ChainWalk* walk : walks) {
    if (walk->state.live) request_entry(fabric, layout, walk->index);
  }
  fabric.fence();
  for (ChainWalk* walk : walks) {
    walk->step([&] {
      const DomainIndex index = std::exchange(walk->index, 0);
      auto entry = walk->state.live ? load_entry(fabric, layout, index, walk->state) : std::nullopt;
      if (entry && entry->name == walk->name) {
        *walk->found = std::move(entry);
      } else if (const Link link = decode_link(layout, index, walk->line); link.bucket == walk->bucket) {
        walk->index = link.next;
      } else {
        ++walk->strays;
      }
    });
  }
}

void walk_chains(Fabric& fabric, const Layout& layout, std::span<ChainWalk> walks) {
  read_buckets(fabric, layout, walks);
  std::vector<ChainWalk*> going;
  for (ChainWalk& walk : walks) going.push_back(&walk);
  for (;;) {
    std::erase_if(going, [](const ChainWalk* walk) { return walk->index == 0; });
    if (going.empty()) return;
    read_states(fabric, layout, going);
    pass_entries(fabric, layout, going);
  }
}

std::optional<DomainEntry> search_every_entry(Fabric& fabric, const Layout& layout, std::string_view name) {
  std::vector<std::string> faults;
  for (DomainEntry& entry : list_domains(fabric, layout, &faults)) {
    if (entry.name == name && current_extent(fabric, layout, entry)) return std::move(entry);
  }
  if (!faults.empty()) fail(Errc::corrupt, "cannot tell whether '", name, "' exists: ", faults.front());
  return {};
}

// An entry is live before it is in its chain, and its creator may have died in between. So a miss counts only
// if no change was under way when the walk began.
bool misses_count(const Layout& layout, const Line& root_line) {
  const Result<Root> root = attempt([&] { return decode_root(layout, root_line); });
  return !root.is(Errc::corrupt) && !root->changing();
}

}  // namespace

void list_batch(Fabric& fabric, const Layout& layout, DomainIndex first, DomainIndex end,
                std::vector<DomainEntry>& entries, std::vector<std::string>* faults) {
  const auto noting_damage = [&](auto&& body) {
    const Result<> done = attempt(body);
    if (faults == nullptr || !done.is(Errc::corrupt)) return done.value();
    faults->emplace_back(done.error().what());
  };
  for (DomainIndex index = first; index < end; ++index) request_line(fabric, state_line(layout, index));
  fabric.fence();
  std::vector<std::pair<DomainIndex, EntryState>> live;
  for (DomainIndex index = first; index < end; ++index) {
    noting_damage([&] {
      const EntryState state = decode_state(layout, index, load_line(fabric, state_line(layout, index)));
      if (state.live) live.emplace_back(index, state);
    });
  }
  for (const auto& entry : live) request_entry(fabric, layout, entry.first);
  fabric.fence();
  for (const auto& entry : live) {
    noting_damage([&] {
      if (auto found = load_entry(fabric, layout, entry.first, entry.second))
        entries.push_back(*std::move(found));
    });
  }
}

std::optional<DomainEntry> find_domain(Fabric& fabric, const Layout& layout, std::string_view name) {
  check_name(name);
  const LateLine root_line = fabric.read_later(kRootLine);
  if (auto found = find_in_chains(fabric, layout, std::array{std::string(name)}).front()) return found;
  return misses_count(layout, root_line()) ? std::nullopt : search_every_entry(fabric, layout, name);
}

std::vector<bool> may_exist(Fabric& fabric, const Layout& layout, std::span<const std::string> names) {
  const LateLine root_line = fabric.read_later(kRootLine);
  const auto found = attempt([&] { return find_in_chains(fabric, layout, names); });
  std::vector<bool> may(names.size(), true);
  if (found.is(Errc::corrupt) || !misses_count(layout, root_line())) return may;
  for (std::size_t i = 0; i < names.size(); ++i) may[i] = (*found)[i].has_value();
  return may;
}

std::vector<std::optional<DomainEntry>> find_in_chains(Fabric& fabric, const Layout& layout,
                                                       std::span<const std::string> names) {
  std::vector<std::optional<DomainEntry>> found(names.size());
  std::vector<ChainWalk> walks;
  walks.reserve(names.size());
  for (const std::string& name : names)
    walks.push_back({name, &found[walks.size()], bucket_of(layout, name)});
  for (int round = 0; !walks.empty(); ++round) {
    walk_chains(fabric, layout, walks);
    for (const ChainWalk& walk : std::exchange(walks, {})) {
      if (walk.strays == kMostWalks) {
        *walk.found = search_every_entry(fabric, layout, walk.name);
      } else if (walk.strays > round) {
        walks.push_back(walk);
      }
    }
  }
  return found;
}

DomainIndex highest_index(Fabric& fabric, const Layout& layout) {
  const std::uint64_t highest = tail_of(read_record(fabric, layout, kCatalogueIndex).cargo);
  return std::min<std::uint64_t>(highest, layout.geometry().domains);
}

std::optional<DomainEntry> domain_at(Fabric& fabric, const Layout& layout, DomainIndex index) {
  if (index == kCatalogueIndex || index > highest_index(fabric, layout)) return {};
  return read_entry(fabric, layout, index, read_state_line(fabric, layout, index));
}

std::vector<DomainEntry> list_domains(Fabric& fabric, const Layout& layout,
                                      std::vector<std::string>* faults) {
  std::vector<DomainEntry> entries;
  const DomainIndex end = highest_index(fabric, layout) + 1;
  for (DomainIndex first = 1; first < end; first += kEntriesPerBatch) {
    list_batch(fabric, layout, first, std::min(first + kEntriesPerBatch, end), entries, faults);
  }
  return entries;
}

// A growth stages its size before anything moves, so one line usually tells.
std::optional<Extent> current_extent(Fabric& fabric, const Layout& layout, const DomainEntry& entry) {
  const Line line = read_state_line(fabric, layout, entry.index);
  if (!decode_state(layout, entry.index, line).holds(entry.generation)) return {};
  if (stages_size_of(entry, line)) return entry.extent;
  const std::optional<DomainEntry> now = read_entry(fabric, layout, entry.index, line);
  return now ? std::optional(now->extent) : std::nullopt;
}

bool is_deleted(Fabric& fabric, const Layout& layout, const DomainEntry& entry) {
  return !decode_state(layout, entry.index, read_state_line(fabric, layout, entry.index))
              .holds(entry.generation);
}

bool still_exists(Fabric& fabric, const Layout& layout, const DomainEntry& entry) {
  return current_extent(fabric, layout, entry) == entry.extent;
}

}  // namespace fablock::detail
