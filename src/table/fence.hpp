// What binds a change to guards. The process is the owner: nothing says which of its threads work for which
// guard, so a change is bound to every guard that the process has open on the region when the change starts.
//
// F1  A change that is bound to a guard of its own peer is written only in that guard's life, and is never
//     offered. So a revocation fences it before the guard's domain is reclaimed.
// F2  For a guard of another Table, that life is asked while the change's own domain is held. If it still has
//     access, no successor has begun, and whatever a successor does to that domain comes after the change.
// F3  A change is free of a life once every guard of it that was open at the start has been unlocked. A lost
//     guard binds it for good.
//
// journal/fences.md has the argument.
#pragma once

#include <stop_token>

#include "table/open_guards.hpp"

namespace fablock::detail {

// A value, which is cheap to copy. The default one binds nothing.
class Fence {
 public:
  // The lives that have been asked under the present lock, and whether they had access.
  using Answers = std::vector<std::pair<const LifeGuards*, bool>>;

  Fence() = default;
  // For a change that starts now, through that peer. With no guard open it costs one load.
  static Fence of_process(const Peer& peer);
  // For a change that answers to one guard of its own peer alone, whose unlock requests that stop.
  static Fence of_guard(const GuardId& guard, std::stop_token unlocking);

  // From now on it lands in that life of its own peer or never, as a blocking call's change does.
  void keep_to(LifeId life) { only_in_ = life; }

  bool has_guards() const { return bonds_ != nullptr; }
  // Whether it needs confirm(), for a guard of another Table.
  bool has_other_tables() const { return bonds_ && bonds_->other_tables; }
  bool is_cancelled() const { return bonds_ && bonds_->unlocking.stop_requested(); }
  std::stop_token unlocking() const { return bonds_ ? bonds_->unlocking : std::stop_token(); }

  // These four are about the lives of the change's own peer (F1), and make no access.
  bool may_land_in(LifeId life) const {
    return (only_in_ == 0 || only_in_ == life) && (!bonds_ || !own_bond_besides(life));
  }
  // Whether it must end with its peer's present life.
  bool is_tied() const { return !may_land_in(kNoLife); }
  bool is_bound_to_own_guard() const { return bonds_ && own_bond_besides(kNoLife); }
  // Whether it can land in no later life than that one.
  bool ends_with(LifeId life) const { return is_tied() && may_land_in(life); }

  // Fails with refusal() if this process knows that the change cannot land in that life.
  void require_life(LifeId life) const;
  // The same, but it asks the other tables' lives (F2), for which that domain must be held. It fails with
  // Errc::unavailable if one cannot be asked. Its Errc::revoked is no news of the member's own life, so keep
  // it from Peer::report().
  void confirm(const Member& member, DomainIndex held, Answers& answers) const;
  void confirm(const Member& member, DomainIndex held) const;
  // For a change that has outlived a life. It names the guard's domain, and the way out.
  Error refusal() const;
  // That in place of a revocation of its own peer, and any other error as it is.
  Error explain(const Error& error) const {
    return error.code() == Errc::revoked && is_bound_to_own_guard() ? refusal() : error;
  }

  // Keeps the guards of its own peer until a commit that is in doubt has been decided.
  void note_in_doubt(DomainIndex column, Epoch epoch) const;

 private:
  static constexpr LifeId kNoLife = ~LifeId{0};

  enum class Kind : std::uint8_t {
    open_guards,  // Those that were open at `mark`.
    tie,
    lost_guard,  // See LostGuardScope.
  };
  struct Bond {
    // Of a guard that still binds the change, if any does.
    std::optional<std::string> binding_domain() const;
    Error refusal(const std::string& name) const;

    std::shared_ptr<LifeGuards> life;
    bool own = true;
    Kind kind = Kind::open_guards;
    GuardNumber mark = 0;
    std::string domain{};
  };
  struct Bonds {
    std::vector<Bond> all;
    bool other_tables = false;
    std::stop_token unlocking{};
  };

  bool own_bond_besides(LifeId life) const;

  LifeId only_in_ = 0;
  std::shared_ptr<const Bonds> bonds_;
};

// Comes before a change through a guard that a public lock call gave, and outside Holding::call(). It is
// Fence::of_process() and confirm(), at no cost if the guard's life is the only one.
void confirm_process_fence(const Guard& guard);

// For a binding whose tasks can outlive the guards that they were started under. While it lives, the calling
// thread's changes stay bound to these lost guards, unless the process holds their domains again.
class LostGuardScope {
 public:
  using Guards = std::shared_ptr<const std::vector<GuardId>>;

  LostGuardScope(Platform& platform, Guards lost);
  LostGuardScope(const LostGuardScope&) = delete;
  ~LostGuardScope();

 private:
  Guards& current_;
  Guards before_;
};

}  // namespace fablock::detail
