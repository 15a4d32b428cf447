#include "column/copy.hpp"

#include "catalogue/erase.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kBytesAtOnce = 1 << 18;

void copy_bytes(Fabric& from, Address source, Fabric& to, Address target, std::uint64_t size) {
  std::vector<std::byte> buffer(std::min(size, kBytesAtOnce));
  for (std::uint64_t done = 0; done < size; done += buffer.size()) {
    const auto piece = std::span(buffer).first(std::min<std::uint64_t>(buffer.size(), size - done));
    from.invalidate(source + done, piece.size());
    from.fence();
    from.load(source + done, piece);
    // Even after a full disk, since lines left in the cache could land later, in another domain.
    const Result<> stored = attempt([&] { to.store(target + done, piece); });
    to.flush(target + done, piece.size());
    to.fence();
    stored.value();
  }
  to.complete();
}

}  // namespace

void copy_lines(const Ring& from, const Ring& to, Position first, std::uint64_t count) {
  const auto address = [&](const Ring& ring) {
    return ring.entry.extent.address + ring.place(first) * kLineBytes;
  };
  while (count != 0) {
    const std::uint64_t lines =
        std::min({count, from.capacity() - from.place(first), to.capacity() - to.place(first)});
    copy_bytes(from.fabric, address(from), to.fabric, address(to), lines * kLineBytes);
    first += lines;
    count -= lines;
  }
}

void copy_plain(Pool& pool, const Ring& from, const Ring& to, std::uint64_t bytes) {
  const Address start = from.entry.extent.address;
  for (AddressRange left{start, start + bytes}; left.begin < left.end;) {
    const AddressRange written = next_written(pool, from.fabric, left);
    if (written.begin < written.end) {
      copy_bytes(from.fabric, written.begin, to.fabric, to.entry.extent.address + (written.begin - start),
                 written.end - written.begin);
    }
    left.begin = written.end;
  }
}

}  // namespace fablock::detail
