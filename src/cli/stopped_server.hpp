// The commands of `fablock run` that a restore or a format of a stopped server's file must end.
#pragma once

#include "restore/old_jobs.hpp"

namespace fablock::cli {

// Empty if the file may be a copy, whose seats name another's jobs. A table that cannot be read names none.
// It fails if this process is a part of one.
std::optional<std::vector<detail::OldJob>> jobs_of_stopped_server(const std::string& file);

}  // namespace fablock::cli
