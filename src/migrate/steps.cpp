#include "migrate/steps.hpp"

#include "reclaim/baton.hpp"

namespace fablock::detail {

void run_steps(Fabric& fabric, const Layout& layout) {
  for (const Step step : {migrate_seats, post_new_baton, migrate_catalogue}) {
    step(fabric, layout);
    fabric.complete();
  }
}

}  // namespace fablock::detail
