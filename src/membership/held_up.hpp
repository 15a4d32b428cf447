// Tells a neighbour that is only kept from beating from one that is paused, cut off or dead.
#pragma once

#include "platform/platform.hpp"

namespace fablock::detail {

// True on the kernel's word that the thread which beats for that process waits for a core, or waits in the
// kernel while another of its threads runs.
bool is_held_up(ProcessId process);

}  // namespace fablock::detail
