// Where one worker's submitted rows go, and their receipts come from.
#pragma once

#include "fablock/submit.hpp"
#include "run/peer.hpp"

namespace fablock::bench {

class Sink {
 public:
  virtual ~Sink() = default;

  // The same row for each of the columns. After a failure no receipt comes.
  virtual Result<> submit(std::span<const std::uint32_t> domains, Bytes row, std::uint64_t tag) = 0;
  // As Receipts::take().
  virtual void take(std::vector<TaggedReceipt>& into, Deadline deadline) = 0;
};

// The library, unless the board has atomic columns.
std::unique_ptr<Sink> make_sink(Peer& peer, std::uint32_t worker);

}  // namespace fablock::bench
