// Has the repair lives fenced whose flags keep this peer's own callers out.
#pragma once

#include "reclaim/fencer.hpp"
#include "reclaim/part.hpp"

namespace fablock::detail {

class FlagWatch {
 public:
  FlagWatch(Member& member, Part part) : member_(member), part_(part) {}

  // It says when it has more to do.
  Time look();

 private:
  Suspects still_raised();

  Member& member_;
  const Part part_;
  Fencer fencer_{member_};
};

}  // namespace fablock::detail
