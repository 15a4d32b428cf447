// What Arrow's interface cannot carry between a snapshot's stream and its reader: a deadline, a way to be
// interrupted, and the code of an error.
#pragma once

#include <functional>

#include "fablock/dataset.hpp"

namespace fablock::detail {

// In the locals of a thread that reads a stream for a dataset.
struct StreamReading {
  Deadline for_each_batch = Deadline::never();
  std::shared_ptr<const Error> failure{};
};

// As Snapshot::export_to(). `around` must call its argument, which reads one batch.
using AroundRead = std::function<void(const std::function<void()>&)>;
void export_stream(const Snapshot& snapshot, ArrowArrayStream& out, AroundRead around);

}  // namespace fablock::detail
