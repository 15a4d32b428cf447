#include "platform/job_inquiry.hpp"

#include <algorithm>
#include <csignal>
#include <thread>

#include "platform/fail.hpp"
#include "platform/job_proof.hpp"
#include "platform/proc.hpp"
#include "platform/run_names.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::seconds kPatience{5};
constexpr std::chrono::milliseconds kPause{10};

std::string answer_to(std::uint32_t question) { return text("held-", std::hex, question); }

// A thread that waits for the disk, or for a lock of the kernel, may well go on in a moment.
bool may_answer(const JobName& job) {
  const auto is_held_up = [](const NamedThread& thread) {
    return thread.name == kConfirmedName && thread.stat.state == 'D';
  };
  return is_vouched_for(job) || std::ranges::any_of(threads_of(job.keeper()), is_held_up) ||
         is_vouched_for(job);
}

}  // namespace

JobInquiry::JobInquiry(const JobName& job)
    : job_(job),
      question_(static_cast<std::uint32_t>(system_platform().random()) | 1),
      deadline_(Time::clock::now() + kPatience) {
  if (may_answer(job_)) ask();
}

void JobInquiry::ask() const { sigqueue(job_.keeper(), SIGCHLD, {.sival_int = static_cast<int>(question_)}); }

// The signal is lost if another SIGCHLD is pending, so it is sent again.
bool JobInquiry::is_of_another_region() {
  while (!answered_ && may_answer(job_)) {
    answered_ = has_thread_named(job_.keeper(), answer_to(question_));
    if (answered_ || Time::clock::now() >= deadline_) break;
    ask();
    std::this_thread::sleep_for(kPause);
  }
  return answered_;
}

// The name outlasts the patience of an asker that is waiting for other keepers first.
void answer_inquiry(std::uint32_t question) {
  try {
    std::thread([name = answer_to(question)] {
      pthread_setname_np(pthread_self(), name.c_str());
      std::this_thread::sleep_for(2 * kPatience);
    }).detach();
  } catch (const std::system_error&) {
    return;  // It will be asked again.
  }
}

}  // namespace fablock::detail
