// Work that may block in the kernel, which a task must not do.
#pragma once

#include <functional>
#include <string_view>

namespace fablock::detail {

// Runs `body`, and passes on what it throws. For a task it does so on a thread of that name, while the other
// tasks go on.
void run_blocking(std::string_view name, const std::function<void()>& body);

}  // namespace fablock::detail
