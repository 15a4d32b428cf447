#include "restore/entries.hpp"

#include <algorithm>
#include <set>

#include "catalogue/change.hpp"
#include "catalogue/erase.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"
#include "catalogue/spare_extent.hpp"
#include "restore/extents.hpp"
#include "restore/mend.hpp"
#include "restore/records.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kMostGenerations = 1 << 20;

// The record's stamp has the low bits of the generation, and a line's checksum tells the rest.
template <class Decode>
std::optional<DomainEntry> decode_by_stamp(std::uint32_t stamp, std::uint64_t lowest, Decode&& decode) {
  constexpr std::uint64_t kQuarterCircle = 1 << (Cargo::kStampBits - 2);
  for (std::uint64_t ahead = (stamp - lowest) % kQuarterCircle; ahead < kMostGenerations;
       ahead += kQuarterCircle) {
    if (auto entry = decode(lowest + ahead)) return entry;
  }
  return {};
}

// What a domain's own stripe says of it.
struct OwnLines {
  OwnLines(const Layout& layout, DomainIndex index, const Line& record_line, const Line& deliveries,
           std::uint64_t lowest_generation)
      : record(salvage_record(layout, index, record_line)) {
    const auto decode = [&](std::uint64_t generation) {
      return decode_extent_copy(layout, index, generation, deliveries);
    };
    entry = decode(lowest_generation);
    if (!entry && record) entry = decode_by_stamp(record->cargo.stamp, lowest_generation, decode);
  }

  std::optional<Record> record;
  std::optional<DomainEntry> entry;  // With no name and no origin.
};

DomainIndex recorded_highest_index(Fabric& fabric, const Layout& layout) {
  const auto record =
      salvage_record(layout, kCatalogueIndex, read_line(fabric, layout.domain(kCatalogueIndex).record()));
  return record ? std::min<std::uint64_t>(tail_of(record->cargo), layout.geometry().domains) : 0;
}

class Salvager {
 public:
  Salvager(Pool& pool, Fabric& fabric, const Layout& layout, Losses& losses)
      : pool_(pool), fabric_(fabric), layout_(layout), losses_(losses), view_(fabric, layout) {}

  Salvage run() && {
    recorded_ = recorded_highest_index(fabric_, layout_);
    found_.highest = salvage_highest_index(fabric_, layout_);
    if (const Result<Root> root = attempt([&] { return read_root(fabric_, layout_); });
        !root.is(Errc::corrupt))
      found_.root = *root;
    view_.prefetch_entries(found_.highest);
    std::vector<Address> lines;
    for (DomainIndex index = 1; index <= found_.highest; ++index)
      lines.insert(lines.end(), {layout_.domain(index).record(), delivery_line(layout_, index)});
    view_.prefetch(lines);
    for (DomainIndex index = 1; index <= found_.highest; ++index) read_entry(index);
    choose_extents(pool_, fabric_, layout_, found_.domains, deleted_, losses_);
    find_leftovers();
    drop_conflicts();
    keep_sound_offers();
    keep_sound_offices();
    spare_reused_pages();
    if (const auto spare = attempt([&] { return spare_of(view_); }); !spare.is(Errc::corrupt) && *spare)
      found_.leftovers.push_back((*spare)->extent);
    keep_free_leftovers();
    name_unread_stripes();
    return std::move(found_);
  }

 private:
  void read_entry(DomainIndex index) {
    auto state = decode_mended(view_.line(state_line(layout_, index)), [&](const Line& line) {
      return std::optional(decode_state(layout_, index, line));
    });
    const OwnLines own(layout_, index, view_.line(layout_.domain(index).record()),
                       view_.line(delivery_line(layout_, index)), state ? state->generation : 0);
    if (state) note_if_deleted(index, *state, own);
    if (state && state->live && (state->erasing || state->moved)) note_growth(index, state->generation);
    if (!state && own.record) state = state_from_stamp(index, own.record->cargo);
    if (own.entry && (!state || own.entry->generation > state->generation)) {
      if (const auto old = state && state->live ? read_name(index, *state, true) : std::nullopt)
        losses_.name(old->name, "it was deleted after its entry was last stored");
      return has_contents(own) ? keep_unnamed(own)
                               : vacate(index, {.generation = own.entry->generation}, own);
    }
    if (state && !state->live) return vacate(index, *state, own);

    const bool copied = state && own.entry && own.entry->generation == state->generation;
    if (auto entry = state ? read_name(index, *state, copied) : std::nullopt)
      return keep(*std::move(entry), own, copied);
    if (copied) return keep_unnamed(own);
    // With no state, the next generation must be one that the index cannot have had.
    const std::uint64_t generation =
        state ? state->generation : (own.record ? own.record->epoch : 0) / 256 + kMostGenerations;
    if (!state && index > recorded_ && recorded_ != 0) return vacate(index, {.generation = generation}, own);
    drop({.name = {}, .index = index, .generation = generation},
         text("catalogue entry ", index, " is past mending, and any domain that it had is lost"));
  }

  // Own lines that have not heard of their domain's deletion.
  void note_if_deleted(DomainIndex index, const EntryState& state, const OwnLines& own) {
    const DomainEntry now{.name = {}, .generation = state.generation};
    if (!own.record ||
        (state.live ? now.owns(own.record->cargo) : own.record->cargo.stamp == now.vacant_stamp()))
      return;
    const OwnLines old(layout_, index, view_.line(layout_.domain(index).record()),
                       view_.line(delivery_line(layout_, index)), 0);
    if (old.entry && old.entry->generation <= state.generation && old.entry->owns(own.record->cargo))
      deleted_.push_back(old.entry->extent);
  }

  void note_growth(DomainIndex index, std::uint64_t generation) {
    const Line name = view_.line(name_line(layout_, index));
    for (const Line& line : {name, with_staged_extent(view_.line(state_line(layout_, index)), name)}) {
      if (const auto entry = mended_name(index, generation, line)) found_.leftovers.push_back(entry->extent);
    }
  }

  void find_leftovers() {
    for (SalvagedDomain& domain : found_.domains) {
      const Extent& extent = domain.entry.extent;
      // Own lines that are older than a move have the count of written bytes of the extent that it left.
      const bool has_moved = domain.copied && domain.copied->address != extent.address;
      domain.over_leftovers = (!domain.copied || has_moved) && overlaps_any(extent, deleted_);
    }
  }

  std::optional<EntryState> state_from_stamp(DomainIndex index, const Cargo& cargo) {
    const auto entry = decode_by_stamp(cargo.stamp, 0, [&](std::uint64_t generation) {
      return decode_name(layout_, index, generation, view_.line(name_line(layout_, index)));
    });
    if (!entry) return {};
    return EntryState{.live = entry->owns(cargo), .generation = entry->generation};
  }

  std::optional<DomainEntry> mended_name(DomainIndex index, std::uint64_t generation,
                                         const Line& stored) const {
    return decode_mended(stored,
                         [&](const Line& line) { return decode_name(layout_, index, generation, line); });
  }

  // The name's checksum is in both lines. During a growth the second goes with another extent, so it serves
  // only if the domain's own stripe can put that right.
  std::optional<DomainEntry> read_name(DomainIndex index, const EntryState& state, bool copied) {
    const Line name = view_.line(name_line(layout_, index));
    const Line staged = with_staged_extent(view_.line(state_line(layout_, index)), name);
    const auto decode = [&](const Line& stored) { return mended_name(index, state.generation, stored); };
    if (auto entry = decode(state.moved ? staged : name)) return entry;
    if (!copied && (state.moved || state.erasing)) return {};
    return decode(state.moved ? name : staged);
  }

  // A creation that was cut short also leaves lines that no entry accounts for.
  bool has_contents(const OwnLines& own) {
    const DomainEntry& entry = own.entry.value();
    if (own.record && !entry.owns(own.record->cargo)) return false;
    const Result<bool> untouched = attempt([&] {
      return own.record &&
             decode_blank_start(layout_, entry, view_.line(delivery_line(layout_, entry.index))) == 0U &&
             decode_head(layout_, entry, view_.line(head_line(layout_, entry.index))) ==
                 tail_of(own.record->cargo);
    });
    return untouched.is(Errc::corrupt) || !*untouched;
  }

  void keep(DomainEntry entry, const OwnLines& own, bool copied) {
    const Line& line = view_.line(state_line(layout_, entry.index));
    const auto decode = [&](const Line& state) { return decode_origin(layout_, entry, state); };
    const StoredWord origin{decode(line), decode_mended(line, decode)};
    entry.origin = origin.mended.value_or(0);
    found_.domains.push_back({std::move(entry), origin, own.record});
    if (copied) found_.domains.back().copied = own.entry.value().extent;
  }

  void keep_unnamed(const OwnLines& own) {
    DomainEntry entry = own.entry.value();
    entry.name = text("recovered-", entry.index, '-', entry.generation);
    losses_.name({}, "the name of catalogue entry ", entry.index, " is lost, so its domain is now called '",
                 entry.name, "'");
    keep(std::move(entry), own, true);
  }

  void vacate(DomainIndex index, const EntryState& state, const OwnLines& own) {
    const DomainEntry gone{.name = {}, .generation = state.generation};
    const bool known = own.record && own.record->cargo.stamp == gone.vacant_stamp();
    found_.vacant.push_back({index, state, known ? tail_of(own.record->cargo) : 0});
  }

  void drop(const DomainEntry& entry, const std::string& why) {
    found_.vacant.push_back({entry.index, {.generation = entry.generation}, kMaxPosition});
    losses_.name(entry.name, why);
  }

  // Had it been deleted, they would have been erased.
  void save_rows(const SalvagedDomain& domain) {
    if (!is_in_stripe(domain.entry.extent, layout_.stripe_of(domain.entry.index))) return;
    const Ring ring{fabric_, layout_, domain.entry};
    const Position tail = domain.record ? tail_of(domain.record->cargo) : 0;
    for_each_row(pool_, ring, std::max(tail, ring.entry.origin), ring.capacity(),
                 [&](const FoundFrame& row, const FrameBody& body) { losses_.take(ring.entry, row, body); });
  }

  bool is_in_stripe(const Extent& extent, std::uint32_t stripe) const {
    const AddressRange pages = first_pages(extent, extent.size);
    const Extent data = layout_.data(stripe);
    return data.address <= pages.begin && pages.end <= data.address + data.size;
  }

  // False if the pages are outside the stripe's data, or already taken.
  bool take_pages(const Extent& extent, std::uint32_t stripe) {
    if (!is_in_stripe(extent, stripe)) return false;
    const AddressRange pages = first_pages(extent, extent.size);
    const auto next = starts_by_end_.upper_bound(pages.begin);
    if (next != starts_by_end_.end() && next->second < pages.end) return false;
    starts_by_end_.emplace(pages.end, pages.begin);
    return true;
  }

  // An old page can bring back a deleted domain whose name or space a newer one has.
  void drop_conflicts() {
    std::vector<SalvagedDomain> domains = std::exchange(found_.domains, {});
    std::ranges::stable_sort(domains, std::greater(), [](const SalvagedDomain& domain) {
      const bool own = domain.record && domain.entry.owns(domain.record->cargo);
      return std::pair(own, own ? domain.record->epoch : 0);
    });
    std::set<std::string> names;
    for (SalvagedDomain& domain : domains) {
      const DomainEntry& entry = domain.entry;
      if (names.contains(entry.name) || !take_pages(entry.extent, layout_.stripe_of(entry.index))) {
        save_rows(domain);
        drop(entry, "an older domain of this name is dropped, since a newer one has its name or its space");
        continue;
      }
      names.insert(entry.name);
      found_.domains.push_back(std::move(domain));
    }
    std::ranges::sort(found_.domains, {}, [](const SalvagedDomain& domain) { return domain.entry.index; });
  }

  // That space has the redo areas, so one stripe's damage must not move another's.
  void keep_sound_offers() {
    const Result<bool> ready = attempt([&] { return has_reserved_space(fabric_, layout_); });
    for (std::uint32_t stripe = 0; stripe < layout_.geometry().stripes; ++stripe) {
      const Result<Extent> offers = attempt([&] { return reserved_on(fabric_, layout_, stripe); });
      if (offers.is(Errc::corrupt) || offers->size == 0 || !take_pages(*offers, stripe))
        found_.stripes_without_offers.push_back(stripe);
    }
    found_.offers_intact = !ready.is(Errc::corrupt) && *ready && found_.stripes_without_offers.empty();
  }

  // What they hold is no loss, so those whose line is past reading are looked for where a format puts them.
  void keep_sound_offices() {
    for (std::uint32_t stripe = 0; stripe < layout_.geometry().stripes; ++stripe) {
      const Result<OfficeSpace> named = attempt([&] { return read_office_space(fabric_, layout_, stripe); });
      const OfficeSpace space =
          named.is(Errc::corrupt) ? find_unnamed_offices(fabric_, layout_, stripe) : named.value();
      found_.offices.push_back(space && take_pages(extent_of(layout_, space), stripe) ? space
                                                                                      : OfficeSpace{});
    }
  }

  // An old entry may show a deletion under way, of pages that a newer domain has.
  void spare_reused_pages() {
    for (auto& [index, state, tail] : found_.vacant) {
      if (!state.erasing) continue;
      const auto gone = decode_name(layout_, index, state.generation, view_.line(name_line(layout_, index)));
      if (gone && !take_pages(gone->extent, layout_.stripe_of(index))) state.erasing = false;
    }
  }

  void keep_free_leftovers() {
    const std::vector<Extent> leftovers = std::exchange(found_.leftovers, {});
    if (leftovers.empty()) return;
    std::vector<Extent> taken;
    for (const auto& [end, start] : starts_by_end_) taken.push_back({start, end - start});
    for (std::uint32_t stripe = 0; stripe < layout_.geometry().stripes; ++stripe) {
      for (const Extent& run : pages_outside(layout_, stripe, taken)) {
        for (const Extent& leftover : leftovers) {
          const AddressRange pages = first_pages(leftover, leftover.size);
          const Address begin = std::max(pages.begin, run.address);
          const Address end = std::min(pages.end, run.address + run.size);
          if (begin < end) found_.leftovers.push_back({begin, end - begin});
        }
      }
    }
  }

  // A stripe's first domain has the stripe's number for its index.
  void name_unread_stripes() {
    if (found_.highest != 0) return;
    for (const std::uint32_t stripe : found_.stripes_without_offers) {
      if (stripe == 0 || stripe > layout_.geometry().domains ||
          view_.line(layout_.domain(stripe).record()) == Line{})
        continue;
      losses_.name({}, "stripe ", stripe, " has domains of another table or an older format, which are lost");
    }
  }

  Pool& pool_;
  Fabric& fabric_;
  const Layout& layout_;
  Losses& losses_;
  Change view_;
  DomainIndex recorded_ = 0;
  Salvage found_;
  std::vector<Extent> deleted_;
  std::map<Address, Address> starts_by_end_;
};

}  // namespace

// The catalogue's record may be damaged, or older than the entries, and those older than other stripes.
DomainIndex salvage_highest_index(Fabric& fabric, const Layout& layout) {
  constexpr DomainIndex kEntriesAhead = 256;
  const DomainIndex most = layout.geometry().domains;
  const auto lines_of = [&](DomainIndex index) {
    return std::array{state_line(layout, index), layout.domain(index).record(), delivery_line(layout, index)};
  };
  DomainIndex highest = recorded_highest_index(fabric, layout);
  for (DomainIndex first = highest + 1; first <= std::min(highest + kEntriesAhead, most);
       first += kEntriesAhead) {
    const DomainIndex end = std::min(first + kEntriesAhead, most + 1);
    for (DomainIndex index = first; index < end; ++index) {
      for (const Address address : lines_of(index)) request_line(fabric, address);
    }
    fabric.fence();
    for (DomainIndex index = first; index < end; ++index) {
      const auto [entry, record, deliveries] = lines_of(index);
      const Line state = load_line(fabric, entry), copy = load_line(fabric, deliveries);
      if (attempt([&] { decode_state(layout, index, state), decode_link(layout, index, state); }) ||
          (copy != Line{} && OwnLines(layout, index, load_line(fabric, record), copy, 1).entry))
        highest = index;
    }
  }
  return highest;
}

Salvage salvage_entries(Pool& pool, Fabric& fabric, const Layout& layout, Losses& losses) {
  return Salvager(pool, fabric, layout, losses).run();
}

void post_staged_extent(Fabric& fabric, const Layout& layout, const DomainEntry& entry) {
  Line line = read_line(fabric, state_line(layout, entry.index));
  put_origin(layout, entry, line);
  post_line(fabric, state_line(layout, entry.index), line);
}

void post_name(Fabric& fabric, const Layout& layout, const DomainEntry& entry) {
  post_line(fabric, name_line(layout, entry.index), encode_name(layout, entry));
}

void post_state(Fabric& fabric, const Layout& layout, const DomainEntry& entry) {
  Line line = unused_state_line(layout, entry.index);
  put_state(layout, entry.index, {.live = true, .generation = entry.generation}, line);
  put_origin(layout, entry, line);
  post_line(fabric, state_line(layout, entry.index), line);
}

}  // namespace fablock::detail
