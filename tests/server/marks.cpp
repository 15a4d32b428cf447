#include "tests/server/marks.hpp"

#include <mutex>
#include <set>
#include <string>

#include "platform/system.hpp"

namespace fablock::test {
namespace {

class MarkingPlatform final : public detail::SystemPlatform {
 public:
  void mark(std::string_view branch, std::uint64_t /*subject*/) override {
    if (!branch.starts_with("word.")) return;
    const std::lock_guard lock(mutex_);
    branches_.emplace(branch);
  }
  bool reached(std::string_view branch) {
    const std::lock_guard lock(mutex_);
    return branches_.contains(branch);
  }

 private:
  std::mutex mutex_;
  std::set<std::string, std::less<>> branches_;
};

// Never destroyed, like the one that it stands in for.
MarkingPlatform& platform() {
  static auto* const platform = new MarkingPlatform;
  return *platform;
}

}  // namespace

// The linker sends the library's calls of system_platform() here.
detail::Platform& marking_platform() asm("__wrap__ZN7fablock6detail15system_platformEv");
detail::Platform& marking_platform() { return platform(); }

bool reached(std::string_view branch) { return platform().reached(branch); }

}  // namespace fablock::test
