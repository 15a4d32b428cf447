// How far above a table's epochs and positions its successor must start.
#pragma once

#include "catalogue/floors.hpp"

namespace fablock::detail {

// Above whatever was granted since `known`, which may be as old as a backup, and above the epoch `above`.
// Fails if the epochs or the positions are used up.
Floors past_lost_writes(const Floors& known, std::optional<Epoch> above);

// Above a table that is read as it stands, and whatever its peers do until they are revoked.
Floors past_live_table(const Floors& found, std::optional<Epoch> above);

}  // namespace fablock::detail
