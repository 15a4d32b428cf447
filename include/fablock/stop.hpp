// Cancelling waits. docs/leaders.md is the manual.
#pragma once

#include <memory>
#include <stop_token>

namespace fablock {

namespace detail {
class Interruption;
}  // namespace detail

// While one exists, a stop ends every wait of the thread that made it as a deadline would, but with
// Errc::cancelled. So a call that need not wait still succeeds, an unlock is never cancelled, and a commit
// that has begun goes on as Deadline says. Scopes nest, and a stop of any counts. Keep it on the stack.
class [[nodiscard]] StopScope {
 public:
  explicit StopScope(std::stop_token stop);
  StopScope(const StopScope&) = delete;
  StopScope& operator=(const StopScope&) = delete;
  ~StopScope();

 private:
  std::unique_ptr<detail::Interruption> interruption_;
};

}  // namespace fablock
