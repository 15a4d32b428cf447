// What a part of a steward needs to make accesses of its own in a term, beside the passes.
#pragma once

#include "fabric/batch_stream.hpp"
#include "lock/office/term.hpp"

namespace fablock::detail {

struct TermStream {
  explicit TermStream(Term& term)
      : platform_(term.platform()),
        pool_(term.pool()),
        fabric_(term.fabric()),
        map_(term.map()),
        stream_(open_stream(fabric_, map_.stripe())),
        batch_(pool_.spec(), map_.stripe()) {}

  Platform& platform_;
  Pool& pool_;
  Fabric& fabric_;
  const OfficeMap map_;
  const std::shared_ptr<BatchStream> stream_;
  AccessBatch batch_;
};

}  // namespace fablock::detail
