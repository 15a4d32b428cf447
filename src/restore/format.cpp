#include "restore/format.hpp"

#include "catalogue/clock_floor.hpp"
#include "catalogue/deeds.hpp"
#include "catalogue/erase.hpp"
#include "column/gaps.hpp"
#include "fabric/locate.hpp"
#include "fabric/replacing.hpp"
#include "migrate/preview.hpp"
#include "packed/upkeep.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"
#include "restore/margins.hpp"
#include "restore/old_jobs.hpp"
#include "restore/region_notes.hpp"
#include "table/assemble.hpp"

namespace fablock {
namespace detail {
namespace {

void require_above(const std::string& region, const FormatOptions& options, std::string_view why) {
  if (options.epochs_above) return;
  fail(Errc::invalid_argument, "cannot tell how high the epochs in ", region,
       " went, so give the highest that was granted as --above (", why, ")");
}

bool is_url(const std::string& region) { return region.starts_with("tcp://"); }

// Servers that have refused their disks show no table, and still let a format in. One that may not overwrite
// changes nothing.
void require_right_to_format(const std::string& url) {
  const Result<> tried = attempt([&] { create_pool(url, {}, /*overwrite=*/false, [](Pool&) {}); });
  if (tried.is(Errc::refused)) tried.value();
}

// A dataset's row numbers start from the floor of positions, and can be far ahead of its own positions.
FoundFloors floors_in(Pool& pool, Fabric& fabric, const Layout& layout) {
  FoundFloors found = read_floors(fabric, layout, highest_index(fabric, layout));
  found.epoch = raised_by_the_clock(found.epoch, fabric, layout, system_platform().date());
  std::vector<std::string> faults;
  for (const DomainEntry& entry : list_domains(fabric, layout, &faults)) {
    if (!entry.dataset) continue;
    const Ring log{fabric, layout, entry, &pool};
    const Result<RowNumber> end =
        attempt([&] { return tail_of(log.read_cargo()) == entry.origin ? 0 : read_live_log(log).end; });
    const bool unknown = end.is(Errc::corrupt) || end.is(Errc::deleted) || end.is(Errc::truncated);
    found.damaged |= unknown;
    if (!unknown) found.position = std::max(found.position, *end);
  }
  return found;
}

OldTable table_in(Pool& pool) {
  const std::unique_ptr<Fabric> fabric = observe_as_current(system_platform(), pool);
  const Layout layout = read_layout(*fabric, pool.spec());
  return {layout.salt(), floors_in(pool, *fabric, layout), has_every_write(pool), is_in_an_old_job(pool)};
}

// Its peers go on until they are revoked, so it needs a margin even if they have been granted nothing yet.
Floors past_table_in_use(const Floors& found, const FormatOptions& options) {
  return past_live_table(found.raised_to({1, 1}), options.epochs_above);
}

void erase_data(Pool& pool, const Layout& layout) {
  const std::unique_ptr<Fabric> fabric = pool.administer();
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    const Extent data = layout.data(stripe);
    erase(pool, *fabric, {data.address, data.address + data.size});
  }
  fabric->complete();
}

// A note that cannot be written fails the format here, while the region still works.
Recalled recall(const std::string& region, NoteFiles& here, std::uint64_t table_id) {
  if (!is_url(region)) return here.recall(table_id);
  const std::shared_ptr<Pool> pool = open_pool(region, {}, ToReplace());
  RegionNotes notes(here, *pool);
  const Recalled noted = notes.recall(table_id);
  noted.complete ? notes.keep(table_id, noted.floors) : here.keep(table_id, noted.floors);
  return noted;
}

Floors past_old_table(const std::string& region, const FormatOptions& options, NoteFiles& notes,
                      const Result<OldTable>& old) {
  if (!old) {
    require_above(region, options, old.error().what());
    return past_lost_writes(notes.left_beside().value_or(Floors{}), options.epochs_above);
  }
  const Recalled noted = recall(region, notes, old->id);
  const Floors known = old->floors.raised_to(noted.floors);
  if (old->latest && old->floors.epoch >= noted.floors.epoch) {
    return old->floors.damaged ? past_lost_writes(known, options.epochs_above)
                               : past_table_in_use(known, options);
  }
  if (!noted.complete) require_above(region, options, "it may be an older copy, and its note is gone");
  return past_lost_writes(known, options.epochs_above);
}

// The file is gone, or a format was cut short that may have replaced a table.
Floors past_vanished_table(const std::string& region, const FormatOptions& options, const NoteFiles& notes) {
  if (!notes.has_place() && is_half_formatted(region)) require_above(region, options, "it is half formatted");
  const std::optional<Floors> left = notes.left_beside();
  if (!left || (!options.overwrite && left->epoch == 0)) return past_live_table({}, options.epochs_above);
  return past_lost_writes(*left, options.epochs_above);
}

// The shape of a served pool cannot change, so a table that replaces another there must be of its kind.
// A caller that names no stripes is given the usual ones of mirrors, if the servers have those.
Layout layout_for(const std::string& region, FormatOptions options, bool for_servers) {
  const auto plan = [&](LayoutKind kind) {
    return plan_layout(system_platform(), options, default_protocol(), kind);
  };
  if (is_url(region) && options.overwrite) {
    Layout wide = plan(LayoutKind::for_servers);
    const PoolSpec served = served_spec(region);
    if (options.stripes == 1 && served.stripes == kUsualMirroredStripes && served.seats == wide.seats()) {
      options.stripes = served.stripes;
      wide = plan(LayoutKind::for_servers);
    }
    if (served.seats == wide.seats() && served.table_bytes == wide.table_bytes()) return wide;
    if (served.seats == options.peers) return plan(LayoutKind::exact);  // An earlier release made it.
  }
  return plan(for_servers ? LayoutKind::for_servers : LayoutKind::with_tools);
}

}  // namespace

OldTable read_old_table(const std::string& region) { return table_in(*open_pool(region, {}, ToReplace())); }

void format_region(const std::string& region, const FormatOptions& options, const OldReader& read_old,
                   bool for_servers) {
  const Layout layout = layout_for(region, options, for_servers);
  NoteFiles notes(region);
  Floors floors = past_live_table({}, options.epochs_above);
  std::uint64_t replaced = 0;
  std::vector<OldJob> jobs_of_stopped_server;
  const auto look = [&] {
    jobs_of_stopped_server.clear();
    if (options.overwrite && has_had_a_table(region)) {
      const Result<OldTable> old = attempt([&] { return read_old.table(region); });
      if (old.is(Errc::unavailable)) old.value();
      if (old.is(Errc::refused) && is_url(region)) require_right_to_format(region);
      if (old && old->latest && old->own_job) refuse_own_job();
      floors = floors.raised_to(past_old_table(region, options, notes, old));
      replaced = old ? old->id : 0;
      if (read_old.jobs_of_stopped_server) jobs_of_stopped_server = read_old.jobs_of_stopped_server(region);
    } else if (options.overwrite || is_half_formatted(region)) {
      floors = floors.raised_to(past_vanished_table(region, options, notes));
    }
  };
  const auto end_jobs = [](Pool& old) { end_old_jobs(system_platform(), old); };
  const auto fill = [&](Pool& pool) {
    // Servers that would not show their table may have a copy.
    if (is_url(region))
      end_old_jobs(system_platform(), pool, replaced != 0 ? OldJobs::all : OldJobs::orphaned);
    // Another format or a restore may have come since the look. None can now.
    if (is_url(region)) {
      const Result<OldTable> last = attempt([&] { return table_in(pool); });
      if (last.is(Errc::unavailable)) last.value();
      if (last) {
        floors = floors.raised_to(past_table_in_use(last->floors, options));
        replaced = last->id;
      }
    }
    if (options.overwrite) RegionNotes(notes, pool).begin(layout.salt(), floors, replaced);
    // Before the new file takes the old one's name, and the old table is gone.
    notes.begin(layout.salt(), floors);
    // A file is replaced whole.
    if (is_url(region)) erase_data(pool, layout);
    // A new file has new marks, which must still know of the restores that are below its epochs.
    const bool past_a_restore = floors.epoch >= kLeastRestoredEpoch;
    note_table_in(pool, layout.salt(),
                  past_a_restore ? RestoredTo{floors.epoch, floors.position} : RestoredTo{});
    format_table(pool, layout, default_protocol(), floors, quotas_of(options));
    end_old_jobs(jobs_of_stopped_server);
    if (!is_url(region)) return;
    const std::unique_ptr<Fabric> fabric = pool.administer();
    post_deeds(*fabric, layout, floors.epoch);
    fabric->complete();
  };
  create_pool(region, pool_spec(layout, options), options.overwrite, fill, options.hosts, look, end_jobs);
}

}  // namespace detail

Result<> Table::format(const std::string& region, const FormatOptions& options) {
  return detail::attempt([&] { detail::format_region(region, options); });
}

}  // namespace fablock
