#include "platform/caller.hpp"

#include <utility>

namespace fablock::detail {
namespace {

struct Acting {
  Caller::Pointer caller = std::make_shared<Caller>();
};

}  // namespace

const Caller::Pointer& Caller::current(Platform& platform) { return platform.locals().get<Acting>().caller; }

ScopedCaller::ScopedCaller(Platform& platform, Caller::Pointer caller)
    : current_(platform.locals().get<Acting>().caller), before_(std::exchange(current_, std::move(caller))) {}

ScopedCaller::~ScopedCaller() { current_ = std::move(before_); }

}  // namespace fablock::detail
