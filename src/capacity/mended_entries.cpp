#include "capacity/mended_entries.hpp"

#include <cstring>

#include "catalogue/change.hpp"
#include "catalogue/column_lines.hpp"
#include "catalogue/erase.hpp"
#include "column/frame.hpp"
#include "fabric/lines.hpp"
#include "restore/entries.hpp"
#include "restore/mend.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

}  // namespace

std::vector<DomainEntry> MendedEntries::list() {
  mends_.clear();
  lost_origins_.clear();
  Result<std::vector<DomainEntry>> intact = attempt([&] { return list_domains(live_, layout_); });
  if (!intact.is(Errc::corrupt)) return std::move(intact).value();
  if (!is_intact([&] { highest_index(live_, layout_); })) stand_in_for_lock();
  const DomainIndex highest = highest_index(*this, layout_);
  Change found(live_, layout_);
  found.prefetch_entries(highest);
  for (DomainIndex index = 1; index <= highest; ++index) {
    const Line state = found.line(state_line(layout_, index)), name = found.line(name_line(layout_, index));
    // The first look may have caught it in a change.
    if (is_intact([&] { decode_entry(layout_, index, state, name); }) ||
        is_intact([&] { domain_at(*this, layout_, index); }))
      continue;
    bool mended = false;
    if (!is_intact([&] { mended = mend_one_bit(index, state, name); }) || !mended)
      stand_in(index, state, name);
    domain_at(*this, layout_, index);
  }
  return list_domains(*this, layout_);
}

// All that a backup needs of the catalogue's own record is the highest index. Its copy gets a new one.
void MendedEntries::stand_in_for_lock() {
  const Address address = layout_.domain(kCatalogueIndex).record();
  const Record record{.cargo = {.value = salvage_highest_index(live_, layout_)}};
  show(address, read_line(live_, address), Cell(address, layout_.salt()).next(pack(record)));
}

// A header's checksum covers its position, so this needs no origin. It leaves out short frames, which involve
// no other domain.
std::vector<std::uint64_t> MendedEntries::places_of_frame(const DomainEntry& entry, Position at) {
  constexpr std::uint64_t kBytesAtOnce = 1 << 18;
  const Ring ring{live_, layout_, entry};
  const RowFraming framing = entry.framing;
  const Address start = entry.extent.address;
  std::vector<std::uint64_t> places;
  for (AddressRange left{start, start + framing.bytes(ring.capacity())}; left.begin < left.end;) {
    const AddressRange written = next_written(pool_, live_, left);
    const std::uint64_t end = framing.units_in(written.end - start);
    for (std::uint64_t place = framing.units_in(written.begin - start); place < end;) {
      const std::uint64_t units = std::min(framing.units_in(kBytesAtOnce), end - place);
      const std::vector<std::byte> piece = read_starts(ring, entry.origin + place, units);
      for (std::uint64_t unit = 0; unit < units; ++unit, ++place) {
        if (intact_header_words(home_of(layout_, entry), at, Bytes(piece).subspan(framing.bytes(unit))))
          places.push_back(place);
      }
    }
    left.begin = written.end;
  }
  return places;
}

// A backup reads only one frame of such a domain, which a writer that did not finish has left at its tail.
// It may be a part of a row for several columns, or decide one. If there is none, any origin will do.
Position MendedEntries::origin_by_tail(const DomainEntry& entry) {
  const Result<Record> record = attempt([&] { return read_record(live_, layout_, entry.index); });
  const Position tail = record.is(Errc::corrupt) ? 0 : tail_of(record->cargo);
  const std::vector<std::uint64_t> places = places_of_frame(entry, tail);
  return places.empty() || places.front() > tail ? 0 : tail - places.front();
}

bool MendedEntries::misplaces(const DomainEntry& entry, Position at) {
  const auto is_elsewhere = [&](std::uint64_t place) {
    return place != Ring{live_, layout_, entry}.place(at);
  };
  return lost_origins_.contains(entry.index) && std::ranges::any_of(places_of_frame(entry, at), is_elsewhere);
}

// Worse damage can pass for one bit, so the domain's record must agree.
bool MendedEntries::mend_one_bit(DomainIndex index, const Line& state, const Line& name) {
  const Cargo cargo = read_record(live_, layout_, index).cargo;
  const auto agrees = [&](const Line& first, const Line& second) {
    if (const auto entry = decode_entry(layout_, index, first, second)) return entry->owns(cargo);
    const DomainEntry gone{.name = {}, .generation = decode_state(layout_, index, first).generation};
    return cargo.stamp == gone.vacant_stamp();
  };
  const auto mend_line = [&](Address address, const Line& found, auto&& passes) {
    const std::optional<Line> mended = decode_mended(
        found, [&](const Line& line) { return passes(line) ? std::optional(line) : std::nullopt; });
    if (mended) show(address, found, *mended);
    return mended.has_value();
  };
  return mend_line(state_line(layout_, index), state, [&](const Line& line) { return agrees(line, name); }) ||
         mend_line(name_line(layout_, index), name, [&](const Line& line) { return agrees(state, line); });
}

// The domain's own stripe has a copy of its extent, whose checksum also proves its generation. A backup needs
// only those, since it copies such a domain whole. So any name will do.
void MendedEntries::stand_in(DomainIndex index, const Line& state, const Line& name) {
  const Line deliveries = read_line(live_, delivery_line(layout_, index));
  std::optional<DomainEntry> entry;
  const auto try_generation = [&](std::uint64_t generation) {
    if (!entry) entry = decode_extent_copy(layout_, index, generation, deliveries);
  };
  if (!is_intact([&] { try_generation(decode_state(layout_, index, state).generation); })) {
    constexpr std::uint64_t kMostGenerations = 1 << 16;
    for (std::uint64_t generation = 1; generation <= kMostGenerations; ++generation)
      try_generation(generation);
    const Cargo cargo = read_record(live_, layout_, index).cargo;
    if (!entry || (!entry->owns(cargo) && cargo.stamp != entry->vacant_stamp())) return;
    Line line = state;
    put_state(layout_, index, {.live = entry->owns(cargo), .generation = entry->generation}, line);
    show(state_line(layout_, index), state, line);
  }
  if (!entry) return;
  if (!decode_origin(layout_, *entry, state)) {
    Line line = state;
    entry->origin = origin_by_tail(*entry);
    put_origin(layout_, *entry, line);
    show(state_line(layout_, index), state, line);
    lost_origins_.insert(index);
  }
  entry->name = text("recovered-", index, '-', entry->generation);
  show(name_line(layout_, index), name, encode_name(layout_, *entry));
}

void MendedEntries::show(Address address, const Line& found, const Line& mended) {
  for (std::size_t word = 0; word < found.size(); ++word) {
    if (mended[word] != found[word]) mends_[address + word * kWordBytes] = {found[word], mended[word]};
  }
}

void MendedEntries::require_intact(DomainIndex index) const {
  if (mends_.lower_bound(layout_.entry(index)) != mends_.lower_bound(layout_.entry(index + 1)))
    fail(Errc::corrupt, "its entry is damaged");
}

void MendedEntries::unmend(Fabric& copy) const {
  for (const auto& [address, mend] : mends_) {
    const Address start = address - address % kLineBytes;
    if (start == layout_.domain(kCatalogueIndex).record()) continue;
    Line line = read_line(copy, start);
    std::uint64_t& word = line[(address - start) / kWordBytes];
    if (std::exchange(word, mend.found) == mend.mended) post_line(copy, start, line);
  }
  copy.complete();
}

void MendedEntries::load(Address address, std::span<std::byte> into) {
  live_.load(address, into);
  for (auto next = mends_.lower_bound(address);
       next != mends_.end() && next->first + kWordBytes <= address + into.size(); ++next) {
    std::byte* const word = into.data() + (next->first - address);
    if (std::memcmp(word, &next->second.found, kWordBytes) == 0)
      std::memcpy(word, &next->second.mended, kWordBytes);
  }
}

}  // namespace fablock::detail
