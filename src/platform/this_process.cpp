#include "platform/this_process.hpp"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

const std::string& boot_id() {
  static const std::string& known = *[] {
    auto* const boot = new std::string;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> *boot;
    return boot;
  }();
  return known;
}

// Process numbers are comparable within one boot and one PID namespace. A process that cannot tell which it
// is in takes a name that no other has.
std::uint64_t name_of_kernel() {
  struct stat space {};
  if (stat("/proc/thread-self/ns/pid", &space) == 0 && !boot_id().empty())
    return kernel_of_namespace(space.st_ino);
  std::uint64_t own = 0;
  if (getentropy(&own, sizeof own) == 0) return own;
  const Time now = Time::clock::now();
  return hash(std::span(&now, 1), getpid());
}

constinit std::atomic<std::uint32_t> generations{0};

}  // namespace

ThisProcess::Page* ThisProcess::map_page() {
  void* const memory =
      mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED || madvise(memory, sizeof(Page), MADV_WIPEONFORK) != 0)
    fail_errno("cannot map a page that a child does not inherit");
  // A child of fork() looks at once, since it may go on to lose sight of /proc.
  pthread_atfork(nullptr, nullptr, [] {
    page_.load()->generation = 0;
    page_.load()->kernel = 0;
    find_out();
  });
  return page_ = new (memory) Page{};
}

// After the first time it does only what is async-signal-safe. Of threads that race, the first decides.
const ThisProcess::Page& ThisProcess::find_out() {
  static Page& page = *map_page();
  std::uint64_t unnamed = 0;
  page.kernel.compare_exchange_strong(unnamed, name_of_kernel());
  page.number = static_cast<std::uint32_t>(getpid());
  std::uint32_t unknown = 0;
  page.generation.compare_exchange_strong(unknown, ++generations);
  return page;
}

std::uint64_t kernel_of_namespace(std::uint64_t inode) { return hash(std::span(boot_id()), inode); }

std::uint64_t this_boot() {
  if (boot_id().empty()) fail(Errc::system, "cannot read the boot id from /proc");
  return hash(std::span(boot_id())) | 1;
}

}  // namespace fablock::detail
