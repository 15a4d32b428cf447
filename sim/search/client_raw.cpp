#include "sim/search/stage.hpp"

namespace fablock::sim {

Register Client::open_register(Register::Number number) { return {number, open(Register::name(number))}; }

std::optional<Version> Client::read_register(const Register& held, Guard& guard) {
  const std::uint64_t known = stage_.registers.known_count(held.number);
  const Result<Version> found = held.read(guard);
  if (!succeeded(found)) return std::nullopt;
  stage_.registers.observe(held.number, *found, known);
  return *found;
}

bool Client::transact_under(std::span<const Register> held, std::span<Guard> guards) {
  std::map<Register::Number, std::uint64_t> counts;
  for (std::size_t i = 0; i < held.size(); ++i) {
    const std::optional<Version> found = read_register(held[i], guards[i]);
    if (!found) return false;
    counts[held[i].number] = found->count + 1;
  }
  const std::uint64_t number = stage_.registers.begin(counts);
  Transaction transaction;
  for (std::size_t i = 0; i < held.size(); ++i) {
    if (!succeeded(held[i].add_write(transaction, guards[i], {counts[held[i].number], number}))) return false;
  }
  const Receipt receipt = transaction.commit();
  process_.stop_if_dead();
  stage_.registers.acknowledge(number, receipt.outcome);
  if (receipt.error) explain(*receipt.error, {});
  return receipt && guards.front().held();
}

void Client::transact() {
  std::vector<Register> held;
  std::vector<Domain> domains;
  for (const std::uint32_t number : pick_several(stage_.setting.registers))
    domains.push_back(held.emplace_back(open_register(number)).domain);
  Result<std::vector<Guard>> guards = lock_all(domains, pick_deadline());
  if (!succeeded(guards, {Errc::timeout})) return;
  while (transact_under(held, *guards) && world_.random(4) == 0) continue;
}

// An owner may also mark a register clean without finishing what a crash left.
void Client::scribble() {
  const Register held = open_register(world_.random(stage_.setting.registers));
  std::optional<Guard> guard = take(held.domain, pick_deadline());
  if (!guard) return;
  if (held.is_plain()) {
    if (!succeeded(Register::scribble(*guard, 1))) return;
    process_.sleep_for(Duration(world_.random(80'000) >> world_.random(6)));
    if (!succeeded(Register::scribble(*guard, 0))) return;
  }
  if (world_.random(16) == 0 && held.domain.size() < 8 * kDomainBytes)
    succeeded(guard->grow(held.domain.size() + kDomainBytes), {Errc::pool_full});
  guard->mark_clean();
}

void Client::peek() {
  const Register seen = open_register(world_.random(stage_.setting.registers));
  const std::uint64_t known = stage_.registers.known_count(seen.number);
  const Result<Version> found = seen.read_unlocked(pick_deadline());
  if (succeeded(found, {Errc::timeout, Errc::truncated}))
    stage_.registers.observe(seen.number, *found, known);
}

// The second round finds any transaction that the first has found a part of.
void Client::audit_registers() {
  for (std::uint32_t i = 0; i < 2 * stage_.setting.registers; ++i) {
    const Register held = open_register(i % stage_.setting.registers);
    for (bool read = false; !read;) {
      Guard guard = take_surely(held.domain);
      read = read_register(held, guard).has_value();
    }
  }
}

}  // namespace fablock::sim
