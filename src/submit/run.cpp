#include "submit/run.hpp"

#include "column/token.hpp"

namespace fablock::detail {

void JobRun::place(const Token& token, Position position, bool dirty) const {
  for (Job& job : *this) {
    job.offer_token = token_at(token, position);
    job.receipt = {
        .token = job.offer_token, .position = position, .epoch = job.offer_token.epoch, .dirty = dirty};
    position += job.lines;
  }
}

void JobRun::leave_unplaced(bool dirty) const {
  for (Job& job : *this)
    job.receipt = {.token = job.offer_token, .epoch = hold_in(job.offer_token).epoch, .dirty = dirty};
}

}  // namespace fablock::detail
