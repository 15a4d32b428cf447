#include "fabric/direct/stalled_repairs.hpp"

#include "fabric/rseq/switch_out.hpp"
#include "platform/proc.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

// Revokers are heartbeat threads, which must not fall silent themselves.
constexpr std::chrono::milliseconds kVisitPatience{2};
// What promise 4 leaves for a repairer's one store, once a survivor has found it silent.
constexpr std::chrono::milliseconds kStorePatience{60};

}  // namespace

// A thread that is on another processor by the time of the visit has been switched out too.
bool StalledRepairs::stop(Seat seat, const ProcessName& process, Life life) {
  Platform& platform = system_platform();
  if (process.kernel != platform.process().kernel || !has_own_proc()) return false;
  const auto is_switched_out = [&](pid_t thread) {
    if (thread == OpenStores::kNoSequence) return false;
    const std::optional<ProcessStat> stat = read_stat(thread);
    if (!stat) return has_ended(thread);
    return thread_has_left(thread, stat->processor) ||
           visitor_.saw_a_switch(stat->processor, std::uint64_t{seat} << 32 | life,
                                 platform.now() + kVisitPatience);
  };
  const OpenStores& stores = board_.open_stores(seat);
  if (!std::ranges::all_of(stores.repairers(), is_switched_out)) return false;
  stores.write_back(file_);
  return true;
}

bool StalledRepairs::needs_a_kill(Seat seat, Life life) {
  const Time now = system_platform().now();
  Unserved& unserved = unserved_[seat];
  if (unserved.life != life) unserved = {life, now};
  return now - unserved.since >= kStorePatience &&
         std::ranges::count(board_.open_stores(seat).repairers(), OpenStores::kNoSequence) != 0;
}

}  // namespace fablock::detail
