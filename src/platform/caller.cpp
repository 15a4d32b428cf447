#include "platform/caller.hpp"

#include <utility>

namespace fablock::detail {
namespace {

struct Acting {
  Caller::Pointer caller;
};

Caller::Pointer& acting(Platform& platform) {
  Caller::Pointer& caller = platform.locals().get<Acting>().caller;
  if (!caller) caller = std::make_shared<Caller>(std::make_shared<Worker>(platform.thread_number()));
  return caller;
}

}  // namespace

const Caller::Pointer& Caller::current(Platform& platform) { return acting(platform); }

ScopedCaller::ScopedCaller(Platform& platform, Caller::Pointer caller)
    : current_(platform.locals().get<Acting>().caller), before_(std::exchange(current_, std::move(caller))) {}

ScopedCaller::~ScopedCaller() { current_ = std::move(before_); }

}  // namespace fablock::detail
