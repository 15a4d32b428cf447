#include "tests/incoherent/host.hpp"

#include <pthread.h>
#include <sys/mman.h>

#include <cstring>
#include <mutex>
#include <random>

#include "fabric/direct/seat_latch.hpp"
#include "fabric/lines.hpp"
#include "fabric/shim/shim.hpp"
#include "platform/descriptor.hpp"

namespace fablock::test {

using namespace detail;
using Span = std::span<const std::byte>;

// tests/incoherent/CMakeLists.txt names these to the linker.
#define IN_DETAIL(name) "_ZN7fablock6detail" name
#define STORE IN_DETAIL("15processor_storeEPSt4byteSt4spanIKS1_Lm18446744073709551615EE")
#define OF_SPAN "ESt4spanIKSt4byteLm18446744073709551615EE"
void* real_mmap(void* at, std::size_t size, int access, int flags, int file, off_t offset) asm("__real_mmap");
void* map_on_host(void* at, std::size_t size, int access, int flags, int file,
                  off_t offset) asm("__wrap_mmap");
void real_store(std::byte* to, Span bytes) asm("__real_" STORE);
void store_on_host(std::byte* to, Span bytes) asm("__wrap_" STORE);
void flush_on_host(Span bytes) asm("__wrap_" IN_DETAIL("15processor_flush") OF_SPAN);
void invalidate_on_host(Span bytes) asm("__wrap_" IN_DETAIL("20processor_invalidate") OF_SPAN);
void fence_on_host() asm("__wrap_" IN_DETAIL("15processor_fenceEv"));

namespace {

constexpr std::size_t kLines = IncoherentHost::kLargestFile / kLineBytes;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;

// It lies in a file of its own, which each of the host's mappings shows in the region's place.
struct HostCache {
  std::array<Line, kLines> lines;
  std::array<Line, kLines> as_last_moved;
  std::array<bool, kLines> stored;  // Even a store that changes nothing makes its line dirty.
  pthread_mutex_t mutex;
};

// Robust, since a process may be killed while it has it.
class CacheLock {
 public:
  explicit CacheLock(HostCache& cache) : mutex_(cache.mutex) {
    if (pthread_mutex_lock(&mutex_) == EOWNERDEAD) pthread_mutex_consistent(&mutex_);
  }
  CacheLock(const CacheLock&) = delete;
  ~CacheLock() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t& mutex_;
};

class FileBacking final : public Backing {
 public:
  void read(Address line, WordMask words, Line& into) override { copy_words(words, at(line), into); }
  void write(CacheUser /*writer*/, Address line, WordMask words, const Line& from) override {
    copy_words(words, from, at(line));
  }
  void check_access() override {}
  void interleave(bool /*mid_line*/) override {
    const auto hook = std::exchange(IncoherentHost::before_move, nullptr);
    if (hook) hook();
    IncoherentHost::before_move = hook;
  }
  void charge(Address /*line*/, Duration /*cost*/) override {}
  void settle() override {}
  std::uint32_t pick(std::uint32_t bound) override { return chance_() % bound; }
  bool strikes(Hazard /*hazard*/) override { return pick(2) == 0; }
  void count(Hazard /*hazard*/) override {}

  Line* memory = nullptr;

 private:
  Line& at(Address line) const { return memory[line / kLineBytes]; }

  std::minstd_rand chance_{1};
};

struct Request {
  IncoherentHost::State* host;
  std::size_t line;
  bool invalidates;
};

struct View {
  const std::byte* start;
  std::size_t size;
  IncoherentHost::State* host;
};

// Only added to, so that no thread or forked child waits for it.
std::array<View, 4096> views;
std::atomic<std::size_t> view_count = 0;

thread_local IncoherentHost::State* mapping_host = nullptr;
thread_local std::vector<Request> unfenced;

template <class Visit>
void for_each_cached_line(Span bytes, const Visit& visit) {
  for (std::size_t newest = view_count; newest-- != 0;) {
    const View& view = views[newest];
    if (bytes.data() < view.start || bytes.data() >= view.start + view.size) continue;
    const LineRange range(bytes.data() - view.start, bytes.size());
    for (Address line = range.first; line < range.end; line += kLineBytes)
      visit(*view.host, line / kLineBytes);
    return;
  }
}

}  // namespace

struct IncoherentHost::State {
  static HostCache& map_cache(const Descriptor& file) {
    if (ftruncate(file.get(), sizeof(HostCache)) != 0) fail_errno("a host's cache");
    return *static_cast<HostCache*>(
        real_mmap(nullptr, sizeof(HostCache), kReadWrite, MAP_SHARED, file.get(), 0));
  }

  bool is_dirty(std::size_t line) const {
    return cache.stored[line] || cache.lines[line] != cache.as_last_moved[line];
  }

  void carry_out(std::span<const Request> requests) {
    const CacheLock lock(cache);
    Cache on_the_way(16);
    Shim shim({.profile = Profile::free, .stripe_bytes = kLargestFile}, on_the_way, backing, 1);
    for (const Request& request : requests) {
      if (!is_dirty(request.line)) continue;
      cache.stored[request.line] = false;
      const Line& line = cache.as_last_moved[request.line] = cache.lines[request.line];
      shim.store(request.line * kLineBytes, std::as_bytes(std::span(line)));
      shim.flush(request.line * kLineBytes, kLineBytes);
    }
    shim.fence();
    std::atomic_thread_fence(std::memory_order_seq_cst);
    for (const Request& request : requests) {
      if (request.invalidates) refill(shim, request.line);
    }
  }

  // A word that another thread changes meanwhile keeps its new value.
  void refill(Shim& shim, std::size_t line) {
    Line fresh;
    shim.load(line * kLineBytes, std::as_writable_bytes(std::span(fresh)));
    for (std::size_t word = 0; word < fresh.size(); ++word) {
      std::uint64_t old = std::exchange(cache.as_last_moved[line][word], fresh[word]);
      std::atomic_ref(cache.lines[line][word]).compare_exchange_strong(old, fresh[word]);
    }
  }

  const Descriptor file{memfd_create("host", MFD_CLOEXEC)};
  HostCache& cache = map_cache(file);
  FileBacking backing;
  std::atomic<bool> evicts = false;
};

thread_local std::function<void()> IncoherentHost::after_store, IncoherentHost::before_move;

IncoherentHost::IncoherentHost(std::uint8_t stale_byte) : state_(std::make_unique<State>()) {
  HostCache& cache = state_->cache;
  std::memset(cache.lines.data(), stale_byte, sizeof cache.lines);
  cache.as_last_moved = cache.lines;
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&cache.mutex, &kind);
}

IncoherentHost::~IncoherentHost() {
  after_store = before_move = nullptr;
  unfenced.clear();
  view_count = 0;
  munmap(state_->backing.memory, kLargestFile);
  munmap(&state_->cache, sizeof(HostCache));
}

std::shared_ptr<void> IncoherentHost::enter() const {
  return {std::exchange(mapping_host, state_.get()), [](State* outer) { mapping_host = outer; }};
}

bool IncoherentHost::has_work_left() const {
  const CacheLock lock(state_->cache);
  for (std::size_t line = 0; line < kLines; ++line) {
    if (state_->is_dirty(line)) return true;
  }
  return !unfenced.empty();
}

void IncoherentHost::evict() const {
  std::vector<Request> all;
  for (std::size_t line = 0; line < kLines; ++line) all.push_back({state_.get(), line, false});
  state_->carry_out(all);
}

void IncoherentHost::evict_at_random() const { state_->evicts = true; }

// The file's own bookkeeping stays shared, since a device has none.
void* map_on_host(void* at, std::size_t size, int access, int flags, int file, off_t offset) {
  auto* const start = static_cast<std::byte*>(real_mmap(at, size, access, flags, file, offset));
  if (mapping_host == nullptr || file < 0 || size <= kRegionOffset) return start;
  for (const auto [from, to] : {AddressRange{kControlOffset, kPunchesOffset}, {kRegionOffset, size}}) {
    real_mmap(start + from, to - from, access, MAP_SHARED | MAP_FIXED, mapping_host->file.get(),
              static_cast<off_t>(from));
  }
  if (Line*& memory = mapping_host->backing.memory; memory == nullptr)
    memory =
        static_cast<Line*>(real_mmap(nullptr, IncoherentHost::kLargestFile, kReadWrite, MAP_SHARED, file, 0));
  views.at(view_count) = {start, size, mapping_host};
  ++view_count;
  return start;
}

void store_on_host(std::byte* to, Span bytes) {
  thread_local std::minstd_rand chance{1};
  for_each_part<kLineBytes>(reinterpret_cast<Address>(to), bytes, [&](Address, std::size_t, Span part) {
    std::byte* const place = to + (part.data() - bytes.data());
    for_each_cached_line({place, part.size()}, [&](IncoherentHost::State& host, std::size_t line) {
      {
        const CacheLock lock(host.cache);
        real_store(place, part);
        std::atomic_thread_fence(std::memory_order_seq_cst);
        host.cache.stored[line] = true;
      }
      if (host.evicts && chance() % 16 == 0) host.carry_out(std::array{Request{&host, line, false}});
    });
  });
  if (IncoherentHost::after_store) IncoherentHost::after_store();
}

void flush_on_host(Span bytes) {
  for_each_cached_line(bytes, [](auto& host, std::size_t line) { unfenced.push_back({&host, line, false}); });
}

void invalidate_on_host(Span bytes) {
  for_each_cached_line(bytes, [](auto& host, std::size_t line) { unfenced.push_back({&host, line, true}); });
}

// One thread may act for both hosts. What it left unfenced on the other is not this fence's to finish.
void fence_on_host() {
  std::vector<Request> requests = std::exchange(unfenced, {});
  if (requests.empty()) return;
  IncoherentHost::State* const host = requests.back().host;
  std::erase_if(requests, [&](const Request& request) { return request.host != host; });
  host->carry_out(requests);
}

}  // namespace fablock::test
