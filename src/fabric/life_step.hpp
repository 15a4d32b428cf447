// How far apart the lives of a seat's peers are. membership/lives.hpp says what lies between them.
#pragma once

#include "fabric/fabric.hpp"

namespace fablock::detail {

inline constexpr Life kLifeStep = 16;

}  // namespace fablock::detail
