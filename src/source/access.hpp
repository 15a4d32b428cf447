// What the calls of a source, and its bindings, need beyond the public handles.
#pragma once

#include "fablock/source.hpp"
#include "submit/calls.hpp"

namespace fablock::detail {

struct SourceAccess {
  // It must come before anything in the call that can fail. See OpenSource::expect().
  static SourceStep step(const SourceHandle& source, std::uint64_t offset) {
    source.open_->expect(offset);
    return {source.open_, offset};
  }
};

}  // namespace fablock::detail
