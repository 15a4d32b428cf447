// A process may exit with tables open. Their rows get the wait that a close would give them.
#include <iostream>

#include "platform/exit_hook.hpp"
#include "platform/per_process.hpp"
#include "platform/system.hpp"
#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

struct Register {
  std::mutex mutex{};
  std::vector<std::weak_ptr<Submitter>> submitters{};
  std::weak_ptr<void> hook{};
};

void flush_all_at_exit() {
  const std::vector<std::shared_ptr<Submitter>> submitters = Submitter::of_this_process();
  for (const auto& submitter : submitters) submitter->queue.begin_closing();
  for (const auto& submitter : submitters) submitter->flush_at_exit();
}

}  // namespace

void Submitter::register_for_exit() {
  if (&context.platform != &system_platform()) return;
  Register& all = per_process<Register>();
  const std::lock_guard lock(all.mutex);
  constexpr std::chrono::seconds kTimeToReport{2};
  exit_hook_ = all.hook.lock();
  if (!exit_hook_) all.hook = exit_hook_ = call_at_exit(flush_all_at_exit, kCloseTimeout + kTimeToReport);
  std::erase_if(all.submitters, [](const auto& submitter) { return submitter.expired(); });
  all.submitters.push_back(weak_from_this());
}

std::vector<std::shared_ptr<Submitter>> Submitter::of_this_process() {
  std::vector<std::shared_ptr<Submitter>> open;
  Register& all = per_process<Register>();
  const std::lock_guard lock(all.mutex);
  for (const auto& known : all.submitters) {
    std::shared_ptr<Submitter> submitter = known.lock();
    if (submitter && !submitter->context.stopping()) open.push_back(std::move(submitter));
  }
  return open;
}

void Submitter::flush_at_exit() {
  const bool told = queue.begin_closing() <= context.platform.now();  // By the flush that used up the time.
  const std::uint64_t left = await_last_rows();
  if (left != 0 && !told)
    std::cerr << "fablock: the process is exiting with " << left << " of its submissions still on the way\n";
  const LossCount unseen = queue.backlog.losses(Lock(context.mutex)).take_unseen();
  if (unseen.first) std::cerr << "fablock: the process is exiting, and " << unseen.describe() << '\n';
}

}  // namespace fablock::detail
