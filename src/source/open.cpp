// Opening, listing and removing sources. A dataset's are those of its log.
#include "column/offsets.hpp"
#include "column/owner.hpp"
#include "column/unlocked.hpp"
#include "source/access.hpp"
#include "table/doubt.hpp"

namespace fablock {

using namespace detail;

namespace {

void require_source_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxSourceNameBytes)
    fail(Errc::invalid_argument, "a source's name has 1 to ", kMaxSourceNameBytes, " bytes, not ",
         name.size());
  if (std::ranges::any_of(name, [](unsigned char letter) { return letter < ' ' || letter == '\x7f'; }))
    fail(Errc::invalid_argument, "a source's name may have no control character");
}

// One public call's work on a column's sources. It holds the lock only for the table, and never while it
// reads rows.
class SourceCall {
 public:
  SourceCall(const Column& column, Time until)
      : column_(column), open_(*Access::open(column.domain())), until_(until) {}

  std::shared_ptr<OpenSource> open(std::string_view name) {
    require_source_name(name);
    SourceOpening opening = 0;
    CallDoubt doubt;
    const auto work = as_work([&](Owner& owner) { opening = open_as(owner, name, doubt); });
    doubt.run([&] { return with_all_locked({&column_, 1}, until_, work); }).value();
    doubt.run([&] { return attempt([&] { catch_up(); }); }).value();
    const SourceSlot slot = slot_of_opening(opening);
    return std::make_shared<OpenSource>(std::string(name), open_.entry().name, opening,
                                        records_[slot].value().offset);
  }

  std::vector<SourceInfo> list() {
    std::vector<std::string> names;
    look([&](const Ring& ring) {
      bounds_ = column_bounds(ring);
      if (!ring.read_head_line().has_annex) return;
      require_labelled_annex(ring);
      const SourceTable table(ring, annex_of(ring).sources);
      names = table.verified_names(records_ = table.read_records());
    });
    catch_up();
    std::vector<SourceInfo> found;
    for (SourceSlot slot = 0; slot < records_.size(); ++slot) {
      if (const SourceRecord record = records_[slot].value(); record.in_use())
        found.push_back({std::move(names[slot]), record.offset});
    }
    std::ranges::sort(found, {}, &SourceInfo::name);
    return found;
  }

  void remove(std::string_view name) {
    require_source_name(name);
    CallDoubt doubt;
    bool found = false;
    const auto remove_as = [&](Owner& owner) {
      if (!owner.ring.read_head_line().has_annex) return;
      const SourceTable table(owner.ring, owner.annex().sources);
      const std::optional<SourceSlot> slot = table.find(table.read_records(), name);
      if (!slot) return;
      found = true;
      doubt.begin();
      table.remove(*slot, owner.grant().epoch);
    };
    doubt.run([&] { return with_all_locked({&column_, 1}, until_, as_work(remove_as)); }).value();
    if (!found) fail(Errc::not_found, "'", open_.entry().name, "' has no source named '", name, "'");
  }

 private:
  // A read that a revocation overtook may have seen the next owner's writes, so an error counts only once the
  // life is known to have lasted.
  static LockedWork as_work(std::function<void(Owner&)> body) {
    return [body = std::move(body)](std::span<Guard> guards, Time until) {
      Owner owner(holding_of(guards.front()));
      owner.repair(until);
      owner.require_no_plain_data();
      const Result<> done = attempt([&] { body(owner); });
      if (!done) owner.ring.fabric.complete();
      done.value();
    };
  }

  // It leaves only that source in `records_`.
  SourceOpening open_as(Owner& owner, std::string_view name, CallDoubt& doubt) {
    const SourceTable table(owner.ring, owner.make_annex().sources);
    const SourceRecords all = table.read_records();
    const std::optional<SourceSlot> known = table.find(all, name);
    if (!known) require_labelled_annex(owner.ring);
    const SourceSlot slot = known ? *known : free_slot(table, all);
    if (known && !all[slot]) table.fail_damaged(name);
    const SourceRecord record =
        known ? all[slot].value() : SourceRecord{0, owner.tail(), owner.grant().epoch, source_key(name)};
    bounds_ = known ? owner.bounds() : Bounds{};
    records_.resize(slot);
    records_.emplace_back(record);

    table.write_name(slot, name);
    if (!known) create(table, all, slot, record);
    table.write_count(std::max(all.size(), records_.size()));
    if (!known) doubt.begin();
    if (record.offset == 0) {
      // Even a known source may be from an opening that died before its sync (U5).
      owner.ring.fabric.complete();
      table.persist();
    }
    const SourceOpening opening = opening_of(slot, owner.grant().epoch);
    doubt.begin();
    table.write_opening(slot, opening);
    return opening;
  }

  static void create(const SourceTable& table, SourceRecords all, SourceSlot slot,
                     const SourceRecord& record) {
    all.resize(std::max<std::size_t>(all.size(), slot + 1));
    all[slot] = record;
    const DroppedOffsets unchanged(all.size());
    DroppedOffsets dropped = unchanged;
    dropped[slot] = 0;
    table.write_dropped(all, unchanged, dropped);
    table.write_records(std::array{SourceTable::Change{slot, record}});
  }

  static SourceSlot free_slot(const SourceTable& table, const SourceRecords& all) {
    const auto is_free = [](const std::optional<SourceRecord>& record) {
      return record && !record->in_use();
    };
    const SourceSlot slot = std::ranges::find_if(all, is_free) - all.begin();
    if (slot < std::max<std::size_t>(table.map.usable_slots(), all.size())) return slot;
    fail(Errc::exhausted, "'", table.ring.entry.name, "' has room for only ", slot, " sources: remove one",
         slot < kMaxSources ? ", or format the region with more bytes" : "");
  }

  // Runs `read(ring)` with no lock. Beside a writer the table may look damaged, and then the lock decides.
  void look(const std::function<void(const Ring&)>& read) {
    const Result<bool> seen = with_seat(open_, until_, [&](const Ring& ring) {
      const Result<> done = attempt([&] { read(ring); });
      head_ = bounds_unlocked(ring).head;  // It fails if the column has moved or gone.
      return done.value(), true;
    });
    if (!seen.is(Errc::corrupt)) return void(seen.value());
    head_ = kMaxPosition;
    read_all_locked({&column_, 1}, until_, as_work([&](Owner& owner) { read(owner.ring); })).value();
  }

  // Brings the records up to the tail (U2). Rows that were dropped meanwhile have left their offsets (U3).
  void catch_up() {
    if (records_.empty() || bounds_.head == bounds_.tail) return;
    LastStamps stamps;
    look([&](const Ring& ring) { stamps = find_last_stamps(ring, bounds_, bounds_.tail, records_); });
    if (head_ > bounds_.head) look([&](const Ring& ring) { read_again(ring); });  // [records-after-rows]
    for (SourceSlot slot = 0; slot < records_.size(); ++slot) {
      if (std::optional<SourceRecord>& record = records_[slot]) record = stamps.advance(slot, *record);
    }
  }

  void read_again(const Ring& ring) {
    const SourceTable table(ring, annex_of(ring).sources);
    SourceRecords later = table.read_records();
    later.resize(records_.size());
    for (SourceSlot slot = 0; slot < records_.size(); ++slot) {
      std::optional<SourceRecord>& record = records_[slot];
      if (!record) continue;
      if (!later[slot]) table.fail_damaged(table.read_names(slot, 1).front());
      if (later[slot].value().since == record->since) record = later[slot];
    }
  }

  const Column& column_;
  OpenDomain& open_;
  const Time until_;
  Bounds bounds_;
  SourceRecords records_;
  Position head_ = 0;  // It was no further after the last look.
};

template <class Body>
auto on_log(const Column& log, Deadline deadline, Body&& body) {
  Peer& peer = Access::open(log.domain())->peer();
  return peer.call([&] { return body(SourceCall(log, deadline.from(peer.platform().now()))); });
}

template <class Body>
auto on_column(const Column& column, Deadline deadline, Body&& body) {
  return on_log(column, deadline, [&](SourceCall call) {
    require_no_dataset(Access::open(column.domain())->entry());
    return body(std::move(call));
  });
}

}  // namespace

Result<Column::Source> Column::source(std::string_view name, Deadline deadline) const {
  return on_column(*this, deadline, [&](SourceCall call) { return Source(*this, call.open(name)); });
}

Result<std::vector<SourceInfo>> Column::sources(Deadline deadline) const {
  return on_column(*this, deadline, [](SourceCall call) { return call.list(); });
}

Result<> Column::remove_source(std::string_view name, Deadline deadline) const {
  return on_column(*this, deadline, [&](SourceCall call) { call.remove(name); });
}

Result<Dataset::Source> Dataset::source(std::string_view name, Deadline deadline) const {
  return on_log(log_, deadline, [&](SourceCall call) { return Source(*this, call.open(name)); });
}

Result<std::vector<SourceInfo>> Dataset::sources(Deadline deadline) const {
  return on_log(log_, deadline, [](SourceCall call) { return call.list(); });
}

Result<> Dataset::remove_source(std::string_view name, Deadline deadline) const {
  return on_log(log_, deadline, [&](SourceCall call) { call.remove(name); });
}

}  // namespace fablock
