// Replies, made from a stripe's state as it is applied.
#pragma once

#include "server/core/request.hpp"
#include "server/core/stripe_view.hpp"
#include "server/core/volatile_lines.hpp"

namespace fablock::detail::server {

// The fields of a Welcome that no store knows.
struct Greeting {
  Duration settling{};
  std::uint8_t format = 0;
  bool has_steward = false;
  std::uint32_t copy_name = 0;
  Bytes access{};  // Who may use its file, if it tells this client.
};

// Fails unless the client means this region, and fills in what it has yet to learn of it.
void identify(word::Attach& client, const StripeView& stripe);

// Whether the client knows of a later state than the stripe's.
bool has_seen_more(const word::Attach& client, const StripeView& stripe);

// Makes the whole reply. What the request logged, if anything, must have been applied. It fails if the client
// has lost its access.
void answer(const word::Attach& client, const Request& request, const StripeView& stripe,
            const Greeting& greeting, Bytes& reply);

// Carries out a relaxed run that has been checked, and makes its whole reply. It fails, with no effect, if
// the client has lost its access.
void answer_relaxed(const word::Attach& client, View accesses, const StripeView& stripe, VolatileLines& lines,
                    Bytes& reply);

}  // namespace fablock::detail::server
