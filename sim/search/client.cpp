// A client's membership and locks. Its other acts are in client_names.cpp and client_columns.cpp.
#include "sim/search/client.hpp"
#include "membership/seats.hpp"

#include <fmt/format.h>

#include "catalogue/catalogue.hpp"
#include "sim/search/stage.hpp"
#include "submit/submitter.hpp"

namespace fablock::sim {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr std::uint64_t kIdleAccesses = 8;
constexpr int kTries = 8;
constexpr milliseconds kLatestTimeout{20};  // After its deadline. A repair's scan of 256 slots must fit.
constexpr milliseconds kPatienceWithServers{250};  // A wait for one may run so far past its deadline.

}  // namespace

Client::Client(Stage& stage, Process& process)
    : stage_(stage), world_(stage.world), process_(process), excuses_(stage.setting.format.dead_after) {}

void Client::explain(const Error& error, std::initializer_list<Errc> excuses) {
  if (error.code() == Errc::revoked || std::ranges::find(excuses, error.code()) != excuses.end()) return;
  if (stage_.setting.outages && error.code() == Errc::unavailable && world_.now() < held_up_until_) return;
  stage_.checker.fail(
      fmt::format("p{} got the error {}: {}", process_.number(), name(error.code()), error.what()));
  process_.kill();
  process_.stop_if_dead();
}

std::shared_ptr<Client::Session> Client::session() {
  while (!session_) {
    if (!std::exchange(joining_, true)) {
      Result<Table> table = process_.open();
      joining_ = false;
      if (succeeded(table, {Errc::no_seat})) {
        if (stage_.setting.offices)
          detail::Submitter::of(detail::Access::peer(*table)).offices.use_for_every_row();
        return session_ = std::make_shared<Session>(Session{*table, {}, ++sessions_});
      }
    }
    process_.sleep_for(Duration(stage_.setting.format.dead_after) / 8);
  }
  return session_;
}

std::vector<Domain> Client::open(const std::vector<std::string>& names) {
  const std::shared_ptr<Session> mine = session();
  std::vector<Domain> domains;
  for (const std::string& name : names) {
    while (!mine->domains.contains(name)) {
      const Result<Domain> domain = mine->table.domain(name, kDomainBytes);
      if (succeeded(domain)) mine->domains.emplace(name, *domain);
    }
    domains.push_back(mine->domains.at(name));
    stage_.note_opened(domains.back());
  }
  return domains;
}

std::vector<std::uint32_t> Client::pick_several(std::uint32_t count) {
  std::vector<std::uint32_t> picked;
  for (int tries = 0; tries < 4; ++tries) {
    const auto number = static_cast<std::uint32_t>(world_.random(count));
    if (picked.size() < 3 && std::ranges::find(picked, number) == picked.end()) picked.push_back(number);
  }
  return picked;
}

// Low numbers are the hot ones.
std::string Client::pick_plain() {
  return Stage::plain_name(world_.random(1 + world_.random(stage_.setting.plain_domains)));
}

Client::ColumnId Client::pick_column() { return world_.random(1 + world_.random(stage_.setting.columns)); }

Deadline Client::pick_deadline() {
  return !stage_.setting.patient && world_.random(4) == 0 ? Deadline(Duration(world_.random(40'000)))
                                                          : Deadline::never();
}

void Client::held_up_until(Time time) {
  held_up_until_ = std::max(held_up_until_, time);
  excuses_.held_up(world_.now(), time);
}

void Client::join() {
  std::vector<std::string> names;
  for (std::uint32_t i = 0; i < stage_.setting.plain_domains; ++i) names.push_back(Stage::plain_name(i));
  for (std::uint32_t i = 0; i < stage_.setting.columns; ++i) names.push_back(Stage::column_name(i));
  for (std::uint32_t i = 0; i < stage_.setting.registers; ++i) names.push_back(Register::name(i));
  open(names);
}

// The members are empty before any destructor waits, since other threads go on meanwhile.
void Client::leave() {
  ever_left_ = true;
  excuses_.begin_closing(world_.now());
  {
    const auto session = std::exchange(session_, nullptr);
    const auto kept = std::exchange(kept_, {});
  }
  excuses_.end_closing(world_.now());
}

void Client::die() {
  process_.kill();
  process_.revoke();
  process_.stop_if_dead();
}

void Client::die_and_drop_by() {
  process_.kill();
  process_.revoke();
  Client& next = stage_.restart(0);
  stage_.start(next, [&next] { next.session(), next.leave(); });
  process_.stop_if_dead();
}

void Client::linger() { process_.sleep_for(microseconds(8)); }

void Client::idle() { process_.sleep_for(stage_.setting.format.dead_after * 3 / 2); }

std::optional<Guard> Client::take(const Domain& domain, Deadline deadline, bool shared) {
  const Time start = world_.now();
  const Time until = deadline.from(start);
  Result<Guard> guard = shared ? domain.lock_shared(deadline) : domain.lock(deadline);
  if (succeeded(guard, {Errc::timeout, Errc::deleted})) return *std::move(guard);
  if (guard.is(Errc::deleted)) stage_.names.found_deleted(domain);
  const bool early = world_.now() < until;
  const Duration latest =
      kLatestTimeout + (world_.options().servers ? kPatienceWithServers : milliseconds(0));
  if (guard.is(Errc::timeout) && (early || world_.now() - latest > std::max(until, held_up_until_))) {
    stage_.checker.fail(fmt::format("p{} timed out too {}", process_.number(), early ? "early" : "late"));
  }
  return std::nullopt;
}

Guard Client::take_surely(const Domain& domain) {
  for (;;) {
    if (std::optional<Guard> guard = take(domain, Deadline::never())) return *std::move(guard);
    process_.sleep_for(microseconds(1));
  }
}

void Client::use(const Domain& domain, Guard& guard) {
  stage_.note_guard(process_);
  if (has_access(world_, guard)) stage_.names.locked(domain);
  stage_.witness.exercise(domain, guard);
  process_.stop_if_dead();
  // Mostly clean, so that a lost notice shows.
  if (world_.random(8) != 0) guard.mark_clean();
}

void Client::use_and_unlock(const Domain& domain, std::optional<Guard> guard, Duration hold) {
  if (!guard) return;
  use(domain, *guard);
  process_.sleep_for(hold);
  if (guard->shared()) stage_.witness.exercise(domain, *guard);
  if (!has_access(world_, *guard) && guard->check()) {
    stage_.checker.fail("a revoked owner was told that it had access");
  }
  succeeded(guard->unlock());
}

void Client::lock() {
  const Domain domain = open(pick_plain());
  use_and_unlock(domain, take(domain, Deadline::never()));
}

void Client::lock_briefly() {
  const Domain domain = open(pick_plain());
  use_and_unlock(domain, take(domain, Duration(world_.random(12'000))));
}

void Client::ask_and_give_up() {
  const Domain domain = open(pick_plain());
  use_and_unlock(domain, take(domain, microseconds(7)));
}

void Client::try_lock() {
  const Domain domain = open(pick_plain());
  Result<Guard> guard = domain.try_lock();
  if (succeeded(guard, {Errc::busy, Errc::timeout})) use_and_unlock(domain, *std::move(guard));
}

void Client::lock_for_long() {
  const Domain domain = open(pick_plain());
  use_and_unlock(domain, take(domain, Deadline::never()),
                 Duration(world_.random(400'000) >> world_.random(5)));
}

void Client::lock_several() {
  std::vector<std::string> names;
  for (const std::uint32_t number : pick_several(stage_.setting.plain_domains))
    names.push_back(Stage::plain_name(number));
  const std::vector<Domain> domains = open(names);
  Result<std::vector<Guard>> guards = lock_all(domains, pick_deadline());
  if (!succeeded(guards, {Errc::timeout})) return;
  for (std::size_t i = 0; i < domains.size(); ++i) use(domains[i], guards->at(i));
}

void Client::lock_and_throw() {
  struct Mishap {};
  const Domain domain = open(pick_plain());
  try {
    Guard guard = take_surely(domain);
    use(domain, guard);
    throw Mishap{};
  } catch (const Mishap&) {
    process_.stop_if_dead();
  }
}

void Client::keep() {
  const Domain domain = open(Stage::plain_name(0));
  Guard guard = take_surely(domain);
  use(domain, guard);
  kept_.push_back(std::move(guard));
}

void Client::keep_all() {
  for (std::uint32_t i = 0; i < stage_.setting.plain_domains; ++i) {
    Guard guard = take_surely(open(Stage::plain_name(i)));
    kept_.push_back(std::move(guard));
  }
}

void Client::let_go() {
  for (Guard& guard : std::exchange(kept_, {})) succeeded(guard.unlock());
}

// A sweep may be in the way of any one try.
bool Client::tries_within(const Domain& domain, std::uint64_t accesses) {
  for (int tries = 0; tries < kTries; ++tries) {
    const std::uint64_t before = world_.thread_accesses();
    Result<Guard> guard = domain.try_lock();
    const std::uint64_t used = world_.thread_accesses() - before;
    if (!succeeded(guard, {Errc::busy, Errc::timeout})) {
      process_.sleep_for(stage_.setting.format.dead_after);
      continue;
    }
    use_and_unlock(domain, *std::move(guard));
    if (used <= accesses) return true;
  }
  return false;
}

void Client::try_all() {
  for (std::uint32_t i = 0; i < stage_.setting.plain_domains; ++i) {
    const Domain domain = open(Stage::plain_name(i));
    if (tries_within(domain, kIdleAccesses)) continue;
    stage_.checker.fail(
        fmt::format("try_lock never took the idle domain '{}' in {} accesses", domain.name(), kIdleAccesses));
  }
}

void Client::visit_all() {
  // In a large table, a few domains for each peer still come to all of them.
  for (const std::uint32_t number : pick_several(stage_.setting.plain_domains)) {
    const Domain domain = open(Stage::plain_name(number));
    use_and_unlock(domain, take_surely(domain));
  }
}

void Client::audit() {
  for (std::uint32_t i = 0; i < stage_.setting.plain_domains; ++i) {
    const Domain domain = open(Stage::plain_name(i));
    use_and_unlock(domain, take_surely(domain));
  }
  for (ColumnId column = 0; column < stage_.setting.columns; ++column) {
    const Domain domain = open(Stage::column_name(column));
    for (bool read = false; !read;) {
      Guard guard = take_surely(domain);
      read = read_all(column, guard).has_value();
    }
  }
  stage_.rows.audit();
  if (stage_.setting.dataset) audit_dataset();
  stage_.sources.audit();
  if (stage_.setting.retention) audit_retained();
  stage_.witness.audit();
  stage_.reigns.audit(stage_.rows);
  audit_registers();
  list();
  for (const std::string& fault : detail::check_catalogue(world_.memory(), world_.layout())) {
    stage_.checker.fail("the catalogue is damaged: " + fault);
  }
}

}  // namespace fablock::sim
