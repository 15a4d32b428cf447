// Work on rows may need much memory, while it has a lock or runs in a task. So a shortage is an error like
// any other there.
#pragma once

#include <new>

#include "platform/fail.hpp"

namespace fablock::detail {

inline Error out_of_memory() { return {Errc::system, "out of memory", /*transient=*/true}; }

template <class Body>
auto attempt_in_memory(Body&& body) -> Result<std::invoke_result_t<Body>> {
  try {
    return attempt(body);
  } catch (const std::bad_alloc&) {
    return out_of_memory();
  }
}

}  // namespace fablock::detail
