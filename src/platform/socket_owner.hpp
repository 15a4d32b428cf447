// Whose process is at the other end of a TCP connection on this machine.
#pragma once

#include <sys/types.h>

#include <optional>

namespace fablock::detail {

// The kernel does not say, as when the other end is closed or has yet to be accepted.
inline constexpr uid_t kUnknownUser = static_cast<uid_t>(-1);

// Empty if neither of its ends has a loopback address, or if this process may not ask. Fails with
// Errc::unavailable if the connection has broken, or if no descriptor is left for the question.
std::optional<uid_t> owner_of_other_end(int socket);

}  // namespace fablock::detail
