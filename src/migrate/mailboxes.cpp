// Version 2's verdicts would look like damaged ones, and no token can ask for them.
#include "catalogue/offer_space.hpp"
#include "migrate/steps.hpp"

namespace fablock::detail {

void clear_mailboxes(Fabric& fabric, const Layout& layout) {
  const Result<std::vector<Extent>> spaces = attempt([&] { return offer_spaces(fabric, layout); });
  if (spaces.is(Errc::corrupt)) return;  // The restore that this needs clears them too.
  for (const Extent& space : spaces.value()) fabric.discard(space.address, space.size);
}

}  // namespace fablock::detail
