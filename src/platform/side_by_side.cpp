#include "platform/side_by_side.hpp"

#include <algorithm>

#include "platform/fail.hpp"
#include "platform/interruption.hpp"
#include "platform/signal.hpp"

namespace fablock::detail {

void side_by_side(Platform& platform, std::size_t count, Time deadline,
                  const std::function<void(std::size_t)>& job, std::size_t most_tasks) {
  const std::size_t task_count = std::min(count, most_tasks);
  // Tasks share one thread.
  std::size_t next = 0;
  std::optional<Error> failure;
  bool lacked_memory = false;
  std::stop_source stop;
  Signal finished(platform);
  const auto work = [&] {
    const Interruption passed_on(stop.get_token(), "the call was interrupted");
    try {
      while (next < count && !failure && !lacked_memory) {
        const Result<> done = attempt([&] { job(next++); });
        if (!done && !failure) failure = done.error();
      }
    } catch (const std::bad_alloc&) {
      lacked_memory = true;
    }
    finished.raise();
  };

  std::vector<std::unique_ptr<Activity>> tasks;
  while (tasks.size() < task_count) tasks.push_back(platform.start_task(work));
  for (std::uint32_t done = 0; done < task_count && !platform.expired(deadline); done = finished.ticket())
    finished.wait(done, deadline);
  const bool interrupted = Interruption::current() != nullptr && Interruption::current()->happened();
  if (interrupted) stop.request_stop();
  tasks.clear();
  if (lacked_memory) throw std::bad_alloc();
  if (!failure) return;
  throw interrupted && failure->code() == Errc::cancelled
      ? Interruption::explain({Errc::timeout, failure->what()})
      : *failure;
}

}  // namespace fablock::detail
