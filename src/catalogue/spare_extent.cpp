#include "catalogue/spare_extent.hpp"

namespace fablock::detail {
namespace {

// The first is zero if there is no spare extent.
enum SpareWord : std::size_t { kFirstPage, kPages, kOwner, kTicket };

CheckedWord word_at(const Layout& layout, SpareWord word) {
  return {kSpareLine, word, SpareExtent::kTicketBits, layout.salt()};
}

void post_and_fence(Change& change) {
  change.post(kSpareLine);
  change.fabric().fence();
}

}  // namespace

std::optional<SpareExtent> decode_spare(const Layout& layout, const Line& line) {
  if (line[kFirstPage] == 0) return {};
  const auto get = [&](SpareWord word) {
    const std::optional<std::uint64_t> value = word_at(layout, word).get(line);
    if (!value) fail_damaged_line(kSpareLine);
    return *value;
  };
  return SpareExtent{{get(kFirstPage) * Layout::kPageBytes, get(kPages) * Layout::kPageBytes},
                     static_cast<Seat>(get(kOwner) >> 32),
                     static_cast<Life>(get(kOwner)),
                     get(kTicket)};
}

void write_spare(Change& change, const SpareExtent& spare) {
  const Layout& layout = change.layout();
  Line line{};
  word_at(layout, kPages).put(line, spare.extent.size / Layout::kPageBytes);
  word_at(layout, kOwner).put(line, std::uint64_t{spare.seat} << 32 | spare.life);
  word_at(layout, kTicket).put(line, spare.ticket);
  change.put_line(kSpareLine, line);
  post_and_fence(change);
  word_at(layout, kFirstPage).put(change.edit_line(kSpareLine), spare.extent.address / Layout::kPageBytes);
  post_and_fence(change);
}

void write_no_spare(Change& change) {
  clear_spare(change);
  post_and_fence(change);
}

void clear_spare(Change& change) { change.edit_line(kSpareLine)[kFirstPage] = 0; }

}  // namespace fablock::detail
