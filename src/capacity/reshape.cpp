#include "capacity/reshape.hpp"

#include "capacity/copy.hpp"
#include "catalogue/clock_floor.hpp"
#include "catalogue/erase.hpp"
#include "catalogue/extent_allocator.hpp"
#include "catalogue/foreign_jumps.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"
#include "catalogue/rebuild.hpp"
#include "catalogue/redo_space.hpp"
#include "column/source_table.hpp"
#include "column/spilled_cuts.hpp"
#include "fabric/bulk.hpp"
#include "fabric/lines.hpp"
#include "membership/hush.hpp"
#include "region/header.hpp"
#include "restore/entries.hpp"
#include "restore/overlay.hpp"
#include "retention/marks.hpp"
#include "table/assemble.hpp"

namespace fablock::detail {
namespace {

// The retention's bell, and the four lines of the region's clock after it.
constexpr AddressRange kLinesOfRetention{kRetentionBell, kRetentionBell + 5 * kLineBytes};

void require_room(bool fits, const DomainEntry& entry, std::string_view what) {
  if (!fits) fail(Errc::pool_full, "the new region has no room for ", what, " of '", entry.name, "'");
}

// Every source is closed, as a restore leaves it.
void move_sources(const SourceTable& from, const SourceTable& to) {
  const SourceRecords records = from.read_records();
  if (records.empty()) return;
  require_room(records.size() <= to.map.capacity() &&
                   to.map.slots_with_dropped(records.size()) >= from.map.slots_with_dropped(records.size()),
               to.ring.entry, "the sources");
  const std::vector<std::string> names = from.verified_names(records);
  std::vector<SourceTable::Change> changes;
  for (SourceSlot slot = 0; slot < records.size(); ++slot) {
    changes.push_back({slot, records[slot].value()});
    to.write_name(slot, names[slot]);
  }
  to.write_records(changes);
  to.write_dropped(records, DroppedOffsets(records.size()), from.read_dropped(records));
  to.write_count(records.size());
}

// Each half has a copy of the list, and zeros after it. Its checks cover no address.
void move_added_columns(const Ring& from, const Extent& old_place, const Ring& to, const Extent& new_place) {
  const std::uint64_t half = std::min(old_place.size, new_place.size) / 2;
  for (Address line = half; line < old_place.size / 2; line += kLineBytes)
    require_room(read_line(from.fabric, old_place.address + line) == Line{}, to.entry, "the added columns");
  for (const Address start : {new_place.address, new_place.address + new_place.size / 2})
    copy_range(from.fabric, {old_place.address, old_place.address + half}, to.fabric, start);
}

void move_retention(const Ring& from, const RetentionLines& old_lines, const Ring& to,
                    const RetentionLines& new_lines, const RegionClock& clock) {
  const std::optional<RetentionPolicy> policy = read_policy(from.fabric, old_lines);
  if (!policy) return;
  write_line(to.fabric, new_lines.policy(), new_lines.encode_policy(*policy));
  show_limits_in_label(to);
  const TimeMarks marks(from.fabric, old_lines, clock);
  require_room(address_of(new_lines, marks.all().size()) <= new_lines.marks().end, to.entry,
               "the times of the rows");
  for (MarkSlot slot = 0; const TimeMark& mark : marks.all())
    post_mark(to.fabric, new_lines, clock, {mark.position, mark.time, slot++});
  to.fabric.fence();
}

void move_spilled_cuts(const Ring& from, const Ring& to) {
  std::vector<SpilledCut> cuts = read_spilled_cuts(from);
  std::ranges::sort(cuts, {}, [](const SpilledCut& spilled) { return spilled.cut.epoch; });
  for (const SpilledCut& spilled : cuts) spill_cut(to, spilled);
  require_room(read_spilled_cuts(to).size() >= cuts.size(), to.entry, "what settles the tokens");
}

// It reads as zeros, and cannot be written.
class BlankPool final : public Pool {
 public:
  explicit BlankPool(const PoolSpec& spec) : spec_(spec) {}

  const PoolSpec& spec() const override { return spec_; }
  Costs costs() const override { return {}; }
  std::unique_ptr<Fabric> attach(Seat /*seat*/, Life /*life*/) override { return nullptr; }
  std::unique_ptr<Fabric> observe() override { return std::make_unique<Zeros>(); }
  std::unique_ptr<Fabric> administer() override { return observe(); }
  AddressRange next_written(AddressRange within) override { return {within.end, within.end}; }
  void revoke(Seat /*seat*/, Revocation /*revocation*/) override {}
  void read_revocations(Seat /*first*/, std::span<Revocation> /*into*/) override {}

 private:
  struct Zeros final : Fabric {
    void load(Address /*address*/, std::span<std::byte> into) override {
      std::ranges::fill(into, std::byte{});
    }
    void store(Address /*address*/, Bytes /*bytes*/) override {
      fail(Errc::invalid_argument, "an observer cannot store");
    }
    void flush(Address /*address*/, std::size_t /*size*/) override {}
    void invalidate(Address /*address*/, std::size_t /*size*/) override {}
    void fence() override {}
    void complete() override {}
  };

  const PoolSpec spec_;
};

class Reshaper {
 public:
  Reshaper(Pool& source, Pool& target, const Layout& layout)
      : source_(source),
        target_(target),
        from_(source.observe()),
        to_(in_bulk(target, target.administer())),
        old_(read_layout(*from_, source.spec())),
        new_(layout),
        highest_(highest_index(*from_, old_)),
        entries_(list_domains(*from_, old_)) {}

  void move_table(const Quotas& quotas) {
    require_quotas(quotas);
    const Root root = read_root(*from_, old_);
    format_table(target_, new_, default_protocol(), {root.epoch_floor, root.position_floor}, quotas);
    moved_ = place_domains();
    post_vacant_indices();
    for (std::size_t i = 0; i < moved_.size(); ++i)
      move_lines({*from_, old_, entries_[i]}, {*to_, new_, moved_[i]});
    move_catalogue(root);
  }

  void move_contents() const {
    for (std::size_t i = 0; i < moved_.size(); ++i) {
      const Extent& extent = moved_[i].extent;
      erase(target_, *to_, first_pages(extent, extent.size));
      to_->fence();
      copy_plain(source_, {*from_, old_, entries_[i]}, {*to_, new_, moved_[i]},
                 LineRange(0, extent.size).end);
    }
    to_->complete();
  }

 private:
  // The index of a deleted domain counts too, since its generation keeps its old tokens from a later domain.
  void require_quotas(const Quotas& quotas) const {
    if (quotas.domains < highest_)
      fail(Errc::invalid_argument, "the region has used ", highest_,
           " places for domains, so --domains cannot be lower");
    std::uint64_t pages = 0;
    for (const DomainEntry& entry : entries_) pages += pages_for(entry.extent.size);
    if (pages > pages_for(quotas.size))
      fail(Errc::pool_full, "the domains take ", pages * Layout::kPageBytes,
           " bytes, which is more than --size");
  }

  // A new table has one gap in each stripe.
  std::vector<DomainEntry> place_domains() const {
    std::vector<Extent> gaps;
    for (std::uint32_t stripe = 0; stripe < new_.geometry().stripes; ++stripe) {
      const std::vector<Extent> free =
          pages_outside(new_, stripe, {reserved_on(*to_, new_, stripe), office_extent(*to_, new_, stripe)});
      gaps.push_back(free.empty() ? Extent{} : std::ranges::max(free, {}, &Extent::size));
    }
    std::vector<DomainEntry> moved = entries_;
    for (DomainEntry& entry : moved) {
      Extent& gap = gaps[new_.stripe_of(entry.index)];
      const std::uint64_t bytes = pages_for(entry.extent.size) * Layout::kPageBytes;
      require_room(bytes <= gap.size, entry, text("the ", entry.extent.size, " bytes"));
      entry.extent.address = gap.address;
      gap = {gap.address + bytes, gap.size - bytes};
    }
    return moved;
  }

  // Every index gets its lock and its generation, and the domains then take theirs.
  void post_vacant_indices() const {
    for (DomainIndex index = 1; index <= highest_; ++index) {
      const Record record = read_record(*from_, old_, index);
      default_protocol().post_new_domain(*to_, new_, index, record);
      const EntryState state = decode_state(old_, index, read_line(*from_, state_line(old_, index)));
      Line line = unused_state_line(new_, index);
      put_state(new_, index, {.generation = state.generation}, line);
      post_line(*to_, state_line(new_, index), line);
    }
    to_->fence();
  }

  void move_lines(const Ring& from, const Ring& to) const {
    const DomainEntry& entry = to.entry;
    post_name(*to_, new_, entry);
    post_state(*to_, new_, entry);
    const HeadLine head = from.read_head_line();
    post_line(*to_, head_line(new_, entry.index), encode_head_line(new_, entry, head));
    const Line delivered = read_line(*from_, delivery_line(old_, entry.index));
    Line line{};
    put_deliveries(new_, entry, decode_deliveries(old_, from.entry, delivered), line);
    put_blank_start(new_, entry, decode_blank_start(old_, from.entry, delivered), line);
    put_extent_copy(new_, entry, line);
    write_line(*to_, delivery_line(new_, entry.index), line);
    // A device may have what an earlier copy of the same table left.
    const Extent redo = redo_area(*to_, new_, entry.index);
    erase(target_, *to_, {redo.address, redo.address + redo.size});
    to_->fence();
    if (head.horizon != 0) move_spilled_cuts(from, to);
    if (head.has_annex) move_annex(from, to);
  }

  void move_annex(const Ring& from, const Ring& to) const {
    const Annex old_annex = annex_of(from), annex = annex_of(to);
    require_room(static_cast<bool>(annex), to.entry, "the sources and limits");
    post_new_annex(target_, to, annex);
    to_->fence();
    move_sources({from, old_annex.sources}, {to, annex.sources});
    if (to.entry.dataset) move_added_columns(from, old_annex.added_columns, to, annex.added_columns);
    move_retention(from, {old_, from.entry, old_annex}, to, {new_, to.entry, annex}, clock_);
  }

  // These lines of stripe 0 have the same addresses in every shape.
  void move_catalogue(const Root& root) const {
    copy_range(*from_, kLinesOfRetention, *to_, kLinesOfRetention.begin);
    for (const Address line : {kForeignJumpsLine, kClockFloorLine})
      post_line(*to_, line, read_line(*from_, line));
    if (is_retention_announced(*from_, old_)) announce_retention(*to_, new_);
    write_root(*to_, new_, root);
    default_protocol().post_new_domain(*to_, new_, kCatalogueIndex,
                                       read_record(*from_, old_, kCatalogueIndex));
    to_->fence();
    rebuild_catalogue(*to_, new_, highest_);
    post_new_offices(*to_, new_, highest_);
  }

  Pool &source_, &target_;
  const std::unique_ptr<Fabric> from_, to_;
  const Layout old_, new_;
  const DomainIndex highest_;
  const std::vector<DomainEntry> entries_;
  std::vector<DomainEntry> moved_;  // The same, in their new places.
  const RegionClock clock_ = read_region_clock(*from_, old_);
};

}  // namespace

void reshape_table(Pool& source, Pool& target, const Layout& layout, const Quotas& quotas) {
  Reshaper reshaper(source, target, layout);
  reshaper.move_table(quotas);
  reshaper.move_contents();
}

void rehearse_reshaping(Pool& source, const PoolSpec& spec, const Layout& layout, const Quotas& quotas) {
  BlankPool blank(spec);
  OverlayPool target(blank);
  Reshaper(source, target, layout).move_table(quotas);
}

}  // namespace fablock::detail
