#include "migrate/steps.hpp"

#include "reclaim/baton.hpp"

namespace fablock::detail {

Format leaving(Format format) { return version_of(format) == 1 ? Format::leaving_1 : Format::leaving_2; }

void run_steps(Fabric& fabric, const Layout& layout, Format from,
               const std::function<void(Format)>& reached) {
  const auto run = [&](std::initializer_list<Step> steps, Format next) {
    for (const Step step : steps) {
      step(fabric, layout);
      fabric.complete();
    }
    reached(next);
  };
  if (version_of(from) <= 1) run({migrate_seats, post_new_baton, migrate_catalogue}, Format::leaving_2);
  if (version_of(from) <= 2) run({copy_extents, clear_mailboxes}, Format::current);
}

}  // namespace fablock::detail
