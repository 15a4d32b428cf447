#include "inspect/watch.hpp"

#include <thread>

#include "catalogue/clock_floor.hpp"
#include "catalogue/offer_space.hpp"
#include "inspect/batches.hpp"
#include "inspect/columns.hpp"
#include "region/quotas.hpp"

namespace fablock::inspect {
namespace {

constexpr std::size_t kDomainsPerBatch = 1024;

Time now() { return Time::clock::now(); }

}  // namespace

Watch::Watch(const Region& region) : region_(region), pulses_(region.layout.seats()) { report(); }

void Watch::listen(Duration length) {
  const Time end = now() + length;
  do {
    std::this_thread::sleep_until(std::min(end, now() + beat_interval(region_.layout.geometry().dead_after)));
    hear();
  } while (now() < end);
}

Duration Watch::time_to_hear_all() const {
  Duration longest{};
  for (const SeatView& seat : seats_) {
    if (seat.state.live())
      longest = std::max<Duration>({longest, seat.beat.interval, beat_interval(seat.beat.lease)});
  }
  return 2 * longest;
}

// Silence runs between two reads, never up to "now", so a slow look makes nobody seem silent.
void Watch::hear() {
  const bool first = heard_at_ == Time();
  heard_at_ = now();
  const std::vector<Beat> beats = read_beats(*region_.fabric, region_.layout, every_seat(region_.layout));
  for (Seat seat = 0; seat < beats.size(); ++seat) {
    if (first || beats[seat] != pulses_[seat].beat) pulses_[seat] = {beats[seat], now(), !first};
  }
}

Report Watch::report() {
  const Time previous = std::exchange(reported_at_, now());
  Geometry geometry = region_.layout.geometry();
  const Quotas quotas = read_quotas(*region_.fabric, region_.layout);
  std::tie(geometry.seats, geometry.domains, geometry.size) =
      std::tie(quotas.peers, quotas.domains, quotas.size);
  Report report{
      .geometry = geometry, .backend = region_.pool->spec().backend, .sampled = reported_at_ - previous};
  seats_ = view_seats(region_);
  hear();
  add_seats(report);
  add_counts(report);
  add_offices(report);
  add_domains(report);
  summarize(report);
  return report;
}

void Watch::add_seats(Report& report) const {
  for (const SeatView& seat : seats_) {
    const Pulse& pulse = pulses_[seat.seat];
    if (seat.state.live()) {
      const JobNews job = read_job_news(region_, seat);
      std::string obstacle = doubt_about_job(seat.who(seat.state.life), job);
      if (obstacle.empty()) obstacle = region_.pool->revocation_obstacle(seat.seat);
      report.peers.push_back({.who = seat.who(seat.state.life),
                              .age = pulse.beat.count * beat_interval(pulse.beat.lease),
                              .silence = std::max(heard_at_ - pulse.since, Duration::zero()),
                              .heard = pulse.heard,
                              .queue = pulse.beat.life == seat.state.life ? pulse.beat.queue : ThreadQueue{},
                              .obstacle = std::move(obstacle),
                              .unfreezable_work = job.record && job.record->unfreezable,
                              .stray_work = job.record && job.record->strayed,
                              .version = seat.version});
    }
    const Revocation& revocation = seat.revocation;
    const bool of_a_repair_life = seat.state.live() && revocation.life > last_ended(seat.state.life - 1);
    if (revocation.life == 0 || revocation.cause == Cause::left || of_a_repair_life) continue;
    report.revocations.push_back(
        {.victim = seat.who(revocation.life),
         .by = revocation.by != kNoSeat ? std::optional(revocation.by) : std::nullopt,
         .cause = revocation.cause,
         .swept = seat.state.swept >= revocation.life});
  }
}

// The doors are read after the revocations in `seats_`: see revocation_counts.hpp.
void Watch::add_counts(Report& report) const {
  const Layout& layout = region_.layout;
  const Result<Address> place = attempt([&] { return find_seat_counts(*region_.fabric, layout); });
  if (place.is(Errc::corrupt) || *place == 0) return;
  SeatCounts& sum = report.counts.emplace();
  for (auto seat = seats_.begin();
       const Door& door : read_doors(*region_.fabric, layout, every_seat(layout))) {
    const RevocationCounts counts = counted(door.revocations, seat++->revocation);
    for (std::size_t cause = 0; cause < counts.size(); ++cause) sum.revocations[cause] += counts[cause].count;
  }
  for (const SeatCounts& counts : read_seat_counts(*region_.fabric, layout, *place, every_seat(layout))) {
    std::ranges::transform(sum.revocations, counts.revocations, sum.revocations.begin(), std::plus());
    std::ranges::transform(sum.tally, counts.tally, sum.tally.begin(), std::plus());
  }
}

void Watch::add_offices(Report& report) {
  const Time earlier = std::exchange(offices_at_, now());
  const double seconds = std::chrono::duration<double>(offices_at_ - earlier).count();
  report.offices = view_offices(region_, seats_);
  for (OfficeReport& office : report.offices) {
    const auto last =
        std::ranges::find(offices_, office.term.id, [](const OfficeReport& one) { return one.term.id; });
    if (last == offices_.end() || !last->counts || !office.counts ||
        office.counts->passes < last->counts->passes)
      continue;
    office.rows_per_s = static_cast<double>(office.counts->rows - last->counts->rows) / seconds;
    office.passes_per_s = static_cast<double>(office.counts->passes - last->counts->passes) / seconds;
    if (!office.delays || !last->delays) continue;
    office.recent = {office.delays->judged.since(last->delays->judged),
                     office.delays->committed.since(last->delays->committed),
                     office.delays->locked_out.since(last->delays->locked_out)};
  }
  offices_ = report.offices;
}

void Watch::add_domains(Report& report) {
  std::vector<DomainEntry> entries = list_domains(*region_.fabric, region_.layout, &report.catalogue_faults);
  report.space = measure_space(region_, entries);
  entries.push_back({.name = std::string(kCatalogueName), .index = kCatalogueIndex});
  std::vector<Seat> present;
  for (const SeatView& seat : seats_) {
    if (seat.state.present()) present.push_back(seat.seat);
  }
  const Swept swept = [&](Seat seat) { return seats_.at(seat).state.swept; };

  std::vector<DomainReport>& domains = report.domains;
  domains.resize(entries.size());
  // The batches run on several threads, so they must not add to the map.
  for (const DomainEntry& entry : entries) readings_.try_emplace(entry.index);
  in_batches(entries.size(), kDomainsPerBatch, [&](std::size_t first, std::size_t count) {
    std::vector<DomainIndex> indices;
    for (const DomainEntry& entry : std::span(entries).subspan(first, count)) indices.push_back(entry.index);
    const Time at = now();
    const std::vector<Census> censuses =
        take_census(*region_.fabric, region_.layout, indices, present, swept);
    std::vector<RecordedColumn> columns;
    for (std::size_t i = 0; i < count; ++i)
      columns.push_back({&entries[first + i], censuses[i].record.cargo});
    const std::vector<std::uint64_t> row_bytes = bytes_of_rows(region_, columns);
    const std::vector<Epoch> spent = spent_epochs(*region_.fabric, region_.layout, censuses);
    const Epoch floor = read_clock_floor(*region_.fabric, region_.layout);
    auto bytes = row_bytes.begin();
    auto epoch = spent.begin();
    for (const Census& census : censuses) {
      domains[first] = describe(std::move(entries[first]), census);
      domains[first].grants_per_s = rate(domains[first], floor, at);
      domains[first].row_bytes = *bytes++;
      domains[first].spent = *epoch++;
      ++first;
    }
  });
  if (!domains.back().holder && !domains.back().damaged) domains.pop_back();

  const Result<bool> has_offers = attempt([&] { return has_offer_space(*region_.fabric, region_.layout); });
  if (has_offers.is(Errc::corrupt)) report.catalogue_faults.emplace_back(has_offers.error().what());
  report.has_offers = has_offers.is(Errc::corrupt) || *has_offers;
  report.gap_needed_for_offers =
      wanted_offer_bytes(region_.layout) == 0 ? 0 : gap_needed_for_offers(region_.layout);
}

DomainReport Watch::describe(DomainEntry entry, const Census& census) const {
  DomainReport domain{.entry = std::move(entry),
                      .epoch = census.record.epoch,
                      .dirty = census.record.dirty,
                      .damaged = !census.damage.empty(),
                      .delegated = census.record.delegated()};
  if (domain.damaged) return domain;
  for (const SeatedSlot& slot : census.readers) {
    if (Party reader = party(slot); reader.age) domain.readers.push_back(std::move(reader));
  }
  std::ranges::stable_sort(domain.readers, std::greater(), &Party::age);
  bool is_harmless = true;
  for (const SeatedSlot& slot : census.holders) {
    if (Party waiter = party(slot);
        slot.slot.awaits_readers && waiter.age && !slot.slot.reports_death(census.record)) {
      domain.waiters.push_back(std::move(waiter));
      continue;
    }
    // A successor that carries on the news of a death in its seat is not the holder.
    const bool inherited = !slot.slot.may_hold(slot.seat, census.record);
    const Party holder = inherited ? Party{{slot.seat, last_ended(slot.slot.life - 1)}} : party(slot);
    if (!domain.holder || holder.age > domain.holder->age) domain.holder = holder;
    domain.epoch = census.record.holder_epoch();
    is_harmless &= (inherited || slot.slot.is_harmless()) && !slot.slot.reports_dirty_death(census.record);
  }
  domain.dirty |= domain.orphaned() && !is_harmless;
  for (const SeatedSlot& slot : census.waiters) {
    if (Party waiter = party(slot); waiter.age) domain.waiters.push_back(std::move(waiter));
  }
  std::ranges::stable_sort(domain.waiters, std::greater(), &Party::age);
  return domain;
}

Party Watch::party(const SeatedSlot& slot) const {
  const SeatView& seat = seats_.at(slot.seat);
  Party party{seat.who(slot.slot.life)};
  if (!seat.is_live(slot.slot.life)) return party;
  const Pulse& pulse = pulses_[slot.seat];
  // The slot was read after the beat, so it may be the later of the two. Counts wrap.
  const auto beats = static_cast<std::int32_t>(pulse.beat.count - slot.slot.since_beat);
  const bool comparable = pulse.beat.life == slot.slot.life && beats >= 0;
  party.age = comparable ? beats * beat_interval(pulse.beat.lease) +
                               std::max(heard_at_ - pulse.since, Duration::zero())
                         : Duration::zero();
  return party;
}

double Watch::rate(const DomainReport& domain, Epoch floor, Time now) {
  if (domain.damaged) return 0;
  const Reading last =
      std::exchange(readings_.at(domain.entry.index), {domain.entry.generation, domain.epoch, now});
  if (last.at == Time() || last.generation != domain.entry.generation || last.epoch >= domain.epoch) return 0;
  // A skip to the clock's floor is one grant.
  const Epoch since = last.epoch < floor && floor <= domain.epoch ? floor - 1 : last.epoch;
  return static_cast<double>(domain.epoch - since) / std::chrono::duration<double>(now - last.at).count();
}

Report sample(const Region& region, Duration window) {
  const Time end = now() + window;
  Watch watch(region);
  watch.listen(std::max(end - now(), watch.time_to_hear_all()));
  return watch.report();
}

}  // namespace fablock::inspect
