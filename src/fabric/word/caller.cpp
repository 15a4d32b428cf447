#include "fabric/word/caller.hpp"

#include "fabric/trying.hpp"
#include "platform/interruption.hpp"

namespace fablock::detail::word {

bool wait_in_call(const StripeLink& link, const LinkRequest& request, Time deadline,
                  ToleratedSilence tolerated) {
  using namespace std::chrono_literals;
  // Beyond the usual patience, for a request that is behind others, or a try.
  constexpr Duration kSlowQueue = 1s;
  constexpr Duration kLatePoll = 5ms;

  if (request.finished()) return true;
  Platform& platform = link.platform();
  const Duration watched_before = deadline == kNever ? 0ns : link.watched();
  while (!request.finished() && !platform.expired(deadline)) request.sleep(platform, deadline);
  // An interruption, like a deadline, does not give up on a server that answers.
  Interruption* const interruption = Interruption::current();
  while (!request.finished()) {
    const bool interrupted = interruption != nullptr && interruption->poll(platform.now());
    const Duration slow_queue = link.patience() + kSlowQueue;
    if (tolerated.late == 0ns && link.watched() - watched_before >= slow_queue) break;
    const bool awaits_disk =
        Trying::is_under_way(platform) && link.quiet() < link.patience() && link.waiting_for() < slow_queue;
    WaitPolicy policy{.deadline = platform.now() + kLatePoll};
    if (!awaits_disk) policy.silence = interrupted ? tolerated.interrupted : tolerated.late;
    std::optional<Interruption> held_off;
    if (interruption != nullptr) held_off.emplace([] { return false; });
    if (link.wait(request, policy) == WaitEnd::silent) break;
  }
  return request.finished();
}

}  // namespace fablock::detail::word
