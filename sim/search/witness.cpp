#include <fmt/format.h>

#include "sim/search/oracles.hpp"
#include "table/open_domain.hpp"

namespace fablock::sim {

using detail::Access;

DomainId id_of(const Domain& domain) {
  const detail::DomainEntry& entry = Access::open(domain)->entry();
  return {entry.index, entry.generation};
}

bool has_access(const World& world, const Guard& guard) {
  const detail::Member& member = *Access::holding(guard)->tenure().member;
  return !world.is_shut_out(member.seat, member.life, Access::holding(guard)->entry().index);
}

void Witness::exercise(const Domain& domain, Guard& guard) {
  if (!has_access(world_, guard)) return;
  Words expected = enter(domain, guard);
  if (guard.shared()) return void(read(domain, guard, expected));
  // A write with no read before it is the one that could carry stale neighbours.
  if (world_.random(3) == 0 && !read(domain, guard, expected)) return;
  if (world_.random(4) != 0) write(domain, guard, expected);
}

Witness::Words Witness::enter(const Domain& domain, const Guard& guard) {
  const detail::DomainEntry& entry = Access::holding(guard)->entry();
  const detail::Line line = load_line(world_.memory(), delivery_line(world_.layout(), entry.index));
  const std::size_t in_use =
      std::min(sizeof(Words), decode_blank_start(world_.layout(), entry, line).value());
  Words found{};
  world_.memory().load(entry.extent.address, std::as_writable_bytes(std::span(found)).first(in_use));
  Shadow& shadow = shadows_.try_emplace(id_of(domain), Shadow{0, {}, {}}).first->second;
  for (std::size_t word = 0; word < found.size(); ++word) {
    if (found[word] == shadow.certain[word] || found[word] == shadow.possible[word]) continue;
    checker_.fail(fmt::format("promise 2: at epoch {}, word {} of '{}' is {:#x} and not {:#x}", guard.epoch(),
                              word, domain.name(), found[word], shadow.certain[word]));
  }
  shadow = {guard.shared() ? 0 : guard.epoch(), found, found};
  found_.emplace_back(id_of(domain), found);
  return found;
}

void Witness::audit() {
  for (const auto& [domain, words, since] : copies_) {
    if (std::ranges::count(std::span(found_).subspan(since), std::pair(domain, words)) == 0)
      checker_.fail(fmt::format("a backup has bytes of domain {} that no later owner found", domain.first));
  }
}

void Witness::write(const Domain& domain, Guard& guard, Words& expected) {
  const std::size_t first = world_.random(expected.size());
  const auto words = std::span(expected).subspan(
      first, 1 + world_.random(std::min<std::size_t>(12, expected.size() - first)));
  std::ranges::fill(words, ++writes_);
  Shadow& shadow = shadows_[id_of(domain)];
  const bool allowed = has_access(world_, guard);
  if (allowed) shadow.possible = expected;
  if (!guard.write(first * sizeof(std::uint64_t), std::as_bytes(words))) return;
  if (!allowed)
    checker_.fail(fmt::format("promise 1: a revoked owner of '{}' was told that it wrote", domain.name()));
  if (shadow.epoch == guard.epoch()) shadow.certain = expected;
}

bool Witness::read(const Domain& domain, Guard& guard, const Words& expected) {
  Words found;
  if (!guard.read(0, std::as_writable_bytes(std::span(found)))) return false;
  if (found != expected) {
    checker_.fail(fmt::format("promise 2: at epoch {}, a read of '{}' gave {:x} and not {:x}", guard.epoch(),
                              domain.name(), fmt::join(found, " "), fmt::join(expected, " ")));
  }
  return true;
}

}  // namespace fablock::sim
