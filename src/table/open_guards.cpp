#include "table/open_guards.hpp"

#include <algorithm>

#include "fabric/locate.hpp"
#include "fabric/silence_limit.hpp"
#include "platform/caller.hpp"
#include "platform/per_process.hpp"
#include "table/open_domain.hpp"
#include "table/unheard.hpp"

namespace fablock::detail {
namespace {

struct Regions {
  std::mutex mutex;
  // Each simulated process has a platform of its own.
  std::map<std::pair<const Platform*, std::uint64_t>, std::weak_ptr<ProcessGuards>> known;
};

// The lives whose end a caller has been told of.
struct Told {
  std::mutex mutex;
  std::set<std::uint64_t> lives;
};

}  // namespace

void CloseGuard::operator()(OpenGuard* guard) const {
  const std::shared_ptr<LifeGuards> life = guard->id.life;
  life->close(*guard);
}

LifeGuards::LifeGuards(const Peer& owner, const std::shared_ptr<Tenure>& tenure)
    : process(owner.process_guards()),
      peer(owner.serial),
      serial(tenure->serial),
      id(life_id(*tenure->member)),
      over_network(owner.pool().costs().network),
      platform_(owner.platform()),
      maker_(owner.platform()),
      tenure_(tenure),
      narrow_(tenure->locks.reach().narrow),
      open_on_(owner.layout().geometry().stripes) {}

std::shared_ptr<LifeGuards> LifeGuards::make(const Peer& peer, const std::shared_ptr<Tenure>& tenure) {
  std::shared_ptr<LifeGuards> made = Maker(peer.platform()).own(new LifeGuards(peer, tenure));
  ProcessGuards& process = *made->process;
  const std::lock_guard lock(process.mutex_);
  process.lives_.push_back(made.get());
  process.life_count_ = process.lives_.size();
  return made;
}

LifeGuards::~LifeGuards() {
  const std::lock_guard lock(process->mutex_);
  std::erase(process->lives_, this);
  process->life_count_ = process->lives_.size();
}

OpenGuardPointer LifeGuards::open(const DomainEntry& entry, const Caller::Pointer& caller) {
  process->strays.note_grant(*caller->worker, entry.name);
  Shard& shard = shard_of(entry.index);
  const std::lock_guard lock(shard.mutex);
  if (shard.spare.empty()) shard.spare.emplace_back();
  OpenGuard& guard = shard.spare.front();
  guard.id.domain = entry.name;
  guard.id.life = shared_from_this();
  guard.id.number = next_number_++;
  guard.id.index = entry.index;
  guard.leftovers_at_lock = Leftovers::noted;
  guard.locker = caller->serial;
  guard.caller = caller;
  guard.worker = caller->worker;
  guard.watched = false;
  guard.unlocked = false;
  guard.place = shard.spare.begin();
  shard.open.splice(shard.open.end(), shard.spare, guard.place);
  if (over_network) ++open_on_[stripe_of(entry.index)];
  ++open_;
  ++held_;
  ++process->open_;
  return OpenGuardPointer(&guard);
}

OpenGuardPointer LifeGuards::make_stub(GuardNumber number) noexcept {
  OpenGuardPointer made(new (std::nothrow) OpenGuard);
  if (made) {
    made->id.life = shared_from_this();
    made->id.number = number;
    made->stub = true;
  }
  return made;
}

void LifeGuards::close(OpenGuard& guard) {
  if (maker_.forked()) return;
  if (guard.stub) {
    note_heard(platform_, &guard.id);
    delete &guard;
    return;
  }
  if (guard.unlocked) return unlist(guard);
  if (guard.notice) std::exchange(guard.notice, nullptr)->withdraw();
  note_unheard(guard);
  const std::lock_guard one_at_a_time(process->dropping_);
  process->strays.note_drop(platform_, guard, /*more_follow=*/ended_ && open_ > 1);
  unlist(guard);
}

// A lost guard is listed before it leaves its shard, and not_unlocked() looks in the same order. It stops
// counting as open before its mark is taken, so no row that saw it open has a later one, and that number is
// then skipped, so that no later row has the same.
void LifeGuards::unlist(OpenGuard& guard) {
  Shard& shard = shard_of(guard.id.index);
  const std::lock_guard lock(shard.mutex);
  --process->open_;
  --open_;
  // Left in its shard, one that cannot be listed never counts as unlocked.
  const bool stays = !guard.unlocked && !list_as_lost(guard, next_number_++);
  // Only now, so that a change which looks for narrow guards and then for lost ones finds it as one of the
  // two.
  if (over_network && !stays) --open_on_[stripe_of(guard.id.index)];
  if (std::exchange(guard.unlocking, false)) --unlocking_;
  guard.id.life.reset();
  if (!stays) shard.spare.splice(shard.spare.begin(), shard.open, guard.place);
}

void LifeGuards::lose(const OpenGuard& guard) {
  if (maker_.forked() || list_as_lost(guard, ~GuardNumber{0})) return;
  if (const std::shared_ptr<Tenure> tenure = tenure_.lock()) end_life(*tenure->member);
}

void LifeGuards::begin_unlock(OpenGuard& guard) {
  const std::lock_guard lock(shard_of(guard.id.index).mutex);
  guard.unlocking = true;
  ++unlocking_;
}

bool LifeGuards::is_unlocking(GuardNumber mark) {
  if (unlocking_ == 0) return false;
  return std::ranges::any_of(shards_, [&](Shard& shard) {
    const std::lock_guard lock(shard.mutex);
    const auto first = std::ranges::find_if(shard.open, &OpenGuard::unlocking);
    return first != shard.open.end() && first->id.number < mark;
  });
}

bool LifeGuards::list_as_lost(const OpenGuard& guard, GuardNumber last_mark) noexcept try {
  const std::lock_guard lock(lost_mutex_);
  lost_.insert_or_assign(guard.id.number, Lost{last_mark, guard.id.domain});
  any_lost_ = true;
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

bool LifeGuards::holds(DomainIndex index, const std::string& domain) {
  Shard& shard = shard_of(index);
  const std::lock_guard lock(shard.mutex);
  return std::ranges::any_of(shard.open, [&](const OpenGuard& guard) { return guard.id.domain == domain; });
}

std::optional<std::string> LifeGuards::locked_by(std::uint64_t caller) {
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    const auto found = std::ranges::find(shard.open, caller, &OpenGuard::locker);
    if (found != shard.open.end()) return found->id.domain;
  }
  return std::nullopt;
}

bool LifeGuards::is_open(const GuardId& guard) {
  if (maker_.forked()) return false;
  Shard& shard = shard_of(guard.index);
  const std::lock_guard lock(shard.mutex);
  return std::ranges::any_of(shard.open,
                             [&](const OpenGuard& open) { return open.id.number == guard.number; });
}

bool LifeGuards::has_lost(GuardNumber number) {
  if (!any_lost_ || maker_.forked()) return false;
  const std::lock_guard lock(lost_mutex_);
  return lost_.contains(number);
}

std::optional<std::string> LifeGuards::not_unlocked(GuardNumber mark) {
  std::optional<std::string> oldest;
  GuardNumber before = mark;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    if (shard.open.empty() || shard.open.front().id.number >= before) continue;
    before = shard.open.front().id.number;
    oldest = shard.open.front().id.domain;
  }
  std::optional<std::string> lost = lost_since(mark);
  return lost ? lost : oldest;
}

std::optional<std::string> LifeGuards::lost_since(GuardNumber mark) {
  if (!any_lost_) return std::nullopt;
  const std::lock_guard lock(lost_mutex_);
  for (const auto& [number, lost] : lost_) {
    if (number >= mark) break;
    if (lost.last_mark >= mark) return lost.domain;
  }
  return std::nullopt;
}

// A revocation is complete on every stripe before any domain is reclaimed, so one stripe's word is enough.
bool LifeGuards::has_access(DomainIndex domain) {
  return ask([domain](Tenure& tenure) { ask_for_access(*tenure.member, domain); });
}

Stripes LifeGuards::stripes_of_guards() const {
  Stripes stripes = 0;
  for (std::uint32_t stripe = 0; stripe < open_on_.size(); ++stripe) {
    if (open_on_[stripe] != 0) stripes |= only_stripe(stripe);
  }
  return stripes;
}

bool LifeGuards::widen(Stripes stripes) {
  return ask([stripes](Tenure& tenure) { tenure.locks.reach().widen(stripes); });
}

bool LifeGuards::ask(const std::function<void(Tenure&)>& question) {
  const std::shared_ptr<Tenure> tenure = tenure_.lock();
  if (!tenure || ended_) return false;
  Member& member = *tenure->member;
  const Time give_up = member.platform.now() + kLongestSilence;
  const Result<> asked = attempt([&] {
    const SilenceLimit bounded(member.platform, member.fabric, give_up);
    question(*tenure);
  });
  if (asked.is(Errc::revoked)) return note_end(), false;
  // An earlier timeout is that of the call's own deadline.
  if (asked.is(Errc::timeout) && member.platform.now() >= give_up)
    fail(Errc::unavailable, asked.error().what());
  asked.value();
  return true;
}

bool LifeGuards::shares_memory_with(const Peer& other) {
  if (sharer_ == other.serial) return true;
  const std::shared_ptr<Tenure> tenure = tenure_.lock();
  if (!tenure || !is_same_memory(*tenure->pool, other.pool())) return false;
  sharer_ = other.serial;
  return true;
}

std::shared_ptr<Tenure> LifeGuards::lend() {
  std::shared_ptr<Tenure> tenure = tenure_.lock();
  if (!tenure) return nullptr;
  ++loans_;
  const std::shared_ptr<Tenure> loan(tenure.get(), [tenure](Tenure* lent) { --lent->guards->loans_; });
  return ended_ ? nullptr : loan;
}

std::shared_ptr<ProcessGuards> ProcessGuards::of(Platform& platform, std::uint64_t table_id) {
  auto& [mutex, known] = per_process<Regions>();
  const std::lock_guard lock(mutex);
  std::erase_if(known, [](const auto& region) { return region.second.expired(); });
  std::weak_ptr<ProcessGuards>& place = known[{&platform, table_id}];
  std::shared_ptr<ProcessGuards> guards = place.lock();
  if (!guards) place = guards = std::make_shared<ProcessGuards>();
  return guards;
}

std::vector<std::shared_ptr<ProcessGuards>> ProcessGuards::with_any_open(const Platform& platform) {
  auto& [mutex, known] = per_process<Regions>();
  std::vector<std::shared_ptr<ProcessGuards>> found;
  const std::lock_guard lock(mutex);
  for (const auto& [key, region] : known) {
    std::shared_ptr<ProcessGuards> guards = key.first == &platform ? region.lock() : nullptr;
    if (guards && guards->any_open()) found.push_back(std::move(guards));
  }
  return found;
}

std::vector<std::shared_ptr<LifeGuards>> ProcessGuards::lives_with_guards() {
  std::vector<std::shared_ptr<LifeGuards>> found;
  if (!any_open()) return found;
  const std::lock_guard lock(mutex_);
  found.reserve(lives_.size());  // None may be destroyed under the mutex.
  for (LifeGuards* life : lives_) {
    if (!life->any_open()) continue;
    if (std::shared_ptr<LifeGuards> kept = life->weak_from_this().lock()) found.push_back(std::move(kept));
  }
  return found;
}

bool tell_caller(Platform& platform, const LifeGuards& ended) {
  auto& [mutex, lives] = Caller::current(platform)->get<Told>();
  const std::lock_guard lock(mutex);
  return lives.insert(ended.serial).second;
}

bool was_told(Platform& platform, std::uint64_t life) {
  auto& [mutex, lives] = Caller::current(platform)->get<Told>();
  const std::lock_guard lock(mutex);
  return lives.contains(life);
}

}  // namespace fablock::detail
