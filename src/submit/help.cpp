// On memory the threads that call the library do its work, since waking another would cost more.
#include "submit/submitter.hpp"

namespace fablock::detail {
namespace {

class Helping {
 public:
  explicit Helping(std::atomic<std::uint32_t>& helpers) : helpers_(helpers) { ++helpers_; }
  Helping(const Helping&) = delete;
  // Inlined, its instruction is put down to the next line, and the inspection for atomics cannot place it.
  [[gnu::noinline]] ~Helping() { --helpers_; }

 private:
  std::atomic<std::uint32_t>& helpers_;
};

}  // namespace

Time Submitter::drive() {
  if (over_network_) return kNever;
  const Helping helping(helpers_);
  Time due = kNever;
  for (Exchange& exchange : exchanges_) {
    if (!stopping_) due = std::min(due, exchange.drive());
  }
  return due;
}

// Between two locks. A thread that runs to the end of its time slice may lose its core with one held.
void Submitter::rest(Member& member, Time now) {
  if (over_network_ || now - rested_.load() < pacing::kRestEvery) return;
  member.yield_policy.between_locks({});
  rested_ = platform_.now();
}

void Submitter::leave_work_to_tasks() {
  if (over_network_) return;
  for (Exchange& exchange : exchanges_) {
    if (!exchange.has_work()) continue;
    Lock lock(backlog);
    exchange.mind(lock);
  }
}

void Submitter::help() {
  drive();
  leave_work_to_tasks();
}

}  // namespace fablock::detail
