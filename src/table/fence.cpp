#include "table/fence.hpp"

#include <algorithm>

#include "table/open_domain.hpp"

namespace fablock::detail {
namespace {

struct InheritedLosses {
  LostGuardScope::Guards guards;
};

LostGuardScope::Guards& lost_guards(Platform& platform) {
  return platform.locals().get<InheritedLosses>().guards;
}

}  // namespace

LostGuardScope::LostGuardScope(Platform& platform, Guards lost)
    : current_(lost_guards(platform)), before_(std::exchange(current_, std::move(lost))) {}

LostGuardScope::~LostGuardScope() { current_ = std::move(before_); }

Fence Fence::of_process(const Peer& peer) {
  ProcessGuards& process = *peer.process_guards();
  const LostGuardScope::Guards& lost = lost_guards(peer.platform());
  if (!process.any_open() && !lost) return {};

  const auto counts = [&](const LifeGuards& life) {
    return life.peer == peer.serial || (!peer.is_independent() && life.process.get() == &process);
  };
  Bonds bonds;
  for (std::shared_ptr<LifeGuards>& life : process.lives_with_guards()) {
    // In this order, so that a guard which is lost meanwhile is either not seen, or seen with its mark.
    const GuardNumber mark = life->next_number();
    const bool own = life->peer == peer.serial;
    if (counts(*life) && life->any_open())
      bonds.all.push_back({std::move(life), own, Kind::open_guards, mark});
  }
  const std::size_t open_lives = bonds.all.size();
  for (const GuardId& guard : lost ? std::span(*lost) : std::span<const GuardId>()) {
    const auto holds_it_again = [&](const Bond& bond) { return bond.life->holds(guard.index, guard.domain); };
    if (counts(*guard.life) && std::ranges::none_of(std::span(bonds.all).first(open_lives), holds_it_again))
      bonds.all.push_back({guard.life, guard.life->peer == peer.serial, Kind::lost_guard, 0, guard.domain});
  }
  bonds.other_tables = !std::ranges::all_of(bonds.all, &Bond::own);
  Fence fence;
  if (!bonds.all.empty()) fence.bonds_ = std::make_shared<const Bonds>(std::move(bonds));
  return fence;
}

Fence Fence::of_guard(const GuardId& guard, std::stop_token unlocking) {
  Fence fence;
  fence.bonds_ = std::make_shared<const Bonds>(
      Bonds{.all = {{.life = guard.life, .kind = Kind::tie, .domain = guard.domain}},
            .unlocking = std::move(unlocking)});
  return fence;
}

std::optional<std::string> Fence::Bond::binding_domain() const {
  return kind == Kind::open_guards ? life->not_unlocked(mark) : domain;
}

Error Fence::Bond::refusal(const std::string& name) const {
  constexpr const char* kOptOut =
      "work that does not rely on that lock can use independent() on its column, or an independent Table";
  const std::string message =
      kind == Kind::tie
          ? text("the column is tied to the guard of domain '", name, "', whose peer has been revoked since")
      : kind == Kind::lost_guard
          ? text("this task was started under the guard of domain '", name,
                 "', which was revoked: end the task, or lock that domain again; ", kOptOut)
          : text("this process had the guard of domain '", name,
                 "' open when the change began, and that guard was revoked: unlock or drop it first; ",
                 kOptOut);
  return {Errc::revoked, message, false};
}

bool Fence::own_bond_besides(LifeId life) const {
  return std::ranges::any_of(bonds_->all, [&](const Bond& bond) {
    return bond.own && bond.life->id != life && bond.binding_domain();
  });
}

void Fence::require_life(LifeId life) const {
  if (!bonds_) return;
  for (const Bond& bond : bonds_->all) {
    if (bond.own ? bond.life->id == life : !bond.life->has_ended()) continue;
    if (const std::optional<std::string> domain = bond.binding_domain()) throw bond.refusal(*domain);
  }
}

void Fence::confirm(const Member& member, DomainIndex held, Answers& answers) const {
  require_life(life_id(member));
  if (!has_other_tables()) return;
  for (const Bond& bond : bonds_->all) {
    if (bond.own) continue;
    auto answer = std::ranges::find(answers, bond.life.get(), &Answers::value_type::first);
    if (answer != answers.end() && answer->second) continue;
    const std::optional<std::string> domain = bond.binding_domain();
    if (!domain) continue;
    if (answer == answers.end())
      answer = answers.emplace(answer, bond.life.get(), bond.life->has_access(held));
    if (!answer->second) throw bond.refusal(*domain);
  }
}

void Fence::confirm(const Member& member, DomainIndex held) const {
  Answers answers;
  confirm(member, held, answers);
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

void Fence::note_in_doubt(DomainIndex column, Epoch epoch) const {
  if (!bonds_) return;
  for (const Bond& bond : bonds_->all) {
    if (bond.own && bond.kind == Kind::open_guards) bond.life->leftovers.note_commit(column, epoch);
  }
}

void confirm_process_fence(const Guard& guard) {
  Holding* const holding = Access::holding(guard);
  if (holding == nullptr || Access::open_guard(guard) == nullptr) return;
  const Peer& peer = holding->peer();
  if (!peer.process_guards()->has_several_lives() && !lost_guards(peer.platform())) return;
  if (!peer.forked()) Fence::of_process(peer).confirm(*holding->tenure().member, holding->entry().index);
}

}  // namespace fablock::detail
