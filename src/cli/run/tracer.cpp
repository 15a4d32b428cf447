#include "cli/run/tracer.hpp"

#include <sys/ptrace.h>

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <future>

#include "platform/proc.hpp"

namespace fablock::cli {
namespace {

bool seize(pid_t thread) {
  return ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) == 0 &&
         ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr) == 0;
}

// A tracer's death would otherwise let the thread run. This fails until the thread has stopped, and so does
// taking the option back, which is why seize() does not ask for it.
bool tie_to_tracer(pid_t thread) {
  return ptrace(PTRACE_SETOPTIONS, thread, nullptr, std::uintptr_t{PTRACE_O_EXITKILL}) == 0;
}

void hold_until(const std::stop_token& stop, std::vector<pid_t> threads,
                std::promise<std::vector<pid_t>> seized) {
  pthread_setname_np(pthread_self(), "fablock-trace");  // Its maker's name says that a tree is frozen.
  std::erase_if(threads, std::not_fn(seize));
  std::vector<pid_t> untied = threads;
  std::erase_if(untied, tie_to_tracer);
  seized.set_value(threads);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any released;
  for (std::chrono::microseconds pause(100); !stop.stop_requested(); pause *= 2) {
    released.wait_for(lock, stop, pause, [] { return false; });
    std::erase_if(untied, tie_to_tracer);
  }
  for (const pid_t thread : threads) ptrace(PTRACE_SETOPTIONS, thread, nullptr, 0UL);
}

}  // namespace

void Tracer::hold(std::span<const pid_t> processes) {
  std::vector<pid_t> threads;
  for (const pid_t process : processes) {
    std::ranges::copy_if(detail::thread_numbers_of(process), std::back_inserter(threads),
                         [&](pid_t thread) { return !holds(thread); });
  }
  if (threads.empty()) return;
  std::promise<std::vector<pid_t>> promise;
  std::future<std::vector<pid_t>> answer = promise.get_future();
  try {
    holders_.emplace_back(hold_until, std::move(threads), std::move(promise));
  } catch (const std::system_error&) {
    return;  // There is no thread to spare, and the next call tries again.
  }
  const std::vector<pid_t> seized = answer.get();
  held_.insert(seized.begin(), seized.end());
  if (seized.empty()) holders_.pop_back();
}

void Tracer::release() {
  holders_.clear();
  held_.clear();
}

}  // namespace fablock::cli
