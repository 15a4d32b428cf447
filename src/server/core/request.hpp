// A client's request, checked and taken apart. Nothing that is wrong with its form can show later.
#pragma once

#include <optional>

#include "server/core/commands.hpp"

namespace fablock::detail::server {

struct Request {
  struct Read {
    Address address;
    std::uint32_t size;
    bool pinned;
    bool is_volatile = false;
  };

  word::Verb verb = word::Verb::attach;

  word::Attach attach{};
  word::RunHead head{};
  Bytes recorded{};  // A run's accesses, less its plain reads.
  std::vector<Read> reads{};
  std::size_t read_bytes = 0;
  std::optional<Command> control{};  // For a revocation, or a restore's beginning or end.
  AddressRange range{};              // Of addresses or of seats.
  Bytes body{};                      // Of a note or a relaxed run.
  // If the reads need the file, they are made over several turns (gathering.hpp). These are their bytes so
  // far, with gaps for the pinned ones.
  Bytes gathered{};

  // Roughly what it and its reply take up in memory.
  std::size_t weight() const {
    return sizeof(Request) + recorded.size() + body.size() + reads.size() * sizeof(Read) + read_bytes;
  }
};

// Fails with Errc::refused unless the client has come for that stripe.
void require_stripe(const word::Attach& client, const PoolSpec& spec, std::uint32_t stripe);

// `client` is empty before an attach. Fails with Errc::refused.
Request parse_request(View message, const std::optional<word::Attach>& client, const PoolSpec& spec,
                      std::uint32_t stripe);
// The same checks, for a relaxed run that is answered at once. It copies nothing, and gives the accesses.
View check_relaxed_run(View message, const word::Attach& client, const PoolSpec& spec, std::uint32_t stripe);

}  // namespace fablock::detail::server
