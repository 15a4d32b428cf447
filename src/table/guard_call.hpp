// How the calls of a Guard wait, and how they report a revocation.
#pragma once

#include "fabric/silence_limit.hpp"
#include "platform/interruption.hpp"
#include "table/open_domain.hpp"

namespace fablock::detail {

inline Error not_held() { return {Errc::not_held, "the guard holds no lock"}; }

inline constexpr std::chrono::milliseconds kGuardsPatience{2000};

// Runs `body`, which must not outwait a silent server. A slow one that keeps answering is waited for.
template <class Body>
void patiently(Holding& holding, Body&& body) {
  if (!holding.tenure().member->pool.costs().network) return body();
  // An interrupt ends the wait only while a server is silent.
  std::optional<Interruption> held_off;
  if (Interruption* const interruption = Interruption::current()) {
    held_off.emplace([&holding, interruption] {
      return interruption->poll(holding.peer().platform().now()) && !holding.fabric().trouble().empty();
    });
  }
  const SilenceLimit bounded(holding.peer().platform(), holding.fabric(), kGuardsPatience);
  const Result<> done = attempt(body);
  if (done.is(Errc::timeout)) fail(Errc::unavailable, done.error().what());
  done.value();
}

template <class Body>
Result<> use_holding(Holding& holding, GuardCount& count, Body&& body) {
  Result<> done = holding.call([&] { patiently(holding, body); });
  if (!done.is(Errc::revoked)) return done;
  count.told = true;
  return Error(Errc::revoked, done.error().what(), false);
}

// Runs `body(holding)` as a public call.
template <class Body>
Result<> as_guard_call(const Guard& guard, Body&& body) {
  Holding* const holding = Access::use(guard);
  if (holding == nullptr) return not_held();
  return use_holding(*holding, Access::count(guard), [&] { body(*holding); });
}

}  // namespace fablock::detail
