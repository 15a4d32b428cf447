// Proofs that a thread has lost its processor, and so has left any restartable sequence that it was in.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>

namespace fablock::detail {

// Names the calling thread to others, in a word that carries a check.
std::uint64_t this_thread_word();

// True if /proc shows that the thread of that word has ended, sleeps, is stopped or has moved. It never
// waits.
bool has_left(std::uint64_t thread_word, unsigned processor);
// The same for a thread of this PID namespace.
bool thread_has_left(pid_t thread, unsigned processor);
bool has_ended(pid_t thread);

// It changes only while nothing runs on the processor. Empty unless the kernel itself tells it.
std::optional<std::uint64_t> idle_count(unsigned processor);

// Moves the calling thread to that processor, runs `there` and moves back. Whoever was on the processor has
// been switched out by then. False if this thread is not allowed on it. It waits behind a real-time thread.
bool visit(unsigned processor, const std::function<void()>& there);

}  // namespace fablock::detail
