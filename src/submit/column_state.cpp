#include "submit/column_state.hpp"

namespace fablock::detail {

Time ColumnState::soonest_deadline() const {
  Time soonest = kNever;
  for (auto job = waiting.begin(); job != waiting.end() && (*job)->serial <= last_append; ++job)
    soonest = std::min(soonest, (*job)->deadline);
  return soonest;
}

}  // namespace fablock::detail
