#include "fabric/word/exchange.hpp"

#include "platform/system.hpp"

namespace fablock::detail::word {

bool Exchange::wait_until(Time time) {
  Platform& platform = system_platform();
  ++waiters;
  while (done == 0 && !platform.expired(time)) platform.wait(done, 0, time);
  last_woken = platform.now();
  --waiters;
  return finished();
}

void Exchange::finish() {
  request = Bytes();
  done = 1;
  if (waiters > 0) system_platform().wake(&done);
  if (then) std::exchange(then, nullptr)(*this);
}

View Exchange::answer() const {
  if (error) throw Error(*error);
  return reply;
}

}  // namespace fablock::detail::word
