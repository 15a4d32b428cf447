#include "column/spilled_cuts.hpp"

#include <bit>

#include "catalogue/redo_space.hpp"
#include "column/redo.hpp"
#include "column/saving.hpp"
#include "fabric/lines.hpp"
#include "platform/hash.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

constexpr unsigned kCountBits = 32;

// A column has no plain writes, so its redo is at most a tail and a redo promised to each other domain.
std::uint64_t most_redo_bytes(const Layout& layout) {
  const std::uint64_t others = std::min<std::uint64_t>(layout.geometry().domains, kMaxColumnsPerRow) - 1;
  return LineRange(0, kRedoHeaderBytes + 2 * others * sizeof(Promise)).end;
}

class Spill {
 public:
  explicit Spill(const Ring& ring) : ring_(ring) {
    const Extent area = redo_area(ring.fabric, ring.layout, ring.entry.index);
    if (area.size == 0) return;
    const std::uint64_t left_free =
        std::min(most_redo_bytes(ring.layout), area.size / 2 / kLineBytes * kLineBytes);
    within_a_redos_reach_ = left_free < most_redo_bytes(ring.layout);
    start_ = area.address + left_free;
    capacity_ = (area.size - left_free) / kLineBytes - 1;
    count_ = count_word().get(read_line(ring.fabric, start_)).value_or(0);
  }

  // The count's line and the cuts', or nothing.
  AddressRange in_use() const {
    return {start_, start_ + (count_ == 0 ? 0 : 1 + std::min(count_, capacity_)) * kLineBytes};
  }

  void add(const SpilledCut& spilled) const {
    // Only a restore logs a cut while a redo is in force.
    if (capacity_ == 0 || (within_a_redos_reach_ && phase_of(ring_.read_cargo()) == Phase::redo)) return;
    write_line(ring_.fabric, start_ + (1 + count_ % capacity_) * kLineBytes, encode(spilled));
    write_word(ring_.fabric, start_, count_word().encode(count_ + 1));
  }

  std::optional<SpilledCut> decode(const Line& line) const {
    const SpilledCut spilled{{line[0], line[1]}, line[2]};
    return line == encode(spilled) ? std::optional(spilled) : std::nullopt;
  }

 private:
  CheckedWord count_word() const {
    return {start_, 0, kCountBits, ring_.layout.salt() + ring_.entry.generation};
  }

  Line encode(const SpilledCut& spilled) const {
    const std::array<std::uint64_t, 5> covered{spilled.cut.epoch, spilled.cut.tail, spilled.horizon,
                                               ring_.entry.index, ring_.entry.generation};
    return {covered[0], covered[1], covered[2], hash(std::span(covered), ring_.layout.salt())};
  }

  const Ring& ring_;
  bool within_a_redos_reach_ = false;
  Address start_ = 0;
  std::uint64_t capacity_ = 0;
  std::uint64_t count_ = 0;
};

}  // namespace

// A full disk must not stop the repair, which comes before the truncation that would make room.
void spill_cut(const Ring& ring, const SpilledCut& spilled) {
  const Result<> done = attempt([&] {
    Spill(ring).add(spilled);
    ring.fabric.complete();
    // Or a loss of power could keep the head line that has forgotten the cut, and not this.
    const AddressRange kept = Spill(ring).in_use();
    if (ring.pool != nullptr) save_extent(ring, {kept.begin, kept.end - kept.begin});
  });
  if (!done.is(Errc::no_space) && !done.is(Errc::corrupt)) done.value();
}

std::vector<SpilledCut> read_spilled_cuts(const Ring& ring) {
  const Spill spill(ring);
  const AddressRange range = spill.in_use();
  std::vector<Line> lines((range.end - range.begin) / kLineBytes);
  if (lines.empty()) return {};
  ring.fabric.invalidate(range.begin, range.end - range.begin);
  ring.fabric.fence();
  ring.fabric.load(range.begin, std::as_writable_bytes(std::span(lines)));
  std::vector<SpilledCut> cuts;
  for (const Line& line : std::span(lines).subspan(1)) {
    if (const std::optional<SpilledCut> spilled = spill.decode(line)) cuts.push_back(*spilled);
  }
  return cuts;
}

// Most columns have none, and on some file systems even a read of their area would take a page.
AddressRange spilled_cuts_in(const Ring& ring, const Line& head) {
  const Result<HeadLine> line = attempt([&] { return decode_head_line(ring.layout, ring.entry, head); });
  return !line.is(Errc::corrupt) && line->horizon == 0 ? AddressRange{} : Spill(ring).in_use();
}

}  // namespace fablock::detail
