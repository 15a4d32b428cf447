#include "column/redo.hpp"

#include <cstring>

#include "catalogue/redo_space.hpp"
#include "fabric/lines.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

// The promises follow it, and then each write: its place, and its bytes.
struct Header {
  std::uint64_t checksum;  // Of all the rest.
  std::uint64_t size;
  Epoch epoch;
  std::uint64_t serial;
  std::uint64_t decider;
  Position head;
  Position tail;
  std::uint64_t promises;
};
static_assert(sizeof(Header) == kRedoHeaderBytes);

using Place = std::uint64_t;  // An offset, and above it a size.
static_assert(sizeof(Place) == kRedoBytesForEachWrite);
constexpr unsigned kOffsetBits = 44;

std::uint64_t checksum(const Ring& ring, Bytes image) {
  const std::array<std::uint64_t, 2> owner{ring.entry.index, ring.entry.generation};
  return hash(image.subspan(sizeof(Header::checksum)), hash(std::span(owner), ring.layout.salt()));
}

template <class T>
T take(Bytes& bytes) {
  T value;
  std::memcpy(&value, bytes.data(), sizeof(value));
  bytes = bytes.subspan(sizeof(value));
  return value;
}

// Empty unless the area is intact, and still starts with that line.
std::optional<Redo> read_redo(const Ring& ring, const Extent& area, const Line& first) {
  const auto header = std::bit_cast<Header>(first);
  if (header.size < sizeof(Header) || header.size > area.size) return {};
  auto image = std::make_unique<std::vector<std::byte>>(header.size);
  ring.fabric.invalidate(area.address, image->size());
  ring.fabric.fence();
  ring.fabric.load(area.address, *image);
  Bytes rest = *image;
  if (take<Line>(rest) != first || header.checksum != checksum(ring, *image)) return {};

  Redo redo{.epoch = header.epoch,
            .serial = header.serial,
            .decider = static_cast<DomainIndex>(header.decider),
            .bounds = {header.head, header.tail},
            .image = std::move(image)};
  while (redo.promises.size() < header.promises) redo.promises.push_back(take<Promise>(rest));
  while (!rest.empty()) {
    const auto place = take<Place>(rest);
    redo.writes.push_back({place & low_bits(kOffsetBits), rest.first(place >> kOffsetBits)});
    rest = rest.subspan(place >> kOffsetBits);
  }
  return redo;
}

}  // namespace

std::uint64_t Redo::size() const {
  std::uint64_t bytes = sizeof(Header) + promises.size() * sizeof(Promise);
  for (const Write& write : writes) bytes += sizeof(Place) + write.bytes.size();
  return bytes;
}

void post_redo(const Ring& ring, const Extent& area, const Redo& redo) {
  Header header{0,
                redo.size(),
                redo.epoch,
                redo.serial,
                redo.decider,
                redo.bounds.head,
                redo.bounds.tail,
                redo.promises.size()};
  std::vector<std::byte> image(LineRange(0, header.size).end);
  std::byte* end = image.data();
  const auto put = [&](auto items) { end = std::ranges::copy(std::as_bytes(items), end).out; };
  put(std::span(&header, 1));
  put(std::span(redo.promises));
  for (const Write& write : redo.writes) {
    const Place place = write.offset | Place{write.bytes.size()} << kOffsetBits;
    put(std::span(&place, 1));
    put(write.bytes);
  }
  header.checksum = checksum(ring, Bytes(image).first(header.size));
  std::memcpy(image.data(), &header, sizeof(header));
  ring.fabric.store(area.address, image);
  ring.fabric.flush(area.address, image.size());
}

std::optional<Redo> read_redo(const Ring& ring) {
  const Extent area = redo_area(ring.fabric, ring.layout, ring.entry.index);
  return area.size == 0 ? std::nullopt : read_redo(ring, area, read_line(ring.fabric, area.address));
}

// No two redos have the same first line. So one that is there before and after a look at the record is the
// one that the record meant (R1).
std::optional<Redo> standing_redo(const Ring& ring) {
  const Extent area = redo_area(ring.fabric, ring.layout, ring.entry.index);
  const auto first_line = [&] { return area.size == 0 ? Line{} : read_line(ring.fabric, area.address); };
  for (std::optional<Line> unreadable;;) {
    const Line first = first_line();
    if (phase_of(ring.read_cargo()) != Phase::redo) return {};
    const bool damaged = unreadable == first && first_line() == first;
    std::optional<Redo> redo = read_redo(ring, area, first);
    if (!ring.exists()) return {};  // The record may have been a later domain's.
    if (redo) return redo;
    if (damaged) {
      ring.fabric.complete();  // A read that a revocation overtook may have seen the next owner's writes.
      fail(Errc::corrupt, "the redo area of the domain '", ring.entry.name, "' is damaged");
    }
    unreadable = first;
  }
}

bool is_committed(const Ring& ring, const Redo& redo) {
  if (redo.decider == 0) return true;
  // A promise reaches its next place before it leaves the last, so looking in this order cannot miss it.
  return standing_promise(ring, redo.decider, Promise::kRedo) == redo.epoch ||
         ring.read_deliveries().redo == redo.epoch;
}

// The head line comes last, since a redo reaches it before it ends.
Position committed_head(const Ring& ring) {
  const std::optional<Redo> redo = standing_redo(ring);
  const Position promised = redo && is_committed(ring, *redo) ? redo->bounds.head : 0;
  return std::max(promised, ring.read_head());
}

void post_writes(Fabric& fabric, const Extent& extent, std::span<const Write> writes) {
  // The rest of a partly written line is written back with it, so it must not be stale.
  for (const Write& write : writes) {
    const Address start = extent.address + write.offset, end = start + write.bytes.size();
    if (start == end) continue;
    if (start % kLineBytes != 0) fabric.invalidate(start, 1);
    if (end % kLineBytes != 0) fabric.invalidate(end - 1, 1);
  }
  fabric.fence();
  try {
    for (const Write& write : writes) {
      if (write.bytes.empty()) continue;
      fabric.store(extent.address + write.offset, write.bytes);
      fabric.flush(extent.address + write.offset, write.bytes.size());
    }
  } catch (const Error&) {
    fabric
        .fence();  // Such as a full disk. Lines left in the cache could land later, on another owner's bytes.
    throw;
  }
}

}  // namespace fablock::detail
