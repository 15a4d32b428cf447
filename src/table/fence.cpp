#include "table/fence.hpp"

#include <algorithm>

#include "table/guard_call.hpp"
#include "table/unheard.hpp"

namespace fablock::detail {
namespace {

constexpr const char* kOptOut =
    "work that does not rely on that lock can use independent() on its column, or an independent Table";

constexpr const char* kStillUnlocking = "a guard that the change is bound to is still being unlocked";

constexpr std::uint32_t kManyChanges = 64;

struct Scopes {
  std::shared_ptr<const EarlierGuardsScope::Link> innermost;
  std::uint32_t changes = 0;
};

auto& innermost_scope(Platform& platform) { return platform.locals().get<Scopes>().innermost; }

// A call with no deadline waits for a server that is silent to it too. It does not wait for a table that
// alone is cut off, since it would keep its lock from others meanwhile.
bool still_has_access(LifeGuards& life, const Member& caller, DomainIndex held) {
  const Result<bool> answer = attempt([&] { return life.has_access(held); });
  if (!answer.is(Errc::unavailable) || caller.fabric.deadline() < kFarOff) return answer.value();
  ask_for_access(caller, held);
  return life.has_access(held);
}

void add_open(ProcessGuards& process, std::vector<EarlierGuards::Open>& open) {
  for (std::shared_ptr<LifeGuards>& life : process.lives_with_guards()) {
    // In this order, so that a guard which is lost meanwhile is either not seen, or seen with its mark.
    const GuardNumber mark = life->next_number();
    if (life->any_open()) open.push_back({std::move(life), mark});
  }
}

EarlierGuards open_beside(const Peer& peer) {
  EarlierGuards guards;
  if (peer.process_guards()->any_open() && !peer.forked()) add_open(*peer.process_guards(), guards.open);
  return guards;
}

}  // namespace

std::vector<EarlierGuards::Open> EarlierGuards::open_now(const Platform& platform) {
  std::vector<Open> open;
  for (const std::shared_ptr<ProcessGuards>& region : ProcessGuards::with_any_open(platform))
    add_open(*region, open);
  return open;
}

// An empty scope stays out of the chain, so that it costs the changes inside it nothing.
EarlierGuardsScope::EarlierGuardsScope(Platform& platform, EarlierGuards guards)
    : innermost_(innermost_scope(platform)), outer_(innermost_) {
  if (guards.open.empty() && guards.lost.empty() && !guards.worker) return;
  innermost_ = std::make_shared<const Link>(Link{std::move(guards), outer_});
}

EarlierGuardsScope::EarlierGuardsScope(const Domain& any_of_the_region)
    : EarlierGuardsScope(Access::open(any_of_the_region)->peer().platform(),
                         open_beside(Access::open(any_of_the_region)->peer())) {}

EarlierGuardsScope::~EarlierGuardsScope() { innermost_ = std::move(outer_); }

bool EarlierGuardsScope::any(Platform& platform) { return innermost_scope(platform) != nullptr; }

void note_work_with_no_guard(const Peer& peer) {
  Worker& worker = *Caller::current(peer.platform())->worker;
  if (!worker.has_own_work() && ProcessGuards::with_any_open(peer.platform()).empty())
    peer.process_guards()->strays.note_own_work(worker);
}

Fence Fence::of_process(const Peer& peer) {
  ProcessGuards& process = *peer.process_guards();
  Scopes& scopes = peer.platform().locals().get<Scopes>();
  const EarlierGuardsScope::Link* scope = scopes.innermost.get();
  const bool is_one_of_many = ++scopes.changes % kManyChanges == 0;
  if ((is_one_of_many || process.any_open()) && peer.layout().geometry().stripes > 1)
    process.expect_bound_changes(peer.platform().now());
  if (!process.any_open()) {
    note_work_with_no_guard(peer);
    if (scope == nullptr && !process.strays.any()) return {};
  }

  std::vector<EarlierGuards::Open> open;
  add_open(process, open);
  Bonds bonds;
  const auto bind = [&](Bond bond) {
    bond.own = bond.life->peer == peer.serial;
    if (!bond.own && (peer.is_independent() || bond.life->process.get() != &process)) return;
    bond.same_memory = bond.own || bond.life->shares_memory_with(peer);
    bonds.all.push_back(std::move(bond));
  };
  for (const auto& [life, mark] : open) bind({.life = life, .mark = mark});
  const std::size_t open_lives = bonds.all.size();
  const auto any_present = [&](const auto& wanted) {
    return std::ranges::any_of(std::span(bonds.all).first(open_lives), wanted);
  };
  const Worker* worker = Caller::current(peer.platform())->worker.get();
  for (; scope != nullptr; scope = scope->outer.get()) {
    if (scope->guards.worker) worker = scope->guards.worker.get();
    for (const EarlierGuards::Open& earlier : scope->guards.open) {
      const auto is_same = [&](const Bond& bond) {
        return bond.life == earlier.life && bond.mark == earlier.mark;
      };
      if (!any_present(is_same) && earlier.life->not_unlocked(earlier.mark))
        bind({.life = earlier.life, .mark = earlier.mark});
    }
    for (const GuardId& guard : scope->guards.lost) {
      if (!any_present([&](const Bond& bond) { return bond.life->holds(guard.index, guard.domain); }))
        bind({.life = guard.life, .kind = Kind::lost_guard, .domain = guard.domain});
    }
  }
  bonds.other_tables = !std::ranges::all_of(bonds.all, &Bond::own);
  bonds.strayed_from =
      process.strays.lost_domain(*worker, peer.is_independent() ? std::optional(peer.serial) : std::nullopt);
  bonds.platform = &peer.platform();
  Fence fence;
  if (!bonds.all.empty() || bonds.strayed_from)
    fence.bonds_ = std::make_shared<const Bonds>(std::move(bonds));
  return fence;
}

Fence Fence::of_guard(const GuardId& guard, std::stop_token unlocking) {
  Fence fence;
  fence.bonds_ = std::make_shared<const Bonds>(
      Bonds{.all = {{.life = guard.life, .kind = Kind::tie, .domain = guard.domain, .index = guard.index}},
            .unlocking = std::move(unlocking)});
  return fence;
}

std::optional<std::string> Fence::Bond::binding_domain() const {
  return kind == Kind::open_guards ? life->not_unlocked(mark) : domain;
}

std::optional<std::string> Fence::Bond::lost_domain() const {
  if (kind == Kind::lost_guard) return domain;
  return kind == Kind::open_guards ? life->lost_since(mark) : std::nullopt;
}

// A tied change may outlast its guard, and the hold then waits for it.
Stripes Fence::Bond::narrow_stripes() const {
  if (kind == Kind::tie) return life->narrow_stripes() & only_stripe(life->stripe_of(index));  // [narrow-tie]
  return kind == Kind::open_guards ? life->stripes_of_narrow_guards() : 0;
}

Error Fence::Bond::refusal(const std::string& name, const char* fate) const {
  const std::string message =
      kind == Kind::tie
          ? text("the column is tied to the guard of domain '", name, "', whose peer has been revoked since")
      : kind == Kind::lost_guard
          ? text("this task was started under the guard of domain '", name, "', which was ", fate,
                 ": end the task, or lock that domain again; ", kOptOut)
          : text("this process had the guard of domain '", name,
                 "' open when the change began, and that guard was ", fate, ": unlock or drop it first; ",
                 kOptOut);
  return {Errc::revoked, message, false};
}

bool Fence::own_bond_besides(LifeId life) const {
  return std::ranges::any_of(bonds_->all, [&](const Bond& bond) {
    return bond.own && bond.life->id != life && bond.binding_domain();
  });
}

bool Fence::has_lost_guard() const {
  return bonds_->strayed_from ||
         std::ranges::any_of(bonds_->all, [](const Bond& bond) { return bond.lost_domain().has_value(); });
}

bool Fence::is_lent_only_by(const LifeGuards* life) const {
  return !concerns_other_tables() || std::ranges::all_of(bonds_->all, [&](const Bond& bond) {
    return bond.own || bond.life.get() == life || !bond.binding_domain();
  });
}

// On memory a lock is cheap.
bool Fence::has_one_lender() const {
  return bonds_->all.front().life->over_network && is_lent_only_by(find_lender());
}

// The life's narrow guards may all be later ones, which confirm() leaves as they are.
bool Fence::has_narrow_guard() const {
  return std::ranges::any_of(bonds_->all, [](const Bond& bond) {
    return bond.narrow_stripes() != 0 && bond.binding_domain();  // [still-binds]
  });
}

GuardNumber Fence::mark() const {
  return bonds_ && !bonds_->all.empty() ? std::ranges::max_element(bonds_->all, {}, &Bond::mark)->mark : 0;
}

bool Fence::any_unlocking() const {
  return std::ranges::any_of(bonds_->all, [](const Bond& bond) {
    return bond.kind == Kind::open_guards && bond.life->is_unlocking(bond.mark);
  });
}

LifeGuards* Fence::find_lender() const {
  if (is_bound_to_own_guard()) return nullptr;
  const auto found = std::ranges::find_if(bonds_->all, [](const Bond& bond) {
    return !bond.own && bond.same_memory && !bond.life->has_ended() && bond.binding_domain();
  });
  return found != bonds_->all.end() ? found->life.get() : nullptr;
}

Result<std::vector<Guard>> Fence::lock_all(std::span<const Domain> domains, Time deadline, std::size_t* taken,
                                           Purpose purpose) const {
  while (const std::shared_ptr<Tenure> borrowed = borrow_life()) {
    std::vector<Domain> handles;
    for (const Domain& domain : domains) handles.push_back(in_life(domain, borrowed));
    Result<std::vector<Guard>> guards = Access::lock_all_for_call(handles, deadline, taken, purpose);
    if (!guards.is(Errc::revoked)) return guards;
    // The guard may have been unlocked before that life ended.
    for (const Bond& bond : bonds_->all) {
      const std::optional<std::string> domain =
          bond.life == borrowed->guards ? bond.binding_domain() : std::nullopt;
      if (domain) return bond.refusal(*domain);
    }
    if (taken != nullptr) *taken = 0;
  }
  return Access::lock_all_for_call(domains, deadline, taken, purpose);
}

void Fence::leave_unattended() {
  if (!bonds_ || !bonds_->strayed_from) return;
  Bonds bonds = *bonds_;
  bonds.platform = nullptr;
  bonds_ = std::make_shared<const Bonds>(std::move(bonds));
}

void Fence::require_life(LifeId life) const {
  if (!bonds_) return;
  if (const std::optional<std::string>& domain = bonds_->strayed_from) {
    if (bonds_->platform != nullptr) note_heard(*bonds_->platform);
    throw Error(
        Errc::revoked,
        text("this thread may be working for the guard of domain '", *domain,
             "', which was lost: end the thread, or let the one that had the guard take its next lock; ",
             kOptOut),
        false);
  }
  for (const Bond& bond : bonds_->all) {
    if (bond.own ? bond.life->id == life : !bond.life->has_ended()) continue;
    if (const std::optional<std::string> domain = bond.binding_domain()) throw bond.refusal(*domain);
  }
}

void Fence::confirm(const Member& member, DomainIndex held, Answers& answers) const {
  require_life(life_id(member));
  if (!needs_confirming()) return;
  for (const Bond& bond : bonds_->all) {
    const Stripes narrow = bond.narrow_stripes();
    if (const std::optional<std::string> lost = bond.lost_domain()) throw bond.refusal(*lost, "lost");
    if (narrow != 0 && bond.binding_domain()) {
      bond.life->process->expect_bound_changes(member.platform.now());
      const bool is_wide = bond.life->widen(narrow);  // [widen]
      if (const auto domain = is_wide ? std::nullopt : bond.binding_domain()) throw bond.refusal(*domain);
    }
    if (bond.own) continue;
    auto answer = std::ranges::find(answers, bond.life.get(), &Answers::value_type::first);
    if (answer != answers.end() && answer->second) continue;
    if (!bond.binding_domain()) continue;
    if (answer == answers.end())
      answer = answers.emplace(answer, bond.life.get(), still_has_access(*bond.life, member, held));
    if (answer->second) continue;
    // The guard may have been unlocked meanwhile, before its life ended.
    if (const std::optional<std::string> domain = bond.binding_domain()) throw bond.refusal(*domain);
  }
}

void Fence::confirm(const Member& member, DomainIndex held) const {
  Answers answers;
  confirm(member, held, answers);
}

Leftovers::Sending Fence::begin_commit(const Tenure& tenure, DomainIndex held) const {
  const Member& member = *tenure.member;
  for (;;) {
    if (Leftovers::Sending sending = bonds_ ? tenure.guards->begin_commit() : nullptr; !awaits_unlock()) {
      if (sending) *sending = mark();
      confirm(member, held);
      return sending;
    }
    if (member.platform.expired(member.fabric.deadline())) fail(Errc::timeout, kStillUnlocking);
    member.platform.sleep_until(member.platform.now() + kBetweenLooksAtAnUnlock);
  }
}

Leftovers::Sending Fence::begin_long_change(const Member& member, DomainIndex held) const {
  // Only an unlock that waits for this very thread, as for a callback of on_loss(), takes longer.
  constexpr auto kLongestUnlock = 5 * kLongestSilence;
  Platform& platform = member.platform;
  for (const Time began = platform.now(); bonds_;) {
    auto sending = std::make_shared<Leftovers::Sending::element_type>(mark());
    for (const Bond& bond : bonds_->all) {
      if (bond.same_memory && bond.kind == Kind::open_guards && bond.life->over_network)
        bond.life->leftovers.note_long_change(sending);
    }
    if (!awaits_unlock()) {
      confirm(member, held);
      return sending;
    }
    sending.reset();
    if (platform.now() - began > kLongestUnlock) fail(Errc::unavailable, kStillUnlocking);
    platform.sleep_until(platform.now() + kBetweenLooksAtAnUnlock);
  }
  return nullptr;
}

// The bonds are in order of age, and a life that is known to have ended is the likelier cause.
Error Fence::refusal() const {
  for (const bool ended_only : {true, false}) {
    for (const Bond& bond : bonds_ ? std::span(bonds_->all) : std::span<const Bond>()) {
      if (ended_only ? !bond.life->has_ended() : !bond.own) continue;
      if (const std::optional<std::string> domain = bond.binding_domain()) return bond.refusal(*domain);
    }
  }
  return {Errc::revoked, "this peer was revoked and has lost its locks"};
}

void Fence::note_in_doubt(DomainIndex column, Epoch epoch, Grantee grantee) const {
  if (!bonds_) return;
  for (const Bond& bond : bonds_->all) {
    if (bond.same_memory && bond.kind == Kind::open_guards)
      bond.life->leftovers.note_commit(column, epoch, grantee);
  }
}

void Fence::note_sent_in_doubt() const {
  if (!bonds_) return;
  for (const Bond& bond : bonds_->all) {
    if (bond.same_memory && bond.kind == Kind::open_guards) bond.life->leftovers.note_sent_rows();
  }
}

}  // namespace fablock::detail
