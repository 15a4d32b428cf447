#include "platform/fault_watch.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csetjmp>
#include <csignal>
#include <mutex>
#include <utility>

namespace fablock::detail {
namespace {

using Range = FaultWatch::Range;

struct Reading {
  const Range* range;
  sigjmp_buf way_out;
};

constinit std::atomic<Range*> ranges{nullptr};
thread_local constinit Reading* reading = nullptr;

// A program's handler may pass a signal on to the one of ours that it replaced. So each time that ours is put
// in front, it is another function, with its own note of what it has replaced.
constexpr std::size_t kHandlers = 8;
constinit std::array<struct sigaction, kHandlers> replaced_by{};
constinit std::size_t handlers_in_use = 0;
constinit std::atomic_flag is_installing;

Range& take_a_range() {
  for (Range* range = ranges; range != nullptr; range = range->next) {
    if (!range->taken.exchange(true)) return *range;
  }
  auto* const range = new Range{.next = ranges};
  while (!ranges.compare_exchange_weak(range->next, range)) continue;
  return *range;
}

// An entry may be given to another mapping while it is being read.
Range* range_of(const std::byte* address) {
  for (Range* range = ranges; range != nullptr; range = range->next) {
    const std::byte* const begin = range->begin;
    if (begin != nullptr && address >= begin && address < begin + range->size && range->begin == begin)
      return range;
  }
  return nullptr;
}

// Private ones would count against RLIMIT_DATA.
constexpr int kZeros = MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE;

// As after mlockall(MCL_FUTURE). True if that is unknown.
bool fills_new_mappings() {
  void* const page = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return true;
  const bool locked = msync(page, 1, MS_INVALIDATE) != 0;
  munmap(page, 1);
  return locked;
}

// It takes as much address space again.
bool move_zeros_over(std::byte* begin, std::size_t size) {
  void* const zeros = mmap(nullptr, size, PROT_NONE, kZeros, -1, 0);
  if (zeros == MAP_FAILED) return false;
  munlock(zeros, size);
  return mprotect(zeros, size, PROT_READ | PROT_WRITE) == 0 &&
         mremap(zeros, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, begin) != MAP_FAILED;
}

bool give_up(Range& range) {
  const int error = errno;
  std::byte* const begin = range.begin;
  const std::size_t size = range.size;
  range.lost = true;
  const bool done = fills_new_mappings()
                        ? move_zeros_over(begin, size)
                        : mmap(begin, size, PROT_READ | PROT_WRITE, kZeros | MAP_FIXED, -1, 0) != MAP_FAILED;
  madvise(begin, size, MADV_DONTDUMP);
  errno = error;
  return done;
}

void pass_on(const struct sigaction& replaced, int signal, siginfo_t* cause, void* context) {
  if (replaced.sa_handler == SIG_IGN && cause->si_code <= 0) return;
  const bool handled = replaced.sa_handler != SIG_DFL && replaced.sa_handler != SIG_IGN;
  if (!handled || (replaced.sa_flags & SA_RESETHAND) != 0) std::signal(signal, SIG_DFL);
  if (!handled) {
    raise(signal);
  } else if ((replaced.sa_flags & SA_SIGINFO) != 0) {
    replaced.sa_sigaction(signal, cause, context);
  } else {
    replaced.sa_handler(signal);
  }
}

void on_fault(const struct sigaction& replaced, int signal, siginfo_t* cause, void* context) {
  Range* const range =
      cause->si_code == BUS_ADRERR ? range_of(static_cast<std::byte*>(cause->si_addr)) : nullptr;
  if (range != nullptr && reading != nullptr && reading->range == range) {
    pthread_sigmask(SIG_SETMASK, &static_cast<ucontext_t*>(context)->uc_sigmask, nullptr);
    siglongjmp(reading->way_out, 1);
  }
  if (range == nullptr || !give_up(*range)) pass_on(replaced, signal, cause, context);
}

template <std::size_t Number>
void numbered_handler(int signal, siginfo_t* cause, void* context) {
  on_fault(replaced_by[Number], signal, cause, context);
}

constexpr auto kHandler = []<std::size_t... Number>(std::index_sequence<Number...>) {
  return std::array{&numbered_handler<Number>...};
}
(std::make_index_sequence<kHandlers>());

// It is kHandlers for another's.
std::size_t number_of(const struct sigaction& action) {
  return std::ranges::find(kHandler, action.sa_sigaction) - kHandler.begin();
}

void install_handler() {
  struct sigaction present {};
  sigaction(SIGBUS, nullptr, &present);
  if (number_of(present) < kHandlers) {
    handlers_in_use = number_of(present) + 1;
  } else if (handlers_in_use < kHandlers) {
    replaced_by[handlers_in_use] = present;
    struct sigaction ours = present;
    ours.sa_sigaction = kHandler[handlers_in_use++];
    ours.sa_flags = SA_SIGINFO | SA_ONSTACK | (present.sa_flags & (SA_RESTART | SA_NODEFER));
    sigaction(SIGBUS, &ours, nullptr);
  }
}

// This code may be about to be unloaded.
[[gnu::destructor]] void remove_handler() {
  struct sigaction present {};
  sigaction(SIGBUS, nullptr, &present);
  if (number_of(present) < kHandlers) sigaction(SIGBUS, &replaced_by[number_of(present)], nullptr);
}

}  // namespace

void FaultWatch::cover_this_thread() {
  thread_local constinit timespec last{};
  if (ranges.load(std::memory_order_acquire) == nullptr) return;
  timespec tick{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &tick);
  if (tick.tv_nsec == last.tv_nsec && tick.tv_sec == last.tv_sec) return;
  last = tick;
  sigset_t faults;
  sigemptyset(&faults);
  sigaddset(&faults, SIGBUS);
  pthread_sigmask(SIG_UNBLOCK, &faults, nullptr);
  if (is_installing.test_and_set()) return;
  install_handler();
  is_installing.clear();
}

FaultWatch::FaultWatch(std::span<std::byte> mapping) : range_(take_a_range()) {
  static constinit std::once_flag installed;
  std::call_once(installed, install_handler);
  range_.lost = false;
  range_.size = mapping.size();
  range_.begin = mapping.data();
}

FaultWatch::~FaultWatch() {
  range_.begin = nullptr;
  range_.taken = false;
}

bool FaultWatch::survives(void (*read)(const void*), const void* argument) const {
  Reading mine;  // NOLINT(cppcoreguidelines-pro-type-member-init): sigsetjmp() fills it.
  mine.range = &range_;
  if (sigsetjmp(mine.way_out, 0) != 0) {
    reading = nullptr;
    return false;
  }
  reading = &mine;
  read(argument);
  reading = nullptr;
  return true;
}

}  // namespace fablock::detail
