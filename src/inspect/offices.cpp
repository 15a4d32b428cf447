#include "inspect/offices.hpp"

#include "lock/office/watch.hpp"

namespace fablock::inspect {
namespace {

std::vector<OfficeMap> find_offices(const Region& region, const Costs& costs) {
  const Layout& layout = region.layout;
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe)
    request_line(*region.fabric, office_space_line(layout, stripe));
  region.fabric->fence();
  std::vector<OfficeMap> offices;
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    const Line line = load_line(*region.fabric, office_space_line(layout, stripe));
    if (const auto space = attempt([&] { return decode_office_space(layout, stripe, line); }))
      std::ranges::copy(offices_in(layout, *space, costs), std::back_inserter(offices));
  }
  return offices;
}

void add_holder(const Region& region, const OfficeMap& map, std::span<const SeatView> seats,
                OfficeReport& office) {
  const OfficeState state = OfficeWatch(system_platform(), *region.pool, *region.fabric, map).look_only();
  office.term = state.term;
  if (!state.held) return;
  const auto [seat, life] = state.term.holder;
  office.holder =
      is_office_seat(seat)
          ? Who{seat, life, decode_occupant(region.layout, read_line(*region.fabric, map.occupant()))}
          : seats[seat].who(next_life(life - 1).value_or(life));  // A stand-in may be its peer's repair life.
  read_load(region, office);
}

// A holder that is writing the term line, or has died in that, has its flag raised.
void check_office(Fabric& fabric, const OfficeMap& map, std::vector<std::string>& faults) {
  const std::string where = text(" of office ", map.shard(), " of stripe ", map.stripe(), " is damaged");
  const Line term = read_line(fabric, map.term());
  fabric.invalidate(map.flag(0), (map.seats() + 1) * kLineBytes);
  fabric.fence();
  bool raised = false;
  for (Seat seat = 0; seat <= map.seats(); ++seat) {
    const std::optional<Life> life = load_flag(fabric, map, seat);
    if (!life) faults.push_back(text("flag ", seat, where));
    raised |= life != 0U;
  }
  if (!raised && !decode_term(map, term).is_sound() && read_line(fabric, map.term()) == term)
    faults.push_back("the term line" + where);
}

}  // namespace

std::string_view OfficeReport::state() const {
  if (holder) return "held";
  return term.open ? "cut short" : "free";
}

void read_load(const Region& region, OfficeReport& office) {
  const OfficeMap& map = office.map;
  AccessBatch batch(region.pool->spec(), map.stripe());
  const ReadSlot load = batch.read_volatile(map.load(), kLineBytes), delays = add_read_of_delays(batch, map);
  const BatchTicket asked = open_stream(*region.fabric, map.stripe())->post(batch);
  if (asked.wait({.deadline = region.fabric->deadline()}) != WaitEnd::done) return;
  office.counts = decode_load(map, office.term.id, line_of(batch, load));
  office.delays = decode_delays(map, office.term.id, batch.result(delays));
}

std::vector<OfficeReport> view_offices(const Region& region, std::span<const SeatView> seats) {
  const std::vector<OfficeMap> maps = find_offices(region, region.pool->costs());
  for (const OfficeMap& map : maps) request_line(*region.fabric, map.term());
  region.fabric->fence();
  std::vector<OfficeReport> offices;
  offices.reserve(maps.size());
  for (const OfficeMap& map : maps) offices.push_back({map, load_term(*region.fabric, map)});
  for (OfficeReport& office : offices) {
    if (office.term.open) add_holder(region, office.map, seats, office);
  }
  return offices;
}

std::vector<std::string> check_offices(const Region& region) {
  std::vector<std::string> faults;
  for (const OfficeMap& map : find_offices(region, {})) check_office(*region.fabric, map, faults);
  return faults;
}

}  // namespace fablock::inspect
