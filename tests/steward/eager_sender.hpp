// A peer that sends every row to a steward, however few it has.
#pragma once

#include "submit/submitter.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {

inline Peer join_as_sender(sim::Process& process, const OpenOptions& options = {}) {
  Peer peer{process, process.open(options).value()};
  detail::Submitter::of(detail::Access::peer(peer.table)).offices.use_for_every_row();
  return peer;
}

}  // namespace fablock::test
