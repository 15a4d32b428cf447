// A restore takes an owner's steps in an owner's order, each as a pass over all domains:
//
//   1. Work out what every line should say, and write that. Nothing changes its meaning.
//   2. Deliver every decision, while the deciders' records still stand.
//   3. Save the rows that must go, and end the phases.
//   4. Log the cuts, and withdraw or erase those rows. Erase the pages that no domain has.
//   5. Move each tail past a gap, by one write of its record. A row that lay at the old tail would now count.
//   6. Mend the annexes, and then the sources and the datasets.
//
// Invariants:
//   S1  A pass is durable before the next begins. A second run makes the same of any part of it.
//   S2  A loss is noted, and an intact row saved, before the write that would hide it from a second run.
//   S3  No origin moves, so lines of different ages never make plain bytes look like free space.
#include "restore/restore.hpp"

#include <deque>

#include "catalogue/clock_floor.hpp"
#include "catalogue/deeds.hpp"
#include "catalogue/erase.hpp"
#include "catalogue/foreign_jumps.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"
#include "catalogue/rebuild.hpp"
#include "catalogue/side_by_side.hpp"
#include "catalogue/spare_extent.hpp"
#include "fabric/bulk.hpp"
#include "migrate/migrate.hpp"
#include "migrate/preview.hpp"
#include "reclaim/baton.hpp"
#include "region/header.hpp"
#include "region/quotas.hpp"
#include "restore/annexes.hpp"
#include "restore/entries.hpp"
#include "restore/margins.hpp"
#include "restore/mend.hpp"
#include "restore/records.hpp"
#include "restore/rehearsal.hpp"
#include "restore/restored_column.hpp"
#include "restore/unowned.hpp"
#include "retention/retention.hpp"

namespace fablock::detail {
namespace {

// The floors, once the notes have them.
Floors noted_floors(RestoreNotes& notes, const Layout& layout, const Floors& found,
                    std::optional<Epoch> above, bool rehearsal = false) {
  const Recalled noted = notes.recall(layout.salt());
  const Floors known = found.raised_to(noted.floors);
  const Floors floors = past_lost_writes(known, above);
  if (!noted.complete && !above) {
    fail(Errc::invalid_argument,
         "no note can say how high earlier restores raised the epochs, so give the highest epoch that was "
         "granted as --above; that is ",
         known.epoch, " or more, unless a restore printed a higher one");
  }
  if (!rehearsal || noted.complete) notes.keep(layout.salt(), rehearsal ? noted.floors : floors);
  return floors;
}

void mend_header(Pool& pool) {
  const std::unique_ptr<Fabric> fabric = pool.administer();
  const Line found = read_line(*fabric, Layout::header());
  const std::optional<Line> mended = decode_mended(
      found, [](const Line& line) { return table_id_in(line) != 0 ? std::optional(line) : std::nullopt; });
  if (!mended || *mended == found) return;
  post_line(*fabric, Layout::header(), *mended);
  make_durable(pool, *fabric);
}

// To the later table, all else on stripe 0 is damage, and the other stripes' domains have lost their names.
// If it has none, nothing is gained for that.
std::optional<Loss> adopt_later_table(Pool& pool, const RestoreOptions& options) {
  const std::unique_ptr<Fabric> fabric = pool.administer();
  const std::optional<Geometry> later = later_table(*fabric, pool.spec());
  if (!later || salvage_highest_index(*fabric, Layout(*later)) == 0) return {};
  const Loss loss{
      {}, "stripe 0 had an earlier table, from before an `init --force`, so all its domains are dropped"};
  if (options.note) options.note(later->table_id, std::span(&loss, 1));
  write_header(*fabric, *later);
  make_durable(pool, *fabric);
  return loss;
}

class Restorer {
 public:
  Restorer(Platform& platform, Pool& pool, const RestoreOptions& options)
      : platform_(platform),
        pool_(pool),
        options_(options),
        fabric_(in_bulk(pool, pool.administer())),
        layout_(read_layout(*fabric_, pool.spec())),
        losses_(options, layout_.salt()) {}

  Restored run(RestoreNotes& notes) && {
    salvage(notes);
    erase_needless_leftovers(notes);
    make_lines_sound();
    rebuild_table();
    pass([&](RestoredColumn& column) { column.deliver(); });
    find_rows_to_take_out();
    pass([&](RestoredColumn& column) { column.end_phase(floors_.epoch); });
    for (const Extent& run : unowned_) erase(pool_, *fabric_, first_pages(run, run.size));
    pass([&](RestoredColumn& column) {
      column.take_out_rows(floors_.epoch);
      restore_retention({*fabric_, layout_, column.entry()}, column.bounds().tail);
    });
    renew_offices();
    jump();
    mend_annexes();
    pass([&](RestoredColumn& column) { column.mend_contents(floors_.epoch); });
    return {floors_, columns_.size(), std::move(losses_).all(), layout_.salt()};
  }

 private:
  template <class Body>
  void for_each_column(Body&& body) {
    side_by_side(platform_, pool_, columns_.size(), [&](std::size_t i) {
      body(columns_[i]);
      fabric_->complete();
    });
  }

  // Ends with the writes that came before it.
  template <class Body>
  void pass(Body&& body) {
    for_each_column(body);
    make_durable(pool_, *fabric_);
  }

  void salvage(RestoreNotes& notes) {
    salvage_ = salvage_entries(pool_, *fabric_, layout_, losses_);
    for (SalvagedDomain& domain : salvage_.domains)
      columns_.emplace_back(pool_, *fabric_, layout_, std::move(domain), losses_);
    for_each_column([&](RestoredColumn& column) {
      column.salvage(salvage_.root.value_or(Root{}),
                     salvage_.offices[layout_.stripe_of(column.entry().index)]);
    });
    std::vector<SalvagedParty> parties;
    for (RestoredColumn& column : columns_) parties.push_back(column.as_party());
    recover_lost_phases(parties, losses_);
    Floors found;
    for (const RestoredColumn& column : columns_) found = found.raised_to(column.highest());
    found = found.raised_to(read_floors(*fabric_, layout_, salvage_.highest));
    found.epoch = raised_by_the_clock(found.epoch, *fabric_, layout_, platform_.date());
    floors_ = noted_floors(notes, layout_, found, options_.above);
    for (Vacancy& vacancy : salvage_.vacant) vacancy.tail = std::min(vacancy.tail, floors_.position);
    losses_.keep();
    post_foreign_jumps(*fabric_, layout_, found.position, floors_.position);
  }

  // Once the lines are sound, nothing tells a second run whose copy that was, and it would name a loss. But
  // beside a real loss the copy stays for now, since it may have rows to save.
  void erase_needless_leftovers(RestoreNotes& notes) {
    if (salvage_.leftovers.empty() || options_.rehearsal) return;
    fabric_->complete();
    if (!options_.rehearsed && !rehearse_restore(platform_, pool_, notes, options_).losses.empty()) return;
    for (const Extent& run : salvage_.leftovers) erase(pool_, *fabric_, first_pages(run, run.size));
    make_durable(pool_, *fabric_);
  }

  // Afterwards every domain's lines can be read, and say what was made of them.
  void make_lines_sound() {
    mend_quotas(*fabric_, layout_, salvage_.highest);
    if (std::ranges::any_of(columns_, &RestoredColumn::hides_anothers_bytes)) {
      pass([&](RestoredColumn& column) {
        if (column.hides_anothers_bytes()) column.write_deliveries();
      });
    }
    pass([&](RestoredColumn& column) {
      column.write_deliveries();
      post_staged_extent(*fabric_, layout_, column.entry());
    });
    side_by_side(platform_, pool_, salvage_.vacant.size(), [&](std::size_t i) {
      const auto& [index, state, tail] = salvage_.vacant[i];
      const DomainEntry gone{.name = {}, .generation = state.generation};
      const auto reset = options_.rehearsal ? replace_record : reset_lock;
      reset(*fabric_, layout_, index, floors_.epoch, {tail, gone.vacant_stamp()});
      fabric_->complete();
    });
    pass([&](RestoredColumn& column) {
      column.write_head_and_record(floors_.epoch);
      post_name(*fabric_, layout_, column.entry());
    });
    for (const auto& [index, state, tail] : salvage_.vacant) {
      Line line = unused_state_line(layout_, index);
      put_state(layout_, index, state, line);
      post_line(*fabric_, state_line(layout_, index), line);
    }
    pass([&](RestoredColumn& column) { post_state(*fabric_, layout_, column.entry()); });
  }

  // All that can be made anew from the entries. It ends with the next pass.
  void rebuild_table() {
    post_new_seats(*fabric_, layout_);
    post_new_baton(*fabric_, layout_);
    post_no_clock_floor(*fabric_);
    post_line(*fabric_, kSpareLine, {});
    restore_region_clock(*fabric_, layout_);
    reset_lock(*fabric_, layout_, kCatalogueIndex, floors_.epoch, {.value = salvage_.highest});
    if (!salvage_.offers_intact) post_no_offer_space(*fabric_, layout_, salvage_.stripes_without_offers);
    for (std::uint32_t stripe = 0; stripe < salvage_.offices.size(); ++stripe)
      post_office_space(*fabric_, layout_, stripe, salvage_.offices[stripe]);
    Root root = salvage_.root.value_or(Root{.position_floor = floors_.position});
    root.epoch_floor = floors_.epoch;
    write_root(*fabric_, layout_, root);
    post_deeds(*fabric_, layout_, floors_.epoch);
    recover_catalogue(pool_, *fabric_, layout_, salvage_.highest);
    reserve_offer_space(*fabric_, layout_);
    for (std::uint32_t stripe = 0; stripe < layout_.geometry().stripes; ++stripe) {
      const Extent mailboxes = offer_space(*fabric_, layout_, stripe);
      if (mailboxes.size != 0) fabric_->discard(mailboxes.address, mailboxes.size);
    }
    fabric_->complete();
  }

  std::vector<Bounds> bounds_by_index() const {
    const Position floor = read_root(*fabric_, layout_).position_floor;
    std::vector<Bounds> bounds(read_quotas(*fabric_, layout_).domains + 1, {floor, floor});
    for (const auto& [index, state, tail] : salvage_.vacant) {
      if (tail > floor) bounds[index] = {tail, tail};
    }
    for (const RestoredColumn& column : columns_) bounds[column.entry().index] = column.bounds();
    return bounds;
  }

  void find_split_rows(SplitRows& split) {
    do {
      for (const bool long_ones : {false, true}) {
        const auto scan = [&](RestoredColumn& column) {
          if (column.is_long() == long_ones) column.scan(split);
        };
        side_by_side(
            platform_, pool_, columns_.size(), [&](std::size_t i) { scan(columns_[i]); },
            long_ones ? kBulkReadsAtOnce : kUsualTasks);
      }
      fabric_->complete();
    } while (split.next_round());
  }

  void find_rows_to_take_out() {
    SplitRows split(bounds_by_index());
    find_split_rows(split);
    // In service the losses may be passing ones, and this doubt would not pass with them.
    if (options_.lacks_writes || (losses_.any() && !options_.in_service)) {
      split.doubt_drops();
      find_split_rows(split);
    }
    std::vector<ScannedColumn> scanned;
    std::vector<Extent> owned;
    for (const RestoredColumn& column : columns_) {
      column.take_split_rows();
      owned.push_back(column.entry().extent);
      scanned.push_back(column.scanned());
    }
    take_orphaned_rows(pool_, scanned, losses_);
    unowned_ = find_unowned_contents(pool_, *fabric_, layout_, std::move(owned), salvage_.leftovers, losses_);
    losses_.keep();
  }

  // No record is delegated any more. A row that only a journal has was never confirmed, so none is redone.
  // It ends with the next pass.
  void renew_offices() {
    if (std::ranges::count(salvage_.offices, OfficeSpace{}) != 0) {
      place_offices(*fabric_, layout_, salvage_.highest);
      make_durable(pool_, *fabric_);
    }
    erase_offices(pool_, *fabric_, layout_);
    post_new_offices(*fabric_, layout_, salvage_.highest);
  }

  void jump() {
    Root root = read_root(*fabric_, layout_);
    root.position_floor = floors_.position;
    write_root(*fabric_, layout_, root);
    pass([&](RestoredColumn& column) { column.jump(floors_); });
  }

  void mend_annexes() {
    std::vector<DomainIndex> owned;
    for (const RestoredColumn& column : columns_) owned.push_back(column.entry().index);
    erase_unowned_annexes(pool_, *fabric_, layout_, owned);
    pass([&](RestoredColumn& column) { column.mend_any_annex(); });
  }

  Platform& platform_;
  Pool& pool_;
  const RestoreOptions& options_;
  const std::unique_ptr<Fabric> fabric_;
  const Layout layout_;
  Losses losses_;
  Salvage salvage_;
  Floors floors_;
  std::deque<RestoredColumn> columns_;
  std::vector<Extent> unowned_;
};

}  // namespace

void require_restorable(Platform& platform, Pool& pool, RestoreNotes& notes, const RestoreOptions& options) {
  Result<std::unique_ptr<Fabric>> preview = attempt([&] { return observe_as_current(platform, pool); });
  // An older region cannot be read while it is in use, but its notes can.
  if (preview.is(Errc::bad_region))
    noted_floors(notes, read_header(*pool.observe(), pool.spec()).layout, {}, options.above,
                 /*rehearsal=*/true);
  const std::unique_ptr<Fabric> fabric = std::move(preview).value();
  const Layout layout = read_layout(*fabric, pool.spec());
  const FoundFloors found = read_floors(*fabric, layout, salvage_highest_index(*fabric, layout));
  noted_floors(notes, layout, found, options.above, /*rehearsal=*/true);
}

Restored restore_table(Platform& platform, Pool& pool, RestoreNotes& notes, const RestoreOptions& options) {
  mend_header(pool);
  const std::optional<Loss> earlier_table = adopt_later_table(pool, options);
  migrate_alone(pool);
  Restored restored = Restorer(platform, pool, options).run(notes);
  if (earlier_table) restored.losses.insert(restored.losses.begin(), *earlier_table);
  return restored;
}

}  // namespace fablock::detail
