// Holes that cannot be punched after a revocation, wherever their thread is stopped.
//
// A system call cannot be part of a restartable sequence. So a short-lived process does it, in a process
// group of its own, where a signal that stops the peer does not reach: lock the seat's byte, check that the
// life is not revoked, punch, exit. A revoker records its request and then waits for that byte to be free.
//
// Any reader can deny that lock by a shared one. The process then takes a shared lock too, and tells it from
// the reader's by a word of the seat's, which no reader can write. The word is a robust futex, so the kernel
// takes the process's id out of it however that ends, and in whichever container.
#pragma once

#include "fabric/file/pool_file.hpp"
#include "fabric/mapped/write_gate.hpp"

namespace fablock::detail {

// False if the gate was closed, no process could be started, or the file system has no holes.
bool punch_unless_closed(const PoolFile& file, const WriteGate& gate, Seat seat, AddressRange pages);

// Ask it once the revocation is asked for. If not, no more of that life's holes can be punched.
bool may_be_punching(const PoolFile& file, Seat seat);

}  // namespace fablock::detail
