#include "table/caller_guards.hpp"

#include <algorithm>

#include "table/peer.hpp"

namespace fablock::detail {
namespace {

struct CallerGuards {
  std::mutex mutex;
  std::vector<std::shared_ptr<GuardCount>> counts;
};

}  // namespace

GuardCount::GuardCount(const Caller& caller, const Peer& peer, const Tenure& tenure)
    : caller(caller.serial),
      peer(&peer),
      peer_lives(peer.weak_from_this()),
      tenure(tenure.serial),
      seat(tenure.member->seat),
      life(tenure.member->life) {}

std::shared_ptr<GuardCount> count_guard(const Peer& peer, const Tenure& tenure) {
  Caller& caller = *Caller::current(peer.platform());
  auto& [mutex, counts] = caller.get<CallerGuards>();
  const std::lock_guard lock(mutex);
  auto found = std::ranges::find(counts, tenure.serial, &GuardCount::tenure);
  if (found == counts.end()) {
    constexpr std::size_t kIdleCountsKept = 8;
    if (counts.size() >= kIdleCountsKept)
      std::erase_if(counts, [](const auto& count) { return count->held == 0; });
    found = counts.insert(counts.end(), std::make_shared<GuardCount>(caller, peer, tenure));
  }
  if ((*found)->held++ == 0) (*found)->told.store(false, std::memory_order_relaxed);
  return *found;
}

void for_each_count(const Peer& peer, const std::function<void(const std::shared_ptr<GuardCount>&)>& visit) {
  const auto look_at = [&](const Caller::Pointer& caller) {
    auto& [mutex, counts] = caller->get<CallerGuards>();
    const std::lock_guard lock(mutex);
    for (const auto& count : counts) {
      if (count->held != 0 && count->peer == &peer && !count->peer_lives.expired()) visit(count);
    }
  };
  const Caller::Pointer& caller = Caller::current(peer.platform());
  look_at(caller);
  std::ranges::for_each(caller->outer, look_at);
}

std::shared_ptr<GuardCount> earliest_guards(const Peer& peer) {
  std::shared_ptr<GuardCount> earliest;
  for_each_count(peer, [&](const std::shared_ptr<GuardCount>& count) {
    if (!earliest || count->tenure < earliest->tenure) earliest = count;
  });
  return earliest;
}

void require_no_revoked_guard(const Peer& peer, const Member& present) {
  const std::shared_ptr<GuardCount> count = earliest_guards(peer);
  if (!count || count->is_of(present)) return;
  count->told = true;
  throw Error(Errc::revoked,
              "this thread still has a guard from before its peer was revoked: let go of it first, "
              "or end this task if it was started under that guard",
              false);
}

Section::Section(const Peer& peer, const Tenure& tenure) : count_(count_guard(peer, tenure)) {
  --count_->held;  // The guard has its own.
  const std::lock_guard lock(count_->sections_mutex);
  number_ = count_->sections++;
  count_->sections_not_unlocked.insert(number_);
}

void Section::note_unlocked() const {
  const std::lock_guard lock(count_->sections_mutex);
  count_->sections_not_unlocked.erase(number_);
}

Reprieve::Reprieve(const std::shared_ptr<GuardCount>& guards) {
  {
    const std::lock_guard lock(guards->sections_mutex);
    sections_ = guards->sections;
  }
  if (sections_ == 0) return;
  count_ = guards;
  for_each_count(*guards->peer, [&](const std::shared_ptr<GuardCount>& count) {
    if (count != guards) count_.reset();
  });
}

bool Reprieve::is_granted() const {
  if (!count_) return false;
  const std::lock_guard lock(count_->sections_mutex);
  return count_->sections_not_unlocked.empty() || *count_->sections_not_unlocked.begin() >= sections_;
}

void Borrowers::add_present_caller(const Peer& peer, const Tenure& tenure) {
  const std::uint64_t caller = Caller::current(peer.platform())->serial;
  const std::lock_guard lock(mutex_);
  // A guard may outlive any number of the threads that have used it.
  std::erase_if(counts_, [](const auto& count) { return count.use_count() == 1; });
  if (std::ranges::count(counts_, caller, &GuardCount::caller) != 0) return;
  counts_.reserve(counts_.size() + 1);
  counts_.push_back(count_guard(peer, tenure));
}

std::vector<std::shared_ptr<GuardCount>> Borrowers::all() {
  const std::lock_guard lock(mutex_);
  return counts_;
}

void Borrowers::clear() {
  const std::lock_guard lock(mutex_);
  for (const auto& count : counts_) --count->held;
  counts_.clear();
}

}  // namespace fablock::detail
