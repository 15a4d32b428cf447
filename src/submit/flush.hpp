// The steps of a flush, for a caller that may give up between them, and the flushes that come last.
#pragma once

#include "fablock/submit.hpp"

namespace fablock::detail {

// Waits until every earlier submission of the peer has its receipt. It hands over no loss. Call it as the
// caller that will ask for them: from then on no other's flush can hide one from it.
Result<> wait_for_submissions(const Table& table, Deadline deadline);
// For a caller that will have a task make that wait. It fails if the caller would wait for itself.
Result<> check_await(const Table& table);
// Fails if there are submissions that were not committed, and of which this caller has not heard. It never
// waits.
Result<> report_losses(const Table& table);
// The same for all that have been lost since the mark.
Result<> report_losses(const Table& table, const FlushMark& since);

// A flush before a close. It fails for the losses that are news to its caller, and to a new one. Its wait
// counts towards the close's kCloseTimeout, unless another submission comes in between.
Result<> flush_to_close(const Table& table);
// The same for every open table of this process, with one error for each that fails.
std::vector<Error> flush_every_table();

}  // namespace fablock::detail
