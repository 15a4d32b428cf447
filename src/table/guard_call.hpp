// How the calls of a Guard wait, and how they report a revocation.
#pragma once

#include "fabric/silence_limit.hpp"
#include "table/open_domain.hpp"

namespace fablock::detail {

inline Error not_held() { return {Errc::not_held, "the guard holds no lock"}; }

inline constexpr std::chrono::milliseconds kGuardsPatience = kLongestSilence;

// Runs `body`, which must not outwait a silent server. A slow one that keeps answering is waited for.
template <class Body>
void patiently(Holding& holding, Body&& body) {
  if (!holding.tenure().member->pool.costs().network) return body();
  Platform& platform = holding.peer().platform();
  const SilenceLimit bounded(platform, holding.fabric(), platform.now() + kGuardsPatience);
  const Result<> done = attempt(body);
  if (done.is(Errc::timeout)) fail(Errc::unavailable, done.error().what());
  done.value();
}

template <class Body>
Result<> use_holding(Holding& holding, Body&& body) {
  Result<> done = holding.call([&] { patiently(holding, body); });
  if (!done.is(Errc::revoked)) return done;
  tell_caller(holding.peer().platform(), *holding.tenure().guards);
  return Error(Errc::revoked, done.error().what(), false);
}

// For an error of a guard that the call took itself. It can take another, so a revocation passes.
inline Error of_own_guard(const Error& error) {
  return error.code() == Errc::revoked ? Error(Errc::revoked, error.what()) : error;
}

// Unlocks a guard that the call took itself. It gives up on a silent server only as the call's deadline says.
inline Result<> unlock_in_call(Guard& guard) {
  Result<> done = Access::release(guard, Access::holding(guard)->hold().grant().cargo);
  if (done.is(Errc::timeout) || done.is(Errc::cancelled))
    return Error(Errc::unavailable, done.error().what());
  return done;
}

// Runs `body(holding)` as a public call.
template <class Body>
Result<> as_guard_call(const Guard& guard, Body&& body) {
  Holding* const holding = Access::holding(guard);
  if (holding == nullptr) return not_held();
  return use_holding(*holding, [&] { body(*holding); });
}

}  // namespace fablock::detail
