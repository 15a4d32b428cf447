#include "platform/blocking.hpp"

#include "platform/memory.hpp"
#include "platform/system.hpp"
#include "platform/tasks.hpp"

namespace fablock::detail {

void run_blocking(std::string_view name, const std::function<void()>& body) {
  if (Task::current() == nullptr) return body();
  Result<> done;
  std::atomic<std::uint32_t> ended{0};
  const std::unique_ptr<Activity> thread = system_platform().start_thread(name, [&] {
    done = attempt_in_memory(body);
    ended = 1;
    wake_waiters(&ended);
  });
  while (ended == 0) wait_for_word(ended, 0, kNever);
  done.value();
}

}  // namespace fablock::detail
