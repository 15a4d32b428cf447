#include "inspect/steward_watch.hpp"

#include "catalogue/catalogue.hpp"
#include "lock/census.hpp"

namespace fablock::inspect {

std::optional<StewardSight> StewardWatch::look(std::uint32_t stripe, Time deadline) {
  const auto seen = attempt([&]() -> std::optional<StewardSight> {
    if (!region_) region_.emplace(open_());
    if (!spaces_) spaces_.emplace(region_->layout);
    Fabric& fabric = *region_->fabric;
    const ScopedDeadline bounded(fabric, deadline);
    const std::vector<OfficeMap> maps = offices_on(*spaces_, fabric, region_->pool->costs(), stripe);
    if (maps.empty()) return {};
    OfficeReport office{maps.front(), decode_term(maps.front(), read_line(fabric, maps.front().term()))};
    if (office.term.open) read_load(*region_, office);
    if (!office.counts || !office.delays) return {};
    StewardSight sight{office.term.id, *office.counts, *office.delays};
    // The names are on stripe 0, which may be out.
    std::ignore = attempt([&] {
      for (const SlowColumn& column : office.delays->slowest) {
        if (const auto entry =
                column.index == 0 ? std::nullopt : domain_at(fabric, region_->layout, column.index))
          sight.slowest.emplace_back(entry->name, column);
      }
    });
    return sight;
  });
  if (seen) return *seen;
  // The region may have been restored.
  if (!seen.is(Errc::timeout)) spaces_.reset(), region_.reset();
  return {};
}

std::optional<Who> StewardWatch::await_long_holder(DomainIndex index, Time deadline) {
  constexpr std::chrono::milliseconds kBetweenLooks{20};
  if (!region_) return {};
  Platform& platform = system_platform();
  const auto found = attempt([&]() -> std::optional<Who> {
    const ScopedDeadline bounded(*region_->fabric, deadline);
    const std::vector<SeatView> seats = view_seats(*region_);
    const Swept swept = [&](Seat seat) { return seats.at(seat).state.swept; };
    const Seats all = every_seat(region_->layout);
    for (std::optional<std::pair<Seat, Epoch>> last; !platform.expired(deadline);
         platform.sleep_until(platform.now() + kBetweenLooks)) {
      const Census census = take_census(*region_->fabric, region_->layout, {&index, 1}, all, swept).front();
      const auto before = std::exchange(last, std::nullopt);
      if (census.holders.empty()) continue;
      const auto& [seat, slot] = census.holders.front();
      last.emplace(seat, census.record.holder_epoch());
      if (last == before) return view_seats(*region_).at(seat).who(slot.life);
    }
    return {};
  });
  return found ? *found : std::nullopt;
}

}  // namespace fablock::inspect
