#include "table/chores.hpp"

#include "platform/fail.hpp"

namespace fablock::detail {

// A guard may outlive its table, so this can meet the close.
void Chores::adopt(std::function<bool()> turn) {
  ++adopting_;
  if (until_.load() == kNever) {
    std::ignore = attempt([&] {
      tasks_.start([this, turn = std::move(turn)]() mutable {
        while (platform_.now() < until_.load() && turn()) continue;
        turn = nullptr;  // It may be all that keeps an ended life.
      });
    });
  }
  --adopting_;
}

void Chores::close() {
  until_ = platform_.now() + kWaitAtClose;
  while (adopting_ != 0) platform_.yield();
  tasks_.join();
}

}  // namespace fablock::detail
