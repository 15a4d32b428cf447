// Every way to take, use and give up a lock in C++.
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "rows.hpp"
#include "section.hpp"
#include "workload.hpp"

namespace audit {
namespace {

using fablock::Domain;
using fablock::Errc;
using fablock::Guard;

struct Interruption {};

thread_local bool recovered = false;

Json describe(const Guard& guard) { return {{"epoch", guard.epoch()}, {"dirty", guard.dirty()}}; }

// The threads share one process, so another's dead guard refuses the changes of a live one until it is
// dropped. The judge takes `revoked` for the guard's own death, so a new owner waits for that. An empty write
// asks.
void outwait_dead_guards(Guard& guard) {
  const bool dirty = guard.dirty();
  while (guard.write(0, {}).is(Errc::revoked) && guard.check())
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  if (!dirty) guard.mark_clean();
}

void work(const Handles& handles, Guard& guard, std::uint64_t call) {
  const auto note_loss = [call](const fablock::Error& error) {
    Call("notice", {{"guard", call}}).end(std::string(fablock::name(error.code())));
  };
  if (one_in(8)) (void)guard.on_loss(note_loss);
  run_section(owner_of(guard, call, [&] { (void)handles.table.find("sprint", kUsualTimeout); }));
  if (one_in(16)) {
    guard.mark_dirty();
  } else if (one_in(2)) {
    guard.mark_clean();
  }
}

// Lets `holder` go out of scope, now and then during an exception.
template <class Holder>
void drop(Holder holder, bool dirty, std::uint64_t grant) {
  const bool thrown = one_in(4);
  const Call call("unlock", {{"guard", grant}, {"dirty", dirty || thrown}});
  try {
    const Holder dropped = std::move(holder);
    if (thrown) throw Interruption{};
  } catch (const Interruption&) {
  }
  call.end("unseen");
}

void work_and_leave(const Handles& handles, Grant& grant) {
  work(handles, grant.guard, grant.call);
  const bool dirty = grant.guard.dirty();
  if (one_in(4)) return drop(std::move(grant.guard), dirty, grant.call);
  grant.unlock();
  if (!one_in(16)) return;
  const Call again("unlock_again", {{"guard", grant.call}});
  again.end(result_of(grant.guard.unlock()));
}

// Counts the calls on inherited handles that did not fail as they should.
int misbehave_in_child(const Domain& domain, Guard& inherited) {
  Guard guard = std::move(inherited);
  const std::array<std::uint64_t, 32> poison{};
  return !guard.write(0, std::as_bytes(std::span(poison))).is(Errc::forked) +
         !guard.check().is(Errc::forked) + !domain.try_lock().is(Errc::forked) +
         (::getpid() % 2 == 0 && !guard.unlock().is(Errc::forked));
}

}  // namespace

Impatience::Impatience() {
  if (!one_in(16)) return;
  const std::stop_source source;
  scope_.emplace(source.get_token());
  stopper_ = std::jthread([source](const std::stop_token& needless) {
    std::mutex mutex;
    std::unique_lock held(mutex);
    const std::chrono::microseconds delay(below(2000));
    std::condition_variable_any().wait_for(held, needless, delay, [] { return false; });
    source.request_stop();
  });
}

std::string Grant::unlock() {
  const Call unlocking("unlock", {{"guard", call}, {"dirty", guard.dirty()}});
  std::string result = result_of(guard.unlock());
  unlocking.end(result);
  return result;
}

std::optional<Grant> lock(const Domain& domain, std::uint64_t handle) {
  const bool at_once = one_in(8);
  const auto timeout = some_timeout();
  const Impatience impatience;
  Json arguments{{"domain", domain.name()}, {"stops", impatience.stops()}};
  if (!at_once) arguments["timeout"] = timeout.count();
  if (handle != 0) arguments["handle"] = handle;
  const Call call("lock", arguments);
  auto guard = at_once ? domain.try_lock() : domain.lock(timeout);
  if (!call.end(result_of(guard), guard ? describe(*guard) : Json::object())) return std::nullopt;
  outwait_dead_guards(*guard);
  return Grant{std::move(*guard), call.number()};
}

// Half of the calls have no deadline, so a deadlock would last.
std::vector<Grant> lock_together(const std::vector<Domain>& domains) {
  const bool patient = one_in(2);
  const auto timeout = some_timeout();
  std::vector<Call> calls;
  for (const Domain& domain : domains) {
    Json arguments{{"domain", domain.name()}, {"together", true}};
    if (!patient) arguments["timeout"] = timeout.count();
    calls.emplace_back("lock", arguments);
  }
  auto guards = fablock::lock_all(domains, patient ? fablock::Deadline::never() : timeout);
  std::vector<Grant> grants;
  for (std::size_t i = 0; i < calls.size(); ++i) {
    calls[i].end(result_of(guards), guards ? describe((*guards)[i]) : Json::object());
    if (guards) grants.push_back({std::move((*guards)[i]), calls[i].number()});
  }
  for (Grant& grant : grants) outwait_dead_guards(grant.guard);
  return grants;
}

std::unique_ptr<fablock::Mutex> make_mutex(const Domain& domain) {
  return std::make_unique<fablock::Mutex>(domain, [](Guard&) { recovered = true; });
}

void note_life(const Handles& handles) {
  const Call call("life", Json::object());
  const auto [seat, life] = handles.table.identity();
  call.end("ok", {{"identity", {seat, life}}});
}

void use_ledger(const Handles& handles) {
  if (auto grant = lock(handles.ledgers[skewed(kLedgers)])) work_and_leave(handles, *grant);
}

// Another thread works under the guard and gives it up, while the one that locked it goes on.
void pass_ledger_on(const Handles& handles) {
  auto grant = lock(handles.ledgers[skewed(kLedgers)]);
  if (!grant) return;
  const std::jthread heir(
      [&handles, passed = std::move(*grant)]() mutable { work_and_leave(handles, passed); });
  append_to(handles, handles.columns[skewed(kColumns)]);
}

void use_ledgers_together(const Handles& handles) {
  const std::size_t first = below(kLedgers);
  const std::size_t second = (first + 1 + below(kLedgers - 1)) % kLedgers;
  for (Grant& grant : lock_together({handles.ledgers[first], handles.ledgers[second]})) {
    work_and_leave(handles, grant);
  }
}

void use_mutex(const Handles& handles) {
  const std::size_t index = skewed(kLedgers);
  const Domain& domain = handles.ledgers[index];
  fablock::Mutex& mutex = *handles.mutexes[index];
  recovered = false;
  std::unique_lock held(mutex, std::defer_lock);
  const auto timeout = some_timeout();
  const Call call("lock", {{"domain", domain.name()}, {"timeout", timeout.count()}});
  try {
    if (!held.try_lock_for(timeout)) return void(call.end("timeout"));
  } catch (const fablock::Error& error) {
    return void(call.end(std::string(fablock::name(error.code()))));
  }
  call.end("ok", {{"epoch", mutex.guard().epoch()}, {"dirty", recovered}});
  outwait_dead_guards(mutex.guard());
  work(handles, mutex.guard(), call.number());
  drop(std::move(held), mutex.guard().dirty(), call.number());
}

// Every client creates and deletes the same three names, each with a size of its own.
void use_scratch_domain(const Handles& handles) {
  const std::size_t index = skewed(3);
  const std::string name = "scratch/" + std::to_string(index);
  const Call opening("open", {{"domain", name}});
  const auto domain = handles.table.domain(name, 4096 * (1 + index), kUsualTimeout);
  if (!opening.end(result_of(domain))) return;
  for (int round = 0; round < 2; ++round) {
    if (auto grant = lock(*domain, opening.number())) work_and_leave(handles, *grant);
    if (round == 1 || one_in(2)) continue;
    const Call removing("remove", {{"domain", name}});
    removing.end(result_of(handles.table.remove(name, kUsualTimeout)));
  }
}

void fork_while_holding(const Handles& handles) {
  const Domain& domain = handles.ledgers[1 + below(kLedgers - 1)];
  auto grant = lock(domain);
  if (!grant) return;
  const Call call("fork", Json::object());
  const pid_t child = ::fork();
  if (child == 0) ::_exit(misbehave_in_child(domain, grant->guard));
  int status = -1;
  ::waitpid(child, &status, 0);
  call.end("ok", {{"status", status}});
  work_and_leave(handles, *grant);
}

// Sections with no record between them, so that faults also fall inside the lock at its full speed. Each
// leaves its epoch in a word. A clash is a word that is not older than the grant, or not the owner's own
// afterwards.
void sprint(const Handles& handles) {
  const Call call("sprint", Json::object());
  const auto stop = std::chrono::steady_clock::now() + std::chrono::milliseconds(10);
  Json clashes = Json::array();
  std::uint64_t grants = 0;
  for (; std::chrono::steady_clock::now() < stop; ++grants) {
    auto guard = handles.sprint.lock(stop);
    if (!guard) break;
    const std::uint64_t epoch = guard->epoch();
    std::uint64_t before = 0;
    std::uint64_t after = 0;
    const bool whole = guard->read(0, std::as_writable_bytes(std::span(&before, 1))) &&
                       guard->write(0, std::as_bytes(std::span(&epoch, 1))) &&
                       guard->read(0, std::as_writable_bytes(std::span(&after, 1)));
    if (whole && (before >= epoch || after != epoch)) clashes.push_back({before, epoch, after});
  }
  call.end("ok", {{"grants", grants}, {"clashes", clashes}});
}

}  // namespace audit
