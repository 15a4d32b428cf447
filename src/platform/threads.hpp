#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <thread>

namespace fablock::detail {

// A thread that leaves signals to the program's own. Prefer Platform::start_thread(), unless it may have to
// be detached.
std::thread start_system_thread(std::string_view name, std::function<void()> body);
// How many this process may run on.
unsigned usable_cores();
// Lets it use all of its process's cores. A thread starts with those of its starter, which may be pinned.
void unpin_this_thread();

// Runs `body` in a child that shares this process's memory and this thread's locals, and waits for its end.
// So `body` may only make system calls. The program's wait() and SIGCHLD never see the child, and if none can
// be started, `body` does not run.
//
// With ChildFiles::none the child keeps none of this process's files open, should it outlive it.
enum class ChildFiles : std::uint8_t { copied, none };
void run_in_child(ChildFiles files, const std::function<void()>& body);

}  // namespace fablock::detail
