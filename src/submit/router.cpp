#include "submit/router.hpp"

namespace fablock::detail {

bool needs_patience(const Situation& situation) {
  return situation.over_network || situation.must_queue ||
         (situation.blocking && !(situation.may_offer && situation.lock_can_serve));
}

Way choose_way(const Situation& situation) {
  using Holder = Situation::Holder;
  if (situation.preferred_path_accepts) return Way::preferred;
  if (situation.office_accepts) return Way::office;

  if (situation.may_offer && situation.fits_mailbox) {
    if (situation.holder == Holder::clean || (situation.holder == Holder::dirty && !situation.marks_clean))
      return Way::offer;
    if (situation.holder == Holder::none && situation.over_network && situation.may_be_served &&
        !situation.must_queue)
      return Way::look_for_holder;
  }

  const bool patient = needs_patience(situation);
  if (situation.blocking && (patient || !situation.turned_away)) return Way::callers_visit;
  if (situation.over_network && !situation.tried && situation.may_offer && !situation.must_queue)
    return Way::first_visit;
  return patient ? Way::patient_visit : Way::brief_visit;
}

}  // namespace fablock::detail
