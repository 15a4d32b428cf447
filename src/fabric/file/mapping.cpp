#include "fabric/file/mapping.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>
#include <bit>

#include "fabric/lines.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kPageBytes = 4096;
constexpr std::uint64_t kGroupPages = 16;
constexpr std::uint64_t kGroupBytes = kGroupPages * kPageBytes;
constexpr unsigned kMemoBits = 17;
constexpr std::size_t kMemoBytes = sizeof(std::uint64_t) << kMemoBits;

constexpr std::uint64_t kStretchGroups = 16;
constexpr std::uint64_t kScatter = 0x9E3779B97F4A7C15;

// A memo is the group's number, mixed with its count of holes, above a bit for each writable page, above a
// bit for each readable one.
constexpr unsigned kGroupShift = 2 * kGroupPages;

std::uint64_t memo_bits(std::uint64_t pages, Intent intent) {
  return intent == Intent::write ? (pages << kGroupPages) | pages : pages;
}

// A device is mapped in huge pages alone. Where those are forbidden, the first touch would raise SIGBUS.
void require_huge_pages(const Medium& device) {
  if (device.alignment() > static_cast<std::uint64_t>(getpagesize()) &&
      prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 1) {
    fail(Errc::system, device.path(), " needs huge pages, which PR_SET_THP_DISABLE forbids this process: ",
         "lift that, or give the device an alignment of one page");
  }
}

// Any program's read of a cold file leaves it cached in folios of up to 2 MiB, holes included, and a store
// through a mapping takes disk space for its whole folio. MADV_COLD splits the folios that reach beyond its
// range, if this process has mapped them and no other has. So a reader splits them too.
void split_folios(std::span<std::byte> pages) {
  std::array<unsigned char, kGroupPages> cached{};
  mincore(pages.data(), pages.size(), cached.data());
  if (std::ranges::none_of(cached, [](unsigned char page) { return (page & 1) != 0; })) return;
  madvise(pages.data(), pages.size(), MADV_POPULATE_READ);
  madvise(pages.data(), pages.size(), MADV_COLD);
}

}  // namespace

// After mlockall(MCL_FUTURE), a mapping that could be touched would be filled at once.
void* map_unlocked(std::uint64_t size, int flags, int descriptor, const std::string& path, Intent intent,
                   std::uint64_t offset) {
  void* memory = mmap(nullptr, size, PROT_NONE, flags, descriptor, static_cast<off_t>(offset));
  if (memory == MAP_FAILED) fail_errno(text("cannot map ", size, " bytes for ", path));
  munlock(memory, size);
  if (mprotect(memory, size, PROT_READ | (intent == Intent::write ? PROT_WRITE : 0)) == 0) return memory;
  munmap(memory, size);
  fail_errno(text("cannot map ", size, " bytes for ", path));
}

void Mapping::Unmap::operator()(void* memory) const { munmap(memory, size); }

Mapping::Mapping(const Medium& medium, std::uint64_t size)
    : medium_(medium),
      reads_allocate_(medium.in_memory()),
      size_((size + medium.alignment() - 1) / medium.alignment() * medium.alignment()),
      memory_(static_cast<std::byte*>(
                  map_unlocked(size_, MAP_SHARED, medium.descriptor(), medium.path(), medium.intent())),
              {size_}),
      faults_({data(), medium.is_device() ? 0 : size_}),
      memos_(static_cast<std::uint64_t*>(
                 map_unlocked(kMemoBytes, MAP_PRIVATE | MAP_ANONYMOUS, -1, medium.path())),
             {kMemoBytes}) {
  if (medium.is_device()) require_huge_pages(medium);
  // A core dump would fill in every hole, and read-ahead would cache pages that nobody touched.
  madvise(data(), size_, MADV_DONTDUMP);
  madvise(data(), size_, MADV_RANDOM);
}

// mlockall() gives up on a mapping at the first page that it cannot have. Linux 6.15 and later can make one.
void Mapping::keep_sparse() const {
  constexpr int kInstallGuard = 102;  // MADV_GUARD_INSTALL
  if (getpagesize() == kPageBytes) madvise(data(), kPageBytes, kInstallGuard);
}

void Mapping::share_punches(std::uint64_t offset, std::uint64_t size) {
  reserve(offset, size, Intent::write);
  punches_ = {reinterpret_cast<std::atomic<std::uint32_t>*>(data() + offset), size / sizeof(std::uint32_t)};
}

// It is counted before as well, in case this process does not live to count it after.
bool Mapping::punch(std::uint64_t offset, std::uint64_t size) const {
  const auto count = [&] {
    for (std::uint64_t group = offset / kGroupBytes; group * kGroupBytes < offset + size; ++group)
      ++punches_near(group);
  };
  count();
  if (lost()) return false;
  const int failed = fallocate(medium_.descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                               static_cast<off_t>(offset), static_cast<off_t>(size));
  count();
  return failed == 0;
}

void Mapping::sync(std::uint64_t offset, std::uint64_t size) const {
  const std::uint64_t first = offset - offset % static_cast<std::uint64_t>(getpagesize());
  if (!medium_.is_device() && msync(data() + first, offset + size - first, MS_SYNC) != 0)
    fail_errno(text("cannot write to ", medium_.path()));
}

void Mapping::reserve(std::uint64_t offset, std::uint64_t size, Intent intent) const {
  if (try_reserve(offset, size, intent)) return;
  require_whole_file();
  fail(Errc::no_space, "no space is left for another page of ", medium_.path());
}

void Mapping::forget_reservations() const { madvise(memos_.get(), kMemoBytes, MADV_DONTNEED); }

void Mapping::fail_lost(Errc code) const {
  fail(code, medium_.path(),
       " or its mark was truncated while in use, or its disk had no room to rewrite a page",
       code == Errc::revoked ? "" : ": open it again");
}

// Only the file system can say that a page is a hole, and not one that the disk cannot read. It may have been
// filled just before the question.
void Mapping::read_by_pages(std::uint64_t offset, std::size_t size,
                            const std::function<void(std::size_t, Bytes)>& look) const {
  constexpr int kMostTries = 8;
  alignas(kPageBytes) static constexpr std::array<std::byte, kPageBytes> kZeros{};
  for_each_part<kPageBytes>(offset, Bytes(data() + offset, size),
                            [&](std::uint64_t page, std::size_t within, Bytes part) {
                              const std::size_t done = page + within - offset;
                              for (int tries = 0; tries < kMostTries; ++tries) {
                                if (try_read(page + within, part.size(), [&] { look(done, part); })) return;
                                const bool is_hole = medium_.next_data(page) >= page + kPageBytes;
                                require_whole_file();
                                if (is_hole) return look(done, Bytes(kZeros).subspan(within, part.size()));
                              }
                              fail(Errc::system, "cannot read a page of ", medium_.path());
                            });
}

void Mapping::require_whole_file() const {
  if (medium_.size() < size_) fail(Errc::bad_region, medium_.path(), " was truncated while in use");
}

bool Mapping::try_reserve(std::uint64_t offset, std::uint64_t size, Intent intent) const {
  if (size == 0 || medium_.is_device()) return true;
  const std::uint64_t end_page = (offset + size - 1) / kPageBytes + 1;
  for (std::uint64_t page = offset / kPageBytes; page < end_page;) {
    const std::uint64_t count = std::min(end_page - page, kGroupPages - page % kGroupPages);
    const std::uint64_t pages = ((std::uint64_t{1} << count) - 1) << (page % kGroupPages);
    if (!reserve_pages(page / kGroupPages, pages, intent)) return false;
    page += count;
  }
  return true;
}

bool Mapping::reserve_pages(std::uint64_t group, std::uint64_t pages, Intent intent) const {
  std::uint64_t known = memo(group).load(std::memory_order_relaxed);
  const std::uint64_t holes = punches_.empty() ? 0 : punches_near(group).load(std::memory_order_relaxed);
  const auto tag = static_cast<std::uint32_t>(group + holes * kScatter);
  if (known >> kGroupShift != tag) known = std::uint64_t{tag} << kGroupShift;
  const std::uint64_t wanted = memo_bits(pages, reads_allocate_ ? Intent::write : intent);
  if ((known & wanted) == wanted) return true;
  const std::span memory = memory_of(group, pages);
  // Beside a page that is in use any folio is small, and matters only on a full disk.
  if (!reads_allocate_ && static_cast<std::uint32_t>(known) == 0) split_folios(memory);
  if (!populate(memory, intent)) {
    split_folios(memory);
    if (!populate(memory, intent)) return false;
  }
  memo(group).store(known | wanted, std::memory_order_relaxed);
  return true;
}

std::span<std::byte> Mapping::memory_of(std::uint64_t group, std::uint64_t pages) const {
  const std::uint64_t offset = group * kGroupBytes + std::countr_zero(pages) * kPageBytes;
  const std::uint64_t end = offset + std::popcount(pages) * kPageBytes;
  const auto system_page_bytes = static_cast<std::uint64_t>(getpagesize());
  return {data() + offset / system_page_bytes * system_page_bytes, data() + end};
}

bool Mapping::populate(std::span<std::byte> pages, Intent intent) const {
  const int advice =
      std::min(intent, medium_.intent()) == Intent::write ? MADV_POPULATE_WRITE : MADV_POPULATE_READ;
  if (madvise(pages.data(), pages.size(), advice) == 0) return true;
  if (errno != EFAULT && errno != ENOMEM) fail_errno(text("cannot populate a page of ", medium_.path()));
  return false;
}

// Neighbouring groups share a page of memos, and distant ones are scattered.
std::atomic_ref<std::uint64_t> Mapping::memo(std::uint64_t group) const {
  const std::uint64_t scatter = ((group >> 9) * kScatter) >> (64 - kMemoBits);
  return std::atomic_ref(memos_.get()[(group + scatter) % (std::uint64_t{1} << kMemoBits)]);
}

std::atomic<std::uint32_t>& Mapping::punches_near(std::uint64_t group) const {
  return punches_[(group / kStretchGroups * kScatter >> 32) * punches_.size() >> 32];
}

}  // namespace fablock::detail
