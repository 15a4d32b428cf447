// Version 3 had no offices. They take free pages, so the mailboxes, and the verdicts of old tokens, stay.
#include "catalogue/offices.hpp"

#include "catalogue/catalogue.hpp"
#include "lock/footprint.hpp"
#include "membership/seats.hpp"
#include "migrate/steps.hpp"

namespace fablock::detail {
namespace {

// The restore that a damaged catalogue needs makes the offices too.
void unless_catalogue_is_damaged(const std::function<void()>& step) {
  const Result<> done = attempt(step);
  if (!done.is(Errc::corrupt)) done.value();
}

}  // namespace

// A line that an earlier run left half written may say either, so it is written whole.
void settle_office_spaces(Fabric& fabric, const Layout& layout) {
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    const Result<OfficeSpace> found = attempt([&] { return read_office_space(fabric, layout, stripe); });
    post_office_space(fabric, layout, stripe, found.is(Errc::corrupt) ? OfficeSpace{} : found.value());
  }
}

void find_room_for_offices(Fabric& fabric, const Layout& layout) {
  unless_catalogue_is_damaged([&] { place_offices(fabric, layout, highest_index(fabric, layout)); });
}

void furnish_offices(Fabric& fabric, const Layout& layout) {
  unless_catalogue_is_damaged([&] { post_new_offices(fabric, layout, highest_index(fabric, layout)); });
  fabric.fence();
  // The slots of a life that is not swept may show it inside any domain (I10).
  const std::vector<Seat> seats = every_seat(layout);
  const std::vector<std::optional<Life>> swept = read_swept(fabric, layout, seats);
  const std::vector<Life> newest = read_newest_lives(fabric, layout, seats);
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    const OfficeSpace space = read_office_space(fabric, layout, stripe);
    for (Seat seat = 0; space && seat < layout.seats(); ++seat)
      post_new_footprint(fabric, {layout, space, {}}, seat, /*empty=*/swept[seat] >= newest[seat]);
  }
}

}  // namespace fablock::detail
