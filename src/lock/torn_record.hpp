// Makes a record whole again after its writer has died halfway.
//
// A torn record reads as the one before that write. But damage can make a finished write look the same, and
// then somebody may have entered on it. Nothing in memory tells the two apart, so the mending is safe for
// both (I9).
#pragma once

#include "lock/board.hpp"

namespace fablock::detail {

// For the one repairer, once no live peer can be writing `torn`. Returns the record that it wrote, which is
// free with the door shut. Empty if a live peer in `seats` may have entered on the hidden record.
std::optional<Record> mend_record(Board& board, const Record& torn, std::span<const Seat> seats);

}  // namespace fablock::detail
