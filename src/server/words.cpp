#include "server/words.hpp"

#include "fabric/file/holes.hpp"
#include "fabric/lines.hpp"

namespace fablock::detail::word {

Words::Words(const StripeFile& file)
    : file_(file), start_(file.stripe() * file.spec().stripe_bytes), mapping_(file.medium(), file.end()) {
  mapping_.reserve(file.position_at(), kWordBytes, Intent::write);
}

void Words::require_inside(Address address, std::uint64_t size) const {
  const std::uint64_t stripe_bytes = file_.spec().stripe_bytes;
  if (address < start_ || address - start_ >= stripe_bytes || size > stripe_bytes - (address - start_)) {
    fail(Errc::refused, size, " bytes at ", address, " lie outside stripe ", file_.stripe());
  }
}

AddressRange Words::next_written(AddressRange within) const {
  require_inside(within.begin, within.end - within.begin);
  return next_written_in(file_.medium(), within);
}

void Words::prepare(const Access& access) const {
  require_inside(access.address, access.size);
  mapping_.reserve(kRegionOffset + access.address, access.size,
                   access.written != nullptr ? Intent::write : Intent::read);
  // Nearly every access misses the cache. This lets a run's misses overlap.
  __builtin_prefetch(mapping_.data() + kRegionOffset + access.address);
}

// Visits whole words where it can, and single bytes at the edges. The file holds each XORed with a mask.
template <class Span, class Visit>
void Words::for_each_unit(Address address, Span bytes, const Visit& visit) const {
  for_each_part<kLineBytes>(address, bytes, [&](Address line, std::size_t offset, Span part) {
    const Line masks = line - start_ < file_.spec().table_bytes ? file_.label().line_garbage(line) : Line{};
    for_each_part<kWordBytes>(offset, part, [&](std::size_t word, std::size_t skipped, Span unit) {
      const std::uint64_t at = kRegionOffset + line + word;
      const std::uint64_t mask = masks[word / kWordBytes];
      if (unit.size() == kWordBytes) return visit(cell<std::uint64_t>(at), mask, unit.data());
      for (std::size_t byte = skipped; byte < skipped + unit.size(); ++byte) {
        visit(cell<std::uint8_t>(at + byte), static_cast<std::uint8_t>(mask >> 8 * byte),
              &unit[byte - skipped]);
      }
    });
  });
}

void Words::write(Address address, View bytes) const {
  for_each_unit(address, bytes,
                [end = bytes.data() + bytes.size()](auto unit, auto mask, const std::byte* from) {
                  decltype(mask) value = 0;
                  std::memcpy(&value, from, sizeof value);
                  // The last store is a full barrier, so that a read later in the run cannot overtake the
                  // write.
                  if (from + sizeof value == end) return unit.store(value ^ mask);
                  unit.store(value ^ mask, std::memory_order_release);
                });
}

void Words::read(Address address, std::span<std::byte> into) const {
  for_each_unit(address, into, [](auto unit, auto mask, std::byte* to) {
    const decltype(mask) value = unit.load() ^ mask;
    std::memcpy(to, &value, sizeof value);
  });
}

void Words::apply(View accesses, Bytes& found) const {
  for (Reader reader(accesses); !reader.rest().empty();) {
    const Access access = reader.take_access();
    if (access.written != nullptr) {
      write(access.address, {access.written, access.size});
    } else {
      read(access.address, {extend(found, access.size), access.size});
    }
  }
}

}  // namespace fablock::detail::word
