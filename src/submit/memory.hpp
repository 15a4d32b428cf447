// Work on rows may need much memory, while it has a lock or runs in a task. So a shortage is an error like
// any other there.
#pragma once

#include <new>

#include "platform/fail.hpp"

namespace fablock::detail {

template <class Body>
auto attempt_in_memory(Body&& body) -> Result<std::invoke_result_t<Body>> {
  try {
    return attempt(body);
  } catch (const std::bad_alloc&) {
    return Error(Errc::system, "out of memory", /*transient=*/true);
  }
}

}  // namespace fablock::detail
