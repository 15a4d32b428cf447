#include "lock/lock_table.hpp"

#include "membership/patience.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {

Hold::~Hold() {
  if (local_ == nullptr) return;
  // A failure ends this life, and that leaves the domain dirty too.
  std::ignore = attempt([&] { release({grant_.epoch, true, grant_.cargo}); });
}

void Hold::commit(Cargo cargo) {
  grant_.cargo = cargo;  // First, so that a commit in doubt is never rolled back.
  local_->table->member().or_end([&] { local_->lock->commit(cargo); });
}

void Hold::post_commit(Cargo cargo) {
  grant_.cargo = cargo;
  local_->table->member().or_end([&] { local_->lock->post_commit(cargo); });
}

bool Hold::wanted() {
  return local_->table->member().or_end([&] { return local_->lock->wanted(); });
}

void Hold::post_release(const Grant& outcome) {
  LocalLock& local = *std::exchange(local_, nullptr);
  Member& member = local.table->member();
  const Passage passage(local.gate, member.platform);
  member.or_end([&] { local.lock->post_release(outcome); });
}

void Hold::release(const Grant& outcome) {
  LocalLock& local = *std::exchange(local_, nullptr);
  Member& member = local.table->member();
  {
    const Passage passage(local.gate, member.platform);
    member.or_end([&] { local.lock->release(outcome); });
  }
  member.courtesy.after_unlock();
}

void Hold::release_by(const Grant& outcome, Time deadline) {
  if (deadline == kNever) return release(outcome);
  LockTable& table = *local_->table;
  if (!table.try_release({std::exchange(local_, nullptr), outcome}, deadline)) {
    table.member().roster.changed.raise();
  }
}

LocalLock& LockTable::open(DomainIndex index) { return *open(std::span(&index, 1)).front(); }

std::vector<LocalLock*> LockTable::open(std::span<const DomainIndex> domains) {
  std::vector<DomainIndex> missing;
  std::unique_lock lock(mutex_);
  for (const DomainIndex index : domains) {
    if (!locks_.contains(index)) missing.push_back(index);
  }
  lock.unlock();
  auto opened = protocol_.open(member_, missing);

  // If another thread has opened one meanwhile, it may have written this life's slot since: its lock stays.
  lock.lock();
  std::vector<std::pair<DomainLock*, Passage>> fresh;
  for (std::size_t i = 0; i < missing.size(); ++i) {
    const auto [entry, made] = locks_.try_emplace(missing[i], this, missing[i], std::move(opened[i]));
    LocalLock& local = entry->second;
    if (made && local.gate.try_enter())
      fresh.emplace_back(local.lock.get(), Passage(local.gate, member_.platform));
  }
  std::vector<LocalLock*> result;
  result.reserve(domains.size());
  for (const DomainIndex index : domains) result.push_back(&locks_.at(index));
  lock.unlock();
  member_.or_end([&] {
    for (const auto& [domain_lock, passage] : fresh) domain_lock->sign_in();
  });
  return result;
}

namespace {

bool queue_at(Gate& gate, Member& member, const Call& call) {
  const QueuedThreads::Entry queued(member.queued_threads, member.platform.now());
  return gate.enter(member.platform, call.deadline, call.cancel);
}

void refuse_wait_for_own_job(Member& member, DomainIndex index, Time deadline) {
  for (const JobLock& held : member.job_locks) {
    if (held.table != member.layout.salt() || held.domain != index || member.platform.expired(deadline))
      continue;
    const ScopedDeadline bounded(member.fabric, deadline);
    if (read_record(member.fabric, member.layout, index).holder_epoch() == held.epoch) {
      fail(Errc::invalid_argument,
           "this process runs under a `fablock run` that holds the lock, so it would wait for itself");
    }
  }
}

}  // namespace

Visit LockTable::visit(LocalLock& local, const Call& call) {
  const bool brief = call.brief(member_.platform.now());
  if (!member_.job_locks.empty()) refuse_wait_for_own_job(member_, local.index, call.deadline);
  if (!local.gate.try_enter() && (brief || !queue_at(local.gate, member_, call))) {
    member_.require_alive();
    return {.contended = true};
  }
  Passage passage(local.gate, member_.platform);
  member_.require_alive();
  const Visit visit = member_.or_end([&] { return local.lock->visit(call); },
                                     {Errc::timeout, Errc::corrupt, Errc::exhausted});
  if (visit.grant) passage.stay();
  return visit;
}

std::optional<Hold> LockTable::acquire(LocalLock& local, Time deadline) {
  const std::optional<Grant> grant = visit(local, {.deadline = deadline}).grant;
  return grant ? std::optional(Hold(local, *grant)) : std::nullopt;
}

std::vector<DomainIndex> LockTable::handed_to_the_dead() {
  std::vector<DomainIndex> domains;
  const std::lock_guard lock(mutex_);
  for (const auto& [index, local] : locks_) {
    if (local.lock->handed_to_the_dead()) domains.push_back(index);
  }
  return domains;
}

// A release cannot stop halfway, so it starts only once the memory has answered a read.
bool LockTable::try_release(const Owed& owed, Time deadline) {
  const auto& [local, outcome] = owed;
  const DomainIndex index = local->index;
  const Result<> answered = attempt([&] {
    const ScopedDeadline bounded(member_.fabric, deadline);
    read_line(member_.fabric, member_.layout.domain(index).record());
  });
  if (answered.is(Errc::timeout)) {
    const std::lock_guard lock(mutex_);
    owed_.push_back(owed);
    return false;
  }
  const ScopedDeadline bounded(member_.fabric, member_.platform.now() + patience::kRelease);
  Hold(*local, outcome).release(outcome);
  return true;
}

void LockTable::release_owed() {
  std::unique_lock lock(mutex_);
  const std::vector<Owed> all = std::exchange(owed_, {});
  lock.unlock();
  for (const Owed& owed : all) try_release(owed, member_.platform.now());
}

bool LockTable::owes_releases() {
  const std::lock_guard lock(mutex_);
  return !owed_.empty();
}

void LockTable::shut() {
  member_.over = true;
  std::vector<Gate*> gates;
  std::unique_lock lock(mutex_);
  gates.reserve(locks_.size());
  for (auto& [index, local] : locks_) gates.push_back(&local.gate);
  lock.unlock();
  for (Gate* gate : gates) gate->shut(member_.platform);
}

}  // namespace fablock::detail
