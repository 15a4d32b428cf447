// A thread's accesses wait for its earlier writes to other stripes. These end that wait where nothing rests
// on it, so that a silent stripe stops no other. journal/silent-stripes.md has the argument.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Runs `body`. If that fails, the thread's later accesses to other stripes do not wait for what it wrote.
template <class Body>
void unordered_if_it_fails(Fabric& fabric, Body&& body) {
  const Stripes followed = fabric.followed();
  try {
    body();
  } catch (const Error&) {
    fabric.follow(followed);
    throw;
  }
}

// Set when the calling thread gives up a wait for a word server, and so may leave writes on their way.
inline bool& has_loose_ends(Platform& platform) {
  struct LooseEnds {
    bool any = false;
  };
  return platform.locals().get<LooseEnds>().any;
}

}  // namespace fablock::detail
