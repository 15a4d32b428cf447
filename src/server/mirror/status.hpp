// What a mirror answers to Verb::status, in every state.
#pragma once

#include "fabric/file/label.hpp"
#include "platform/version.hpp"
#include "server/mirror/messages.hpp"
#include "wire/secret.hpp"

namespace fablock::detail::server::mirror {

struct Status {
  struct Numbers {
    Report report;
    Index applied = 0;
    std::uint64_t copied_bytes = 0;  // While it is copying.
    std::uint32_t whole = 0;
    std::uint32_t serving = 0;
    // From a leader: the committed entries that each mirror has yet to store.
    std::array<std::uint64_t, kMirrors> lag{};
  };

  Numbers numbers;
  Label label;
  std::string note;                               // What it waits for, or empty.
  std::array<std::string, kMirrors> addresses{};  // As each last gave its own.
  std::uint64_t table_id = 0;                     // 0 if it does not know.
  ProgramVersion version = 0;                     // Only in an answer.

  static Status from(View answer);
  Bytes answer() const;
  Bytes reply() const;
  // A machine with several mirrors at that address answers for the lowest stripe.
  static Status ask(const std::string& address, const word::Secret& secret, Duration patience);
};

// The id and the shape of a mirrored region.
void put_label(Bytes& message, const Label& label);
Label take_label(word::Reader& reader);

std::string_view name_of(Standing standing);

}  // namespace fablock::detail::server::mirror
