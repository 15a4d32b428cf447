#include "platform/lifeline.hpp"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "platform/proc.hpp"

namespace fablock::detail {
namespace {

// Any size within a page costs the same. This one tells a lifeline from other programs' segments.
constexpr std::size_t kSegmentBytes = 0xFAB;
constexpr unsigned kSegmentMode = S_IRUSR | S_IWUSR;

// ThreadSanitizer does not see shmat(), and would take the segment for whatever last had its address. It does
// see the mapping that the segment replaces.
SharedMutex attach(int segment, int flags) {
  void* const place = mmap(nullptr, kSegmentBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (place == MAP_FAILED) return nullptr;
  if (shmat(segment, place, flags | SHM_REMAP) == place)
    return SharedMutex(static_cast<pthread_mutex_t*>(place));
  munmap(place, kSegmentBytes);
  return nullptr;
}

// The word that the kernel knows. It has the holder's thread number until that thread unlocks or dies.
int& futex_of(const SharedMutex& mutex) { return mutex->__data.__lock; }

class HeldLifeline {
 public:
  HeldLifeline() {
    shmctl(segment_, IPC_RMID, nullptr);  // It goes with its last user, and others can attach until then.
    remove_abandoned_lifelines();
    if (!mutex_) return;
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    held_ = pthread_mutex_init(mutex_.get(), &attributes) == 0 && pthread_mutex_lock(mutex_.get()) == 0;
    pthread_mutexattr_destroy(&attributes);
    // On behalf of the watchers, which only read.
    std::atomic_ref(futex_of(mutex_)) |= static_cast<int>(FUTEX_WAITERS);
  }
  ~HeldLifeline() {
    if (held_) pthread_mutex_unlock(mutex_.get());
  }

  std::uint32_t number() const { return held_ ? static_cast<std::uint32_t>(segment_) + 1 : 0; }

 private:
  const int segment_ = shmget(IPC_PRIVATE, kSegmentBytes, kSegmentMode);
  const SharedMutex mutex_ = attach(segment_, 0);
  bool held_ = false;
};

}  // namespace

void DetachSegment::operator()(pthread_mutex_t* mutex) const { shmdt(mutex); }

std::uint32_t hold_lifeline() {
  static thread_local const HeldLifeline mine;
  return mine.number();
}

void remove_abandoned_lifelines() {
  shmid_ds limits{};  // It has room for them.
  const int last = shmctl(0, IPC_INFO, &limits);
  for (int index = 0; index <= last; ++index) {
    shmid_ds facts{};
    const int segment = shmctl(index, SHM_STAT, &facts);
    const ipc_perm& rights = facts.shm_perm;
    const bool unmarked_lifeline = segment >= 0 && facts.shm_segsz == kSegmentBytes &&
                                   rights.__key == IPC_PRIVATE && rights.mode == kSegmentMode &&
                                   rights.cuid == geteuid();
    if (unmarked_lifeline && facts.shm_cpid > 0 && has_exited(facts.shm_cpid))
      shmctl(segment, IPC_RMID, nullptr);
  }
}

std::optional<Lifeline> Lifeline::find(ProcessId process, std::uint32_t number) {
  const int segment = static_cast<int>(number - 1);
  shmid_ds facts{};
  if (shmctl(segment, IPC_STAT, &facts) != 0 || facts.shm_cpid != static_cast<pid_t>(process.number) ||
      facts.shm_segsz != kSegmentBytes) {
    return std::nullopt;
  }
  SharedMutex mutex = attach(segment, SHM_RDONLY);
  return mutex ? std::optional(Lifeline(std::move(mutex))) : std::nullopt;
}

bool Lifeline::cut() const { return (std::atomic_ref(futex_of(mutex_)) & FUTEX_TID_MASK) == 0; }

void Lifeline::wait() const {
  const int seen = std::atomic_ref(futex_of(mutex_));
  if (!cut()) syscall(SYS_futex, &futex_of(mutex_), FUTEX_WAIT, seen, nullptr);
}

void Lifeline::shake() const { syscall(SYS_futex, &futex_of(mutex_), FUTEX_WAKE, INT_MAX); }

}  // namespace fablock::detail
