#include "raw/commit.hpp"

#include <bit>

#include "catalogue/offer_space.hpp"
#include "catalogue/redo_space.hpp"
#include "column/commit.hpp"
#include "column/erasure.hpp"
#include "column/redo.hpp"
#include "column/row_plan.hpp"
#include "column/saving.hpp"
#include "fabric/order.hpp"
#include "platform/memory.hpp"
#include "raw/plain.hpp"
#include "table/guard_call.hpp"
#include "table/guards_change.hpp"

namespace fablock::detail {
namespace {

// A domain that the transaction changes.
struct Party {
  explicit Party(Share& share) : share(&share), holding(&holding_of(*share.guard)) {}

  Owner owner() const { return Owner(*holding); }
  void catch_up() const { holding->fabric().catch_up(entry().extent.address); }
  const DomainEntry& entry() const { return holding->entry(); }

  Share* share;
  Holding* holding;
  Redo redo{};
  Owner::Eraser erase{};
  Position first_row = 0;
  bool has_redo = false;  // A column that only gains rows needs none, unless it decides for others.
};

class Commit {
 public:
  explicit Commit(std::span<Share> shares) : shares_(shares) {}

  Receipt run() {
    const Result<> done = attempt_in_memory([&] {
      require_sound_guards();
      as_guard_call(*shares_.front().guard, [&](Holding& holding) {
        require_true_tails(holding);
        plan();
        if (!parties_.empty()) does_without_redos() ? truncate() : write();
        holding.fabric().complete();
        receipt_.outcome = Outcome::committed;
        for (const Party* column : columns_) column->owner().drop_surplus(column->first_row);
      }).value();
    });
    change_.end();
    if (done) receipt_.outcome = Outcome::committed;
    if (!receipt_) receipt_.error = done.error();
    if (done || !in_doubt_ || done.is(Errc::revoked)) return receipt_;
    if (std::ranges::any_of(parties_, [](const Party& party) { return party.redo.bounds.head != 0; }))
      erase_later_if_cut_short(*decider().holding, done);
    abandon();
    return receipt_;
  }

 private:
  Party& decider() { return parties_.back(); }
  std::span<Party> followers() { return std::span(parties_).first(parties_.size() - 1); }

  bool only_truncates() const {
    return std::ranges::all_of(
        parties_, [](const Party& party) { return party.share->head && party.share->rows.empty(); });
  }

  // A full disk may have no page for a redo. One column's truncation needs none. Several can have the
  // catalogue decide instead, which means waiting for its lock.
  bool does_without_redos() const {
    const auto has_no_room = [](const Party& party) {
      const Owner owner = party.owner();
      return attempt([&] { owner.ring.fabric.reserve(owner.memory.redo_area.address, party.redo.size()); })
          .is(Errc::no_space);
    };
    return only_truncates() && (parties_.size() == 1 || std::ranges::any_of(parties_, has_no_room));
  }

  void require_sound_guards() {
    if (shares_.size() > kMaxColumnsPerRow)
      fail(Errc::invalid_argument, "a transaction has at most ", kMaxColumnsPerRow, " guards, not ",
           shares_.size());
    for (const Share& share : shares_) require_same_life(*shares_.front().guard, *share.guard);
    if (std::ranges::any_of(shares_, &Share::ties)) return widen_holds();  // [narrow-under]
    std::vector<std::reference_wrapper<Guard>> guards;
    for (const Share& share : shares_) guards.emplace_back(*share.guard);
    change_ = GuardsChange(guards, OnSilence::give_up);
  }

  // A transaction that names the guards it is under is bound to no others. If their life has ended, the
  // commit fails.
  void widen_holds() const {
    LifeGuards& life = *holding_of(*shares_.front().guard).tenure().guards;
    Stripes stripes = 0;
    for (const Share& share : shares_)
      stripes |= only_stripe(life.stripe_of(holding_of(*share.guard).entry().index));
    if (const Stripes narrow = stripes & life.narrow_stripes(); narrow != 0 && !std::has_single_bit(stripes))
      life.widen(narrow);
  }

  // The commit may still be on its way. The guards that it changes are given up behind it, and the others'
  // unlocks wait for it, whichever thread makes them.
  void abandon() {
    std::vector<std::reference_wrapper<Guard>> guards;
    for (Share& share : shares_) {
      if (std::ranges::count(parties_, &share, &Party::share) == 0)
        holding_of(*share.guard).tie()->outlast(decider().entry().index, decider().redo.epoch);
    }
    for (const Party& party : parties_) guards.emplace_back(*party.share->guard);
    abandon_all(guards, guards.back(), /*caller_unlocks=*/false);
  }

  // Every refusal comes from here, before anything has changed.
  void plan() {
    parties_.reserve(shares_.size());
    for (Share& share : shares_) {
      Party party(share);
      receipt_.dirty |= party.holding->hold().grant().dirty;
      if (admit(party)) parties_.push_back(std::move(party));
    }
    if (parties_.size() <= 1 && only_truncates()) return;
    // Rows alone need no sync, since their links show a restore which part is missing.
    saves_ =
        std::ranges::any_of(parties_, [](const Party& one) { return one.has_redo && one.holding->on_disk; });
    choose_decider();
    for (Party& party : parties_) {
      if (!party.share->rows.empty()) columns_.push_back(&party);
    }
    for (Party* column : columns_) {
      column->first_row = column->owner().tail();
      column->redo.bounds.tail = end_of_rows(*column);
    }
    for (Party& follower : followers()) promise(follower);
    for (Party& party : parties_) {
      if (party.has_redo) require_redo_room(party);
    }
    std::vector<RoomWanted> wanted;
    for (const Party* column : columns_) wanted.push_back({column->holding, column->redo.bounds.tail});
    make_room(wanted);
  }

  // False if nothing would change.
  static bool admit(Party& party) {
    const Share& share = *party.share;
    Owner owner = party.owner();
    party.redo.epoch = owner.grant().epoch;
    if (!share.writes.empty() && (share.head || !share.rows.empty()))
      fail(Errc::invalid_argument, "domain '", party.entry().name, "' cannot hold both plain data and rows");
    if (!share.writes.empty()) {
      const Layout& layout = owner.ring.layout;
      // So that it shares a round trip with the count of blank lines.
      const bool asks = owner.memory.redo_area.size == 0;
      if (asks) request_reserved(owner.ring.fabric, layout, layout.stripe_of(party.entry().index));
      party.has_redo = admit_writes(*party.holding, share.writes) != 0;
      if (asks) load_redo_area(owner);
      party.redo.writes = std::move(party.share->writes);
    } else if (share.head || !share.rows.empty()) {
      require_no_dataset(party.entry());
      share.rows.empty() ? owner.repair() : owner.prepare_for_rows();
      party.redo.bounds.head = share.head ? owner.head_for(*share.head).value_or(0) : 0;
      party.has_redo = party.redo.bounds.head != 0;
      if (party.has_redo) owner.prepare_to_drop(party.redo.bounds.head);
    }
    return party.has_redo || !share.rows.empty();
  }

  static void load_redo_area(Owner& owner) {
    const Ring& ring = owner.ring;
    ring.fabric.fence();
    const Extent reserved = load_reserved(ring.fabric, ring.layout, ring.layout.stripe_of(ring.entry.index));
    owner.memory.redo_area = redo_area(ring.layout, reserved, ring.entry.index);
  }

  // It goes last. One that has a redo anyway saves a write.
  void choose_decider() {
    const auto found = std::ranges::find(parties_, true, &Party::has_redo);
    if (found != parties_.end()) std::swap(*found, decider());
    decider().has_redo |= parties_.size() > 1;
    std::ranges::sort(followers(), {}, [&](const Party& party) {
      return std::pair(stripes_after(*decider().share->guard, *party.share->guard), party.share);
    });
  }

  // The columns name each other in a circle.
  const Party& partner_of(const Party& column) const {
    const auto next = std::ranges::find(columns_, &column) + 1;
    return next == columns_.end() ? *columns_.front() : **next;
  }

  FrameHeader header_of(const Party& column) const {
    return {.decider = &column == &parties_.back() ? 0 : parties_.back().entry().index,
            .partner = columns_.size() > 1 ? partner_of(column).entry().index : 0,
            .in_company = parties_.size() > 1};
  }

  RowPlan plan_for(const Party& column) const {
    return {column.entry().framing, column.owner().tail(), header_of(column)};
  }

  Position end_of_rows(const Party& column) const {
    Owner owner = column.owner();
    RowPlan plan = plan_for(column);
    for (const Bytes row : column.share->rows) {
      require_row_size(row.size());
      // They go in together, so it is all of them that may be too large for the column.
      owner.require_room_to_be_had(plan.add(row.size()).end - owner.tail());
    }
    return plan.end();
  }

  void promise(Party& follower) {
    const DomainEntry& entry = follower.entry();
    std::vector<Promise>& promises = decider().redo.promises;
    follower.redo.decider = decider().entry().index;
    if (const Position tail = follower.redo.bounds.tail)
      promises.push_back({entry.index, Promise::kTail, entry.generation, tail});
    if (follower.has_redo)
      promises.push_back({entry.index, Promise::kRedo, entry.generation, follower.redo.epoch});
  }

  static void require_redo_room(const Party& party) {
    const Owner owner = party.owner();
    Extent& area = owner.memory.redo_area;
    if (area.size == 0) area = redo_area(owner.ring.fabric, owner.ring.layout, party.entry().index);
    if (area.size == 0) fail_no_redo_space(owner.ring.layout);
    if (party.redo.size() > area.size) {
      fail(Errc::out_of_range, "the transaction needs ", party.redo.size(),
           " bytes of the redo area of domain '", party.entry().name, "', which has ", area.size);
    }
  }

  void truncate() {
    std::vector<Holding*> columns;
    std::vector<Position> heads;
    for (const Party& party : parties_) {
      columns.push_back(party.holding);
      heads.push_back(party.redo.bounds.head);
    }
    note_first_row();
    CallDoubt doubt;
    const Result<> dropped = attempt_in_memory([&] { drop_together(columns, heads, kNever, doubt); });
    in_doubt_ = doubt.begun();
    if (in_doubt_) receipt_.outcome = Outcome::unknown;
    dropped.value();
  }

  // All that comes before the commit.
  void prepare() {
    for (const Party* column : columns_) {
      if (column->redo.decider != 0) column->owner().request_for_promise();
    }
    decider().holding->fabric().fence();
    for (const Party* column : columns_) write_rows(*column);
    // The disk may still have an earlier transaction's Phase::redo, so this comes before the areas.
    save(parties_, [](const Party& party) {
      save_entry(party.owner().ring);
      save_domain(party.owner().ring);
    });
    for (Party& party : parties_) {
      if (party.has_redo) write_redo(party);
    }
    decider().holding->fabric().fence();  // (R1)
    save(parties_, [](const Party& party) {
      if (party.has_redo) save_extent(party.owner().ring, party.owner().memory.redo_area);
    });

    for (const Party& follower : followers()) {
      const bool is_far = stripe_of(*follower.share->guard) != stripe_of(*decider().share->guard);
      if (!follower.has_redo && !is_far && follower.redo.bounds.tail == 0) continue;
      follower.catch_up();
      in_doubt_ = true;
      follower.owner().post_phase(follower.has_redo ? Phase::redo : Phase::writing);  // (R2)
    }
    save(followers(), [](const Party& follower) {
      if (follower.has_redo) save_record(follower);
    });
    decider().catch_up();
  }

  void write() {
    Fabric& fabric = decider().holding->fabric();
    unordered_if_it_fails(fabric, [&] {
      const Result<> prepared = attempt([&] { prepare(); });
      if (prepared.is(Errc::no_space) && !in_doubt_) {
        for (const Party* column : columns_) column->owner().give_up_draft();
      }
      prepared.value();
    });
    in_doubt_ = true;
    note_first_row();
    receipt_.outcome = Outcome::unknown;
    decider().owner().post_phase(decider().has_redo ? Phase::redo : Phase::none, decider().redo.bounds.tail);
    if (saves_) save_record(decider());
    // Over a network the rest travels with the commit, and lands only after it.
    if (!decider().holding->tenure().member->pool.costs().network) {
      fabric.complete();
      receipt_.outcome = Outcome::committed;
    }

    if (!decider().has_redo) return;
    for (Party& party : parties_) {
      party.catch_up();
      if (party.has_redo) party.erase = party.owner().apply(party.redo);
      if (party.has_redo && saves_) save_domain(party.owner().ring);
      party.owner().end_redo(party.redo, party.redo.bounds.tail);
      if (saves_) save_record(party);
    }
    for (const Party& party : parties_) {
      if (party.erase) party.erase();
    }
  }

  // (R5)
  void save(std::span<const Party> parties, void (*part)(const Party&)) const {
    if (saves_) std::ranges::for_each(parties, part);
  }

  static void save_record(const Party& party) { save_lines(party.owner().ring, party.entry().index); }

  void write_rows(const Party& column) const {
    column.catch_up();
    Owner owner = column.owner();
    if (column.redo.decider != 0) owner.expect_promise();
    const Position link = columns_.size() > 1 ? partner_of(column).redo.bounds.tail : 0;
    const Position end = column.redo.bounds.tail;
    owner.begin_draft(end);  // First, since a store that fails has spoilt any Draft too.
    for (RowPlan plan = plan_for(column); const Bytes row : column.share->rows) {
      const RowPlan::Place place = plan.add(row.size());
      owner.store(place.at, place.header, row, link);
    }
    owner.ring.publish(owner.tail(), end);
  }

  static void write_redo(Party& party) {
    party.catch_up();
    const Owner owner = party.owner();
    party.holding->blank().clear_through(end_of(party.redo.writes));
    // A redo that is in force and meets a full disk would keep every owner from the domain.
    for (const Write& write : party.redo.writes) {
      if (!write.bytes.empty())
        owner.ring.fabric.reserve(party.entry().extent.address + write.offset, write.bytes.size());
    }
    party.redo.serial = ++owner.memory.redos;
    post_redo(owner.ring, owner.memory.redo_area, party.redo);
    owner.ring.fabric.fence();
  }

  void note_first_row() {
    const auto first = std::ranges::find_if(shares_, [](const Share& share) { return !share.rows.empty(); });
    receipt_.epoch = (first == shares_.end() ? shares_.front() : *first).guard->epoch();
    if (first == shares_.end()) return;
    receipt_.token = Owner(holding_of(*first->guard)).token();
    receipt_.position = receipt_.token.position;
  }

  std::span<Share> shares_;
  GuardsChange change_;
  std::vector<Party> parties_;
  std::vector<Party*> columns_;  // Those that gain rows.
  bool in_doubt_ = false;        // Records have changed, so a failure leaves the rest to the next owners.
  bool saves_ = false;           // Each step waits for the disk.
  Receipt receipt_;
};

}  // namespace

Receipt commit_shares(std::span<Share> shares) {
  return shares.empty() ? Receipt{.outcome = Outcome::committed} : Commit(shares).run();
}

}  // namespace fablock::detail
