#include "restore/entries.hpp"

#include <algorithm>
#include <set>

#include "catalogue/change.hpp"
#include "catalogue/erase.hpp"
#include "catalogue/offer_space.hpp"
#include "restore/mend.hpp"

namespace fablock::detail {
namespace {

// Damage to a tag looks like an unfinished write, so a whole record that is one bit away comes first.
std::optional<Record> salvage_record(const Layout& layout, DomainIndex index, const Line& stored) {
  const auto look = [&](const Line& line, bool may_be_torn) -> std::optional<Record> {
    Cell cell(layout.domain(index).record(), layout.salt());
    auto bits = cell.look_at(line);
    if (!bits && may_be_torn) bits = cell.look_at(line);
    return bits ? std::optional(unpack<Record>(*bits)) : std::nullopt;
  };
  if (auto whole = decode_mended(stored, [&](const Line& line) { return look(line, false); })) return whole;
  const auto torn = attempt([&] { return look(stored, true); });
  return torn ? *torn : std::nullopt;
}

// The record's stamp has the low bits of the generation, and the name's checksum tells the rest.
std::optional<EntryState> state_from_stamp(const Layout& layout, DomainIndex index, const Line& name,
                                           std::uint32_t stamp) {
  constexpr std::uint64_t kMostGenerations = 1 << 20;
  constexpr std::uint64_t kHalfCircle = 1 << (Cargo::kStampBits - 1);
  for (std::uint64_t generation = stamp % kHalfCircle; generation < kMostGenerations;
       generation += kHalfCircle) {
    if (const auto entry = decode_name(layout, index, generation, name))
      return EntryState{.live = entry->stamp() == stamp, .generation = generation};
  }
  return {};
}

class Salvager {
 public:
  Salvager(Fabric& fabric, const Layout& layout) : fabric_(fabric), layout_(layout), view_(fabric, layout) {}

  Salvage run() && {
    found_.highest = salvage_highest_index(fabric_, layout_);
    if (const Result<Root> root = attempt([&] { return read_root(fabric_, layout_); });
        !root.is(Errc::corrupt))
      found_.root = *root;
    view_.prefetch_entries(found_.highest);
    std::vector<Address> records;
    for (DomainIndex index = 1; index <= found_.highest; ++index)
      records.push_back(layout_.domain(index).record());
    view_.prefetch(records);
    for (DomainIndex index = 1; index <= found_.highest; ++index) read_entry(index);
    drop_conflicts();
    found_.offers_intact = offers_are_intact();
    return std::move(found_);
  }

 private:
  void read_entry(DomainIndex index) {
    const Line& first = view_.line(state_line(layout_, index));
    const Line& second = view_.line(name_line(layout_, index));
    const auto record = salvage_record(layout_, index, view_.line(layout_.domain(index).record()));
    auto state = decode_mended(
        first, [&](const Line& line) { return std::optional(decode_state(layout_, index, line)); });
    if (!state && record) state = state_from_stamp(layout_, index, second, record->cargo.stamp);
    if (state && !state->live) return found_.vacant.emplace_back(index, *state), void();

    // With no state, the next generation must be one that the index cannot have had.
    const std::uint64_t generation =
        state ? state->generation : (record ? record->epoch : 0) / 256 + (1 << 20);
    auto entry =
        decode_mended(state && state->moved ? with_staged_extent(first, second) : second,
                      [&](const Line& line) { return decode_name(layout_, index, generation, line); });
    if (!entry) {
      return drop({.name = {}, .index = index, .generation = generation},
                  text("catalogue entry ", index, " is past mending, and any domain that it had is lost"));
    }
    const auto origin = decode_origin(layout_, *entry, first);
    entry->origin = origin.value_or(0);
    found_.domains.push_back({*std::move(entry), origin.has_value(), record});
  }

  void drop(const DomainEntry& entry, std::string why) {
    found_.vacant.emplace_back(entry.index, EntryState{.generation = entry.generation});
    found_.dropped.push_back(entry.index);
    found_.losses.push_back({entry.name, std::move(why)});
  }

  // False if the pages are outside the stripe's data, or already taken.
  bool take_pages(const Extent& extent, std::uint32_t stripe) {
    const AddressRange pages = first_pages(extent, extent.size);
    const Extent data = layout_.data(stripe);
    if (pages.begin < data.address || pages.end > data.address + data.size) return false;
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
        drop(entry, "an older domain of this name is dropped, since a newer one has its name or its space");
        continue;
      }
      names.insert(entry.name);
      found_.domains.push_back(std::move(domain));
    }
    std::ranges::sort(found_.domains, {}, [](const SalvagedDomain& domain) { return domain.entry.index; });
  }

  bool offers_are_intact() {
    const Result<bool> intact = attempt([&] {
      const bool ready = has_reserved_space(fabric_, layout_);
      for (std::uint32_t stripe = 0; stripe < layout_.geometry().stripes; ++stripe) {
        const Extent offers = reserved_on(fabric_, layout_, stripe);
        if (offers.size == 0 ? ready : !take_pages(offers, stripe)) return false;
      }
      return true;
    });
    return !intact.is(Errc::corrupt) && *intact;
  }

  Fabric& fabric_;
  const Layout& layout_;
  Change view_;
  Salvage found_;
  std::map<Address, Address> starts_by_end_;
};

}  // namespace

// The catalogue's record may be damaged, or older than the entries.
DomainIndex salvage_highest_index(Fabric& fabric, const Layout& layout) {
  constexpr DomainIndex kEntriesAhead = 256;
  const DomainIndex most = layout.geometry().domains;
  const auto record =
      salvage_record(layout, kCatalogueIndex, read_line(fabric, layout.domain(kCatalogueIndex).record()));
  DomainIndex highest = record ? std::min<std::uint64_t>(tail_of(record->cargo), most) : 0;
  for (DomainIndex first = highest + 1; first <= std::min(highest + kEntriesAhead, most);
       first += kEntriesAhead) {
    const DomainIndex end = std::min(first + kEntriesAhead, most + 1);
    for (DomainIndex index = first; index < end; ++index) request_line(fabric, state_line(layout, index));
    fabric.fence();
    for (DomainIndex index = first; index < end; ++index) {
      const Line line = load_line(fabric, state_line(layout, index));
      if (attempt([&] { decode_state(layout, index, line), decode_link(layout, index, line); }))
        highest = index;
    }
  }
  return highest;
}

Salvage salvage_entries(Fabric& fabric, const Layout& layout) { return Salvager(fabric, layout).run(); }

void post_entry(Fabric& fabric, const Layout& layout, const DomainEntry& entry) {
  Line line = unused_state_line(layout, entry.index);
  put_state(layout, entry.index, {.live = true, .generation = entry.generation}, line);
  put_origin(layout, entry, line);
  write_line(fabric, name_line(layout, entry.index), encode_name(layout, entry));
  post_line(fabric, state_line(layout, entry.index), line);
}

}  // namespace fablock::detail
