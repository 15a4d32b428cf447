#include "migrate/steps.hpp"

#include "reclaim/baton.hpp"

namespace fablock::detail {

Format leaving(Format format) { return version_of(format) == 1 ? Format::leaving_1 : Format::leaving_2; }

void run_steps(Fabric& fabric, const Layout& layout, Format from, Space space,
               const std::function<void(Format)>& reached) {
  const auto run = [&](std::initializer_list<Step> steps) {
    for (const Step step : steps) {
      step(fabric, layout);
      fabric.complete();
    }
  };
  if (version_of(from) <= 1) {
    run({migrate_seats, post_new_baton, migrate_catalogue});
    if (space == Space::arranged) run({arrange_space});
    reached(Format::leaving_2);
  }
  if (version_of(from) <= 2) {
    run({copy_extents, clear_mailboxes});
    reached(Format::current);
  }
}

}  // namespace fablock::detail
