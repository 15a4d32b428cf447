#include "platform/exit_hook.hpp"

#include <cstdlib>

#include "platform/fail.hpp"

namespace fablock::detail {

void call_at_exit(void (*hook)()) {
  if (std::atexit(hook) != 0) fail(Errc::system, "cannot register a handler for the process's exit");
}

}  // namespace fablock::detail
