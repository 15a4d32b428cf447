#include "catalogue/offices.hpp"

#include "catalogue/erase.hpp"
#include "catalogue/extent_allocator.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/rebuild.hpp"
#include "lock/footprint.hpp"
#include "lock/office/term_lines.hpp"
#include "region/annex_space.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kLargestShareOfStripe = 32;
constexpr std::uint64_t kLargestShareOfGap = 4;
constexpr std::uint64_t kLargestShareOfDomain = 8;

struct Room {
  std::vector<Extent> gaps;  // The largest is the first. There is always one, which may be empty.
  std::uint64_t free_indices = 0;
};

std::uint64_t domains_that_fit(std::span<const Extent> gaps, std::uint64_t pages_of_each) {
  std::uint64_t count = 0;
  for (const Extent& gap : gaps) count += pages_for(gap.size) / pages_of_each;
  return count;
}

// The most pages, from `least` to `most`, that every free index can have.
std::uint64_t largest_share(const Room& room, std::uint64_t least, std::uint64_t most) {
  while (least < most) {
    const std::uint64_t middle = most - (most - least) / 2;
    if (domains_that_fit(room.gaps, middle) >= room.free_indices) {
      least = middle;
    } else {
      most = middle - 1;
    }
  }
  return most;
}

// It goes by the entries, since the lists of free space may be those of a change that was cut short. The
// pages that such a change has yet to erase are not free.
std::vector<Room> find_room(Fabric& fabric, const Layout& layout, DomainIndex highest) {
  const Geometry& geometry = layout.geometry();
  std::vector<Room> rooms(geometry.stripes);
  std::vector<std::vector<Extent>> taken(geometry.stripes);
  for (std::uint32_t stripe = 0; stripe < geometry.stripes; ++stripe) {
    const bool has_one_more = stripe != 0 && stripe <= geometry.domains % geometry.stripes;
    rooms[stripe].free_indices = geometry.domains / geometry.stripes + (has_one_more ? 1 : 0);
    taken[stripe] = {reserved_on(fabric, layout, stripe), office_extent(fabric, layout, stripe)};
  }
  Change view(fabric, layout);
  view.prefetch_entries(highest);
  for (DomainIndex index = 1; index <= highest; ++index) {
    const Line first = view.line(state_line(layout, index)), name = view.line(name_line(layout, index));
    const EntryState state = decode_state(layout, index, first);
    if (decode_entry(layout, index, first, name)) --rooms[layout.stripe_of(index)].free_indices;
    if (!state.live && !state.erasing) continue;
    for (const Line& line : {name, state.erasing || state.moved ? with_staged_extent(first, name) : name}) {
      if (const auto entry = decode_name(layout, index, state.generation, line))
        taken[layout.stripe_of(index)].push_back(entry->extent);
    }
  }
  for (std::uint32_t stripe = 0; stripe < geometry.stripes; ++stripe) {
    std::vector<Extent>& gaps = rooms[stripe].gaps = pages_outside(layout, stripe, std::move(taken[stripe]));
    if (gaps.empty()) gaps.emplace_back();
    std::ranges::stable_sort(gaps, std::greater(), &Extent::size);
  }
  return rooms;
}

// At the far end, so that the domain before the gap can still grow.
OfficeSpace at_end_of(const Layout& layout, const Extent& gap, std::uint64_t most_bytes) {
  std::optional<OfficeSpace> space =
      OfficeMap::largest_within(layout, std::min(most_bytes, layout.data(0).size / kLargestShareOfStripe));
  if (space) space->start = gap.address + gap.size - OfficeMap::bytes_of(layout, *space);
  return space.value_or(OfficeSpace{});
}

// The offices move down to make room for them.
OfficeSpace with_annexes(const Layout& layout, OfficeSpace space, std::uint32_t scale) {
  space.start -= bytes_of_annexes(layout, scale);
  space.annex_scale = scale;
  return space;
}

OfficeSpace offices_and_annexes(const Layout& layout, const Extent& gap, std::uint64_t most_bytes) {
  const OfficeSpace space = at_end_of(layout, gap, most_bytes);
  if (!space) return space;
  std::uint32_t scale = kFullAnnexScale;
  while (OfficeMap::bytes_of(layout, space) + bytes_of_annexes(layout, scale) > most_bytes) --scale;
  return with_annexes(layout, space, scale);
}

// A large annex stays whole pages.
std::uint64_t bytes_for_refusals(const Extent& place) {
  constexpr std::uint64_t kLargestShare = 16;
  const std::uint64_t most = std::min(place.size / kLargestShare, 2 * Layout::kPageBytes);
  return most - most % (most < Layout::kPageBytes ? kLineBytes : Layout::kPageBytes);
}

}  // namespace

Extent extent_of(const Layout& layout, const OfficeSpace& space) {
  if (!space) return {};
  return {space.start, OfficeMap::bytes_of(layout, space) + bytes_of_annexes(layout, space.annex_scale)};
}

Extent annex_extent(const Layout& layout, const OfficeSpace& space, DomainIndex index) {
  const Extent place = place_among_annexes(layout, space.annex_scale, index);
  if (place.size == 0) return {};
  return {space.start + OfficeMap::bytes_of(layout, space) + place.address,
          place.size - bytes_for_refusals(place)};
}

Extent retention_part_of(const Extent& annex) {
  constexpr std::uint64_t kShare = 4, kLeastBytes = 5 * kLineBytes, kMostBytes = 64 << 10;
  if (annex.size == 0) return {};
  const std::uint64_t size =
      std::clamp(annex.size / kShare / kLineBytes * kLineBytes, kLeastBytes, kMostBytes);
  return {annex.address + annex.size - size, size};
}

Extent refusal_lines(const Layout& layout, const OfficeSpace& space, DomainIndex index) {
  const Extent annex = annex_extent(layout, space, index);
  return {annex.address + annex.size,
          bytes_for_refusals(place_among_annexes(layout, space.annex_scale, index))};
}

Extent annex_extent(Fabric& fabric, const Layout& layout, DomainIndex index) {
  return annex_extent(layout, read_office_space(fabric, layout, layout.stripe_of(index)), index);
}

// Whoever next uses an annex zeroes it, so neither damage nor a deletion need wait for this.
void erase_annex(Pool& pool, Fabric& fabric, const Layout& layout, DomainIndex index) {
  const Result<Extent> annex = attempt([&] { return annex_extent(fabric, layout, index); });
  if (!annex.is(Errc::corrupt)) erase(pool, fabric, {annex->address, annex->address + annex->size});
}

Extent office_extent(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  return extent_of(layout, read_office_space(fabric, layout, stripe));
}

// A flag's check covers its address, which differs for each shape.
OfficeSpace find_unnamed_offices(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  OfficeSpace space = at_end_of(layout, layout.data(stripe), layout.stripe_bytes());
  for (; space; space = at_end_of(layout, layout.data(stripe), extent_of(layout, space).size - 1)) {
    for (std::uint32_t scale = kFullAnnexScale + 1; scale-- != 0;) {
      const OfficeMap map(layout, with_annexes(layout, space, scale), {});
      request_line(fabric, map.steward_flag());
      fabric.fence();
      if (load_flag(fabric, map, map.own_seat())) return map.space();
    }
  }
  return space;
}

void post_office_space(Fabric& fabric, const Layout& layout, std::uint32_t stripe, const OfficeSpace& space) {
  post_line(fabric, office_space_line(layout, stripe), encode_office_space(layout, stripe, space));
}

// Where every free index could have a domain of the default size, it still can. That size gives up an eighth
// at most.
void place_offices(Fabric& fabric, const Layout& layout, DomainIndex highest) {
  if (!has_reserved_space(fabric, layout)) return;
  std::uint64_t share = pages_for(default_domain_bytes(fabric, layout));
  const std::uint64_t least_share = std::max<std::uint64_t>(share - share / kLargestShareOfDomain, 1);
  std::map<std::uint32_t, OfficeSpace> placed;
  std::vector<Room> rooms = find_room(fabric, layout, highest);
  for (std::uint32_t stripe = 0; stripe < rooms.size(); ++stripe) {
    Room& room = rooms[stripe];
    Extent& gap = room.gaps.front();
    const std::uint64_t elsewhere = domains_that_fit(std::span(room.gaps).subspan(1), least_share);
    const std::uint64_t needed =
        (room.free_indices - std::min(elsewhere, room.free_indices)) * least_share * Layout::kPageBytes;
    const bool all_fit = needed <= gap.size;
    const OfficeSpace space = offices_and_annexes(
        layout, gap, std::min(gap.size / kLargestShareOfGap, gap.size - (all_fit ? needed : 0)));
    if (space && !read_office_space(fabric, layout, stripe)) {
      placed[stripe] = space;
      gap.size = space.start - gap.address;
    }
    if (all_fit) share = largest_share(room, least_share, share);
  }

  if (!placed.empty()) {
    Root root = read_root(fabric, layout);
    const bool was_whole = !root.changing();
    root.version |= 1;
    write_root(fabric, layout, root);
    for (const auto& [stripe, space] : placed) post_office_space(fabric, layout, stripe, space);
    fabric.fence();
    if (was_whole) rebuild_free_lists(fabric, layout, highest);
  }
  write_default_domain_pages(fabric, layout, share);
}

void erase_offices(Pool& pool, Fabric& fabric, const Layout& layout) {
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    if (const OfficeSpace space = read_office_space(fabric, layout, stripe))
      erase(pool, fabric, {space.start, space.start + OfficeMap::bytes_of(layout, space)});
  }
  fabric.complete();
}

void post_new_offices(Fabric& fabric, const Layout& layout, DomainIndex highest) {
  OfficeSpaces spaces(layout);
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    const std::vector<OfficeMap> offices = offices_on(spaces, fabric, {}, stripe);
    for (const OfficeMap& map : offices) fabric.discard(map.term(), map.ring(0) - map.term());
    fabric.fence();
    for (const OfficeMap& map : offices) post_new_office_lock(fabric, map);
    for (Seat seat = 0; seat < layout.seats() && !offices.empty(); ++seat)
      post_new_footprint(fabric, offices.front(), seat, /*empty=*/true);
    for (DomainIndex index = stripe; index <= highest; index += layout.geometry().stripes)
      post_new_office_slot(fabric, spaces, index);
  }
}

void post_new_office_slot(Fabric& fabric, OfficeSpaces& spaces, DomainIndex index) {
  if (const std::optional<OfficeMap> map = office_of(spaces, fabric, {}, index))
    post_line(fabric, map->slot(index), map->clear_slot(index));
}

}  // namespace fablock::detail
