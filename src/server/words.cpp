#include "server/words.hpp"

#include "fabric/file/holes.hpp"

namespace fablock::detail::word {

Words::Words(const StripeFile& file) : file_(file), mapping_(file.medium(), file.end()) {
  mapping_.reserve(file.position_at(), kWordBytes, Intent::write);
}

void Words::require_inside(Address address, std::uint64_t size) const {
  const std::uint64_t stripe_bytes = file_.spec().stripe_bytes;
  if (address / stripe_bytes != file_.stripe() || size > stripe_bytes - address % stripe_bytes) {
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
}

// Visits whole words where it can, and single bytes at the edges. The file holds each XORed with a mask.
template <class Visit>
void Words::for_each_unit(const Access& access, const Visit& visit) const {
  Line masks{};
  for (std::size_t done = 0; done < access.size;) {
    const Address address = access.address + done;
    if (done == 0 || address % kLineBytes == 0) {
      const Address line = address / kLineBytes * kLineBytes;
      masks = file_.spec().is_table(line) ? file_.label().line_garbage(line) : Line{};
    }
    const std::uint64_t mask = masks[address % kLineBytes / kWordBytes] >> (address % kWordBytes * 8);
    if (address % kWordBytes == 0 && access.size - done >= kWordBytes) {
      visit(cell<std::uint64_t>(kRegionOffset + address), mask, done);
      done += kWordBytes;
    } else {
      visit(cell<std::uint8_t>(kRegionOffset + address), static_cast<std::uint8_t>(mask), done);
      ++done;
    }
  }
}

void Words::apply(View accesses, Bytes& read) const {
  for (Reader reader(accesses); !reader.rest().empty();) {
    const Access access = reader.take_access();
    if (access.written != nullptr) {
      for_each_unit(access, [&](auto unit, auto mask, std::size_t at) {
        decltype(mask) value = 0;
        std::memcpy(&value, access.written + at, sizeof value);
        // The last store is a full barrier, so that a read later in the run cannot overtake the write.
        if (at + sizeof value == access.size) return unit.store(value ^ mask);
        unit.store(value ^ mask, std::memory_order_release);
      });
      continue;
    }
    read.resize(read.size() + access.size);
    std::byte* const into = &read[read.size() - access.size];
    for_each_unit(access, [&](auto unit, auto mask, std::size_t at) {
      const decltype(mask) value = unit.load() ^ mask;
      std::memcpy(into + at, &value, sizeof value);
    });
  }
}

}  // namespace fablock::detail::word
