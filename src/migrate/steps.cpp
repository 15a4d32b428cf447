#include "migrate/steps.hpp"

#include "catalogue/deeds.hpp"
#include "catalogue/foreign_jumps.hpp"
#include "reclaim/baton.hpp"

namespace fablock::detail {
namespace {

struct Conversion {
  std::uint32_t from;  // The version whose lines it converts.
  Step step;
  bool needs_whole_catalogue = false;
  // It fills pages that were free. A restore would take them for a lost domain's, if the disk had only those.
  bool after_sync = false;
};

// Each version's steps run in this order.
constexpr auto kConversions = std::to_array<Conversion>({
    {1, migrate_seats},
    {1, post_new_baton},
    {1, migrate_catalogue},
    {1, settle_office_spaces},
    {1, arrange_space, true},
    {2, copy_extents},
    {2, clear_mailboxes},
    {3, complete_rulings, true},
    {3, settle_office_spaces},
    {3, find_room_for_offices, true},
    {3, furnish_offices, true, true},
    {4, post_no_foreign_jumps},
    {5, post_missing_deeds, true},
    {5, wipe_offered_rows, true},
});

}  // namespace

void run_steps(Fabric& fabric, const Layout& layout, Format from, Space space,
               const std::function<void(Format)>& reached) {
  for (std::uint32_t version = version_of(from); version < kFormatVersion; ++version) {
    for (const Conversion& conversion : kConversions) {
      if (conversion.from != version) continue;
      if (conversion.needs_whole_catalogue && space == Space::left_to_restore) continue;
      if (conversion.after_sync) reached(leaving(version));
      conversion.step(fabric, layout);
      fabric.complete();
    }
    reached(version + 1 == kFormatVersion ? Format::current : leaving(version + 1));
  }
}

}  // namespace fablock::detail
