// Whose messages a busy core takes first. Only speed rests on it.
#pragma once

#include "wire/messages.hpp"

namespace fablock::detail::server {

enum class Precedence : std::uint8_t {
  first,    // Mirrors, stewards, heartbeats and revocations, for which everybody waits.
  main,     // Locks, reads and writes.
  parcels,  // Rows, which can wait in their senders.
};

inline Precedence precedence_of(word::View message, bool served_first) {
  if (served_first) return Precedence::first;
  const bool is_relaxed = !message.empty() && static_cast<word::Verb>(message[0]) == word::Verb::relaxed_run;
  return is_relaxed ? Precedence::parcels : Precedence::main;
}

}  // namespace fablock::detail::server
