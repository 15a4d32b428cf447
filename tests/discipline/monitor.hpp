// Checks each access of a simulated process against the rules for memory with no coherence.
//
// A missing invalidation, flush or fence does harm only when a cache and a crash conspire, which a search may
// never see. The broken rule shows the first time that the code runs:
//
//   - A load has an invalidation of its own, and then a fence. The lock has two exceptions.
//   - A store is flushed before the next fence, and fenced before the call returns.
//   - A write that vouches for another starts only once that one is fenced. kOrders in monitor.cpp lists
//   them.
//   - A table line is written once between two fences.
//   - One word at a time changes a head line, makes an entry live, or ends a change of the catalogue.
//   - The pool is asked to sync a range, or for its holes, only after complete().
#pragma once

#include <set>

#include "sim/world.hpp"
#include "tests/discipline/line_kinds.hpp"

namespace fablock::test {

class Monitor {
 public:
  struct Ledger;

  // The world must have its table.
  explicit Monitor(sim::World& world);

  // The process's pool, whose fabrics are all watched.
  std::shared_ptr<detail::Pool> pool_of(sim::Process& process) const;
  // Until then those pools have no seats for stewards, so rows go the other ways.
  void admit_stewards() const;
  // Says that the calling thread is between calls, or that every thread is idle.
  void note_return() const;
  void note_rest() const;

  const std::set<std::string>& breaches() const;

 private:
  std::shared_ptr<Ledger> ledger_;
};

}  // namespace fablock::test
