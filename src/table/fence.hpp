// What binds a change to guards. The process is the owner: nothing says which of its threads work for which
// guard, so a change is bound to every guard that the process has open on the region when the change starts.
//
// F1  A change that is bound to a guard of its own peer is written, or sent to a steward, only in that
// guard's
//     life. After a revocation the guard's domain is reclaimed only once it has landed or never can: see
//     lock/office/drain.hpp.
//     So is a row that a steward commits for another Table of the process: its run names that life.
// F2  A change that takes its own locks, and is bound to no guard of its own peer, takes them in the life of
//     the other Table's guard. Every other Table's life is also asked while the change's domain is held. If
//     it still has access, no successor has begun, and whatever one does to that domain comes after the
//     change.
// F3  A change is free of a life once every guard of it that was open at the start has been unlocked. A lost
//     guard binds it for good.
// F4  A guard can be lost in a life that goes on, as when a commit or an unlock meets a silent server.
//     That is noted before its release, and looked for while the change's own domain is held, as in F2.
//     A row that is with a steward already is decided before the release.
// F5  Over a network an unlock can fail though its release lands. So it first waits for the bound changes
//     that are on their way, and no other sets out until the unlock has its outcome.
// F6  A lost guard that has been dropped still refuses the threads that may work for it: see strays.hpp.
// F7  A change that is bound to a narrow hold is confirmed, which first makes that hold wide: see
// lock/reach.hpp.
//
// journal/fences.md has the argument.
#pragma once

#include <ranges>
#include <stop_token>

#include "table/open_guards.hpp"

namespace fablock::detail {

inline constexpr std::chrono::microseconds kBetweenLooksAtAnUnlock{200};

// A value, which is cheap to copy. The default one binds nothing.
class Fence {
 public:
  // The lives that have been asked under the present lock, and whether they had access.
  using Answers = std::vector<std::pair<const LifeGuards*, bool>>;

  Fence() = default;
  // For a change that starts now, through that peer. With no guard open it costs a few loads.
  static Fence of_process(const Peer& peer);
  // For a change that answers to one guard of its own peer alone, whose unlock requests that stop.
  static Fence of_guard(const GuardId& guard, std::stop_token unlocking);

  // From now on it lands in that life of its own peer or never, as a blocking call's change does.
  void keep_to(LifeId life) { only_in_ = life; }

  bool has_guards() const { return bonds_ != nullptr; }
  // Whether it needs confirm(), for a guard of another Table or a lost one, which stays so, or for a narrow
  // one.
  bool needs_confirming() const {
    return bonds_ && (bonds_->other_tables || has_narrow_guard() || has_lost_guard());
  }
  bool is_cancelled() const { return bonds_ && bonds_->unlocking.stop_requested(); }
  // Whether a steward may commit it, once it no longer awaits the widening that confirm() makes.
  bool may_be_sent() const {
    return !(bonds_ && ((bonds_->other_tables && !has_one_lender()) || has_lost_guard())) && !is_cancelled();
  }
  bool concerns_other_tables() const { return bonds_ && bonds_->other_tables; }
  // Whether no guard of another table binds it any more, but those of that life, which may be null.
  bool is_lent_only_by(const LifeGuards* life) const;
  bool awaits_widening() const { return bonds_ && has_narrow_guard(); }
  std::stop_token unlocking() const { return bonds_ ? bonds_->unlocking : std::stop_token(); }

  // If so, it must not set out yet (F5). Ask after Leftovers::begin_sending(), and before the questions
  // above.
  bool awaits_unlock() const { return bonds_ && any_unlocking(); }
  // The open guards that bind it have lower numbers than this.
  GuardNumber mark() const;
  // The life of another peer in which it must take its locks (F2), or null.
  LifeGuards* lender() const { return bonds_ && bonds_->other_tables ? find_lender() : nullptr; }
  std::shared_ptr<Tenure> borrow_life() const {
    LifeGuards* const life = lender();
    return life != nullptr ? life->lend() : nullptr;
  }
  // Access::lock_all_for_call(), in the right life.
  Result<std::vector<Guard>> lock_all(std::span<const Domain> domains, Time deadline,
                                      std::size_t* taken = nullptr, Purpose purpose = Purpose::write) const;

  // These four are about the lives of the change's own peer (F1), and make no access.
  bool may_land_in(LifeId life) const {
    return (only_in_ == 0 || only_in_ == life) && (!bonds_ || !own_bond_besides(life));
  }
  // Whether it must end with its peer's present life.
  bool is_tied() const { return !may_land_in(kNoLife); }
  bool is_bound_to_own_guard() const { return bonds_ && own_bond_besides(kNoLife); }
  // Whether it can land in no later life than that one.
  bool ends_with(LifeId life) const { return is_tied() && may_land_in(life); }

  // For a change whose caller does not wait for it, and so learns nothing from its refusal (unheard.hpp).
  void leave_unattended();
  // Fails with refusal() if this process knows that the change cannot land in that life.
  void require_life(LifeId life) const;
  // The same, but for F2, F4 and F7 too, for which that domain must be held. It fails with Errc::unavailable
  // if another table's life cannot be asked. Its Errc::revoked is no news of the member's own life, so keep
  // it from Peer::report().
  void confirm(const Member& member, DomainIndex held, Answers& answers) const;
  void confirm(const Member& member, DomainIndex held) const;
  // confirm() for a change that may wait there for an unlock. Keep the result until the change is decided.
  Leftovers::Sending begin_commit(const Tenure& tenure, DomainIndex held) const;
  // The same for one that cannot withdraw, and may take long. Unlocks end by themselves, so it heeds no stop.
  Leftovers::Sending begin_long_change(const Member& member, DomainIndex held) const;
  // For a change that has outlived a life. It names the guard's domain, and the way out.
  Error refusal() const;
  // That in place of a revocation of its own peer, and any other error as it is.
  Error explain(const Error& error) const {
    return error.code() == Errc::revoked && is_bound_to_own_guard() ? refusal() : error;
  }

  // Keeps the guards until a commit that is in doubt has been decided.
  void note_in_doubt(DomainIndex column, Epoch epoch, Grantee grantee = Grantee::call) const;
  // The same for rows that are with a steward.
  void note_sent_in_doubt() const;

 private:
  static constexpr LifeId kNoLife = ~LifeId{0};

  enum class Kind : std::uint8_t {
    open_guards,  // Those that were open at `mark`.
    tie,
    lost_guard,  // See EarlierGuards.
  };
  struct Bond {
    // Of a guard that still binds the change, if any does.
    std::optional<std::string> binding_domain() const;
    std::optional<std::string> lost_domain() const;
    Stripes narrow_stripes() const;
    Error refusal(const std::string& name, const char* fate = "revoked") const;

    std::shared_ptr<LifeGuards> life;
    bool own = true;
    bool same_memory = true;
    Kind kind = Kind::open_guards;
    GuardNumber mark = 0;
    std::string domain{};
    DomainIndex index = 0;  // Of a tie's guard.
  };
  struct Bonds {
    std::vector<Bond> all;
    bool other_tables = false;
    std::stop_token unlocking{};
    std::optional<std::string> strayed_from{};  // The domain, if the change is a stray's.
    Platform* platform = nullptr;               // Set if its caller will see that refusal.
  };

  bool own_bond_besides(LifeId life) const;
  bool has_lost_guard() const;
  bool has_one_lender() const;
  bool has_narrow_guard() const;
  bool any_unlocking() const;
  LifeGuards* find_lender() const;

  LifeId only_in_ = 0;
  std::shared_ptr<const Bonds> bonds_;
};

// The calling thread has work of its own, if the process has no guard open. See strays.hpp.
void note_work_with_no_guard(const Peer& peer);

// The guards that bound a call when it began. It is for one that takes its fence only later, or again: after
// it has read its rows, been interrupted by a signal, or waited to be awaited.
struct EarlierGuards {
  struct Open {
    std::shared_ptr<LifeGuards> life;
    GuardNumber mark = 0;
  };

  // Those that are open now, on every region.
  static std::vector<Open> open_now(const Platform& platform);

  std::vector<Open> open;
  // For a binding whose tasks can outlive the guards that they were started under. These bind unless the
  // process holds their domains again.
  std::vector<GuardId> lost;
  // For a binding that knows which thread has handed the call over. Only that one can be a stray.
  std::shared_ptr<Worker> worker{};
};

// While it lives, the calling thread's changes are bound to those guards too, and to those of outer scopes.
class EarlierGuardsScope {
 public:
  // With those that are open now.
  explicit EarlierGuardsScope(Platform& platform)
      : EarlierGuardsScope(platform, {.open = EarlierGuards::open_now(platform), .lost = {}}) {}
  // The same for one region, at the cost of a few loads if there are none.
  explicit EarlierGuardsScope(const Domain& any_of_the_region);
  EarlierGuardsScope(Platform& platform, EarlierGuards guards);
  EarlierGuardsScope(const EarlierGuardsScope&) = delete;
  ~EarlierGuardsScope();

  static bool any(Platform& platform);

  struct Link {
    EarlierGuards guards;
    std::shared_ptr<const Link> outer;
  };

 private:
  std::shared_ptr<const Link>& innermost_;
  std::shared_ptr<const Link> outer_;
};

}  // namespace fablock::detail
