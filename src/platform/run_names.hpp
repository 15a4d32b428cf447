// What `fablock run` shows of itself in /proc, where any process can read it and no other can change it. See
// cli/run/job.hpp.
#pragma once

namespace fablock::detail {

// The name of a keeper's parent.
inline constexpr auto kReaperName = "run-reaper";

// The names of the keeper's thread for processes, once the command has started.
inline constexpr auto kConfirmedName = "fablock-watch";
inline constexpr auto kFreezingName = "fablock-freeze";
inline constexpr auto kEndedName = "fablock-ended";

}  // namespace fablock::detail
