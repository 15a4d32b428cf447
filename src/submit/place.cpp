#include "submit/place.hpp"

namespace fablock::detail {

Way place(const Situation& situation) {
  if (situation.office_accepts) return Way::office;
  if (situation.blocking) return Way::callers_visit;
  if (situation.must_queue) return Way::patient_visit;
  if (!situation.over_network) return Way::brief_visit;
  return situation.may_share_a_task ? Way::first_visit : Way::patient_visit;
}

}  // namespace fablock::detail
