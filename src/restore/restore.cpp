#include "restore/restore.hpp"

#include <deque>

#include "catalogue/offer_space.hpp"
#include "catalogue/rebuild.hpp"
#include "catalogue/side_by_side.hpp"
#include "lock/protocol.hpp"
#include "migrate/migrate.hpp"
#include "migrate/preview.hpp"
#include "reclaim/baton.hpp"
#include "region/header.hpp"
#include "restore/entries.hpp"
#include "restore/margins.hpp"
#include "restore/restored_column.hpp"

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

class Restorer {
 public:
  Restorer(Platform& platform, Pool& pool)
      : platform_(platform),
        pool_(pool),
        fabric_(pool.administer()),
        layout_(read_layout(*fabric_, pool.spec())) {}

  Restored run(RestoreNotes& notes, const RestoreOptions& options) {
    salvage_ = salvage_entries(*fabric_, layout_);
    for (SalvagedDomain& domain : salvage_.domains)
      columns_.emplace_back(*fabric_, layout_, std::move(domain));
    for_each_column([&](RestoredColumn& column) { column.salvage(); });
    Floors found = read_floors(*fabric_, layout_, salvage_.highest);
    for (const RestoredColumn& column : columns_) found = found.raised_to(column.highest());
    const Floors floors = noted_floors(notes, layout_, found, options.above);

    make_sound(floors);
    for_each_column([&](RestoredColumn& column) { column.settle_tail(); });
    take_out_split_rows(options);
    lift(floors);

    Restored restored{floors, columns_.size(), std::move(salvage_.losses)};
    for (const RestoredColumn& column : columns_) {
      for (const std::string& loss : column.losses) restored.losses.push_back({column.entry().name, loss});
    }
    return restored;
  }

 private:
  template <class Body>
  void for_each_column(Body&& body) {
    side_by_side(platform_, pool_, columns_.size(), [&](std::size_t i) {
      body(columns_[i]);
      fabric_->complete();
    });
  }

  void post_record(DomainIndex index, Epoch epoch, Cargo cargo) const {
    default_protocol().post_new_domain(*fabric_, layout_, index,
                                       {.epoch = epoch, .dirty = true, .cargo = cargo});
  }

  // Afterwards every line of the table can be read, and the positions are still the old ones.
  void make_sound(const Floors& floors) {
    post_new_seats(*fabric_, layout_);
    post_new_baton(*fabric_, layout_);
    post_record(kCatalogueIndex, floors.epoch, {.value = salvage_.highest});
    for (const auto& [index, state] : salvage_.vacant) {
      Line line = unused_state_line(layout_, index);
      put_state(layout_, index, state, line);
      post_line(*fabric_, state_line(layout_, index), line);
      post_record(index, floors.epoch,
                  {.stamp = DomainEntry{.name = {}, .generation = state.generation}.vacant_stamp()});
    }
    for (const RestoredColumn& column : columns_) post_entry(*fabric_, layout_, column.entry());
    for (const RestoredColumn& column : columns_) column.post_lines(floors.epoch);
    if (!salvage_.offers_intact) post_no_offer_space(*fabric_, layout_);
    root_ = salvage_.root.value_or(Root{.position_floor = floors.position});
    root_.epoch_floor = floors.epoch;
    write_root(*fabric_, layout_, root_);
    recover_catalogue(pool_, *fabric_, layout_, salvage_.highest);
    reserve_offer_space(*fabric_, layout_);
    for (std::uint32_t stripe = 0; stripe < layout_.geometry().stripes; ++stripe) {
      const Extent mailboxes = offer_space(*fabric_, layout_, stripe);
      if (mailboxes.size != 0) fabric_->discard(mailboxes.address, mailboxes.size);
    }
    fabric_->complete();
  }

  void take_out_split_rows(const RestoreOptions& options) {
    std::vector<Position> tails(layout_.geometry().domains + 1, root_.position_floor);
    for (const DomainIndex index : salvage_.dropped) tails[index] = kMaxPosition;
    for (const RestoredColumn& column : columns_) tails[column.entry().index] = column.bounds().tail;
    SplitRows split(std::move(tails));
    do {
      for_each_column([&](RestoredColumn& column) { column.scan(split); });
    } while (split.next_round());

    std::vector<TakenRow> rows;
    for (RestoredColumn& column : columns_) std::ranges::copy(column.taken(), std::back_inserter(rows));
    if (!rows.empty() && options.save) options.save(rows);
    for_each_column([&](RestoredColumn& column) { column.take_out_rows(pool_, root_.epoch_floor); });
  }

  void lift(const Floors& floors) {
    root_ = read_root(*fabric_, layout_);
    root_.position_floor = floors.position;
    write_root(*fabric_, layout_, root_);
    for_each_column([&](RestoredColumn& column) { column.lift(floors); });
    for_each_column([&](RestoredColumn& column) { column.mend_if_dataset(pool_, floors.epoch); });
    fabric_->complete();
  }

  Platform& platform_;
  Pool& pool_;
  const std::unique_ptr<Fabric> fabric_;
  const Layout layout_;
  Salvage salvage_;
  Root root_;
  std::deque<RestoredColumn> columns_;
};

}  // namespace

void require_restorable(Platform& platform, Pool& pool, RestoreNotes& notes, const RestoreOptions& options) {
  const std::unique_ptr<Fabric> fabric = observe_as_current(platform, pool);
  const Layout layout = read_layout(*fabric, pool.spec());
  const Floors found = read_floors(*fabric, layout, salvage_highest_index(*fabric, layout));
  noted_floors(notes, layout, found, options.above, /*rehearsal=*/true);
}

Restored restore_table(Platform& platform, Pool& pool, RestoreNotes& notes, const RestoreOptions& options) {
  migrate_alone(pool);
  return Restorer(platform, pool).run(notes, options);
}

}  // namespace fablock::detail
