#include "fabric/file/write_counts.hpp"

#include <sys/mman.h>

#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

// In a mark, a count of writes has a tag in its low bits that tells whose it is. The peers of a file that has
// been replaced go on writing there for a moment.
constexpr unsigned kTagBits = 16;
constexpr std::uint64_t kTagMask = (1 << kTagBits) - 1;

std::uint64_t tag_of(const Mark& mark) {
  return 1 + hash(std::span(&mark.rank.restore, 1), mark.pool_id) % kTagMask;
}

std::uint64_t tagged(std::uint64_t count, std::uint64_t tag) { return count << kTagBits | tag; }

// Whether both are one file's, and the first is the later. The counts wrap.
bool is_ahead(std::uint64_t one, std::uint64_t other) {
  return ((one ^ other) & kTagMask) == 0 && static_cast<std::int64_t>(one - other) > 0;
}

}  // namespace

bool has_later_writes(const Descriptor& mark_file, const Mark& mark, CountPage file) {
  // The kernel may copy a word in pieces while a peer changes it, so it takes two readings.
  for (int readings = 0; readings < 2; ++readings) {
    std::array<Line, kCountLines> marked{};
    if (pread(mark_file.get(), marked.data(), sizeof marked, 0) < 0) fail_errno("cannot read a mark");
    bool ahead = false;
    for (std::size_t line = 1; line < kCountLines; ++line)
      ahead |= is_ahead(marked[line][0], tagged(file[line].count, tag_of(mark)));
    if (!ahead) return false;
  }
  return true;
}

void put_write_counts(const Descriptor& mark_file, const Mark& mark, CountPage file) {
  const std::uint64_t tag = tag_of(mark);
  std::array<Line, kCountLines - 1> marked{};
  for (std::size_t line = 1; line < kCountLines; ++line) marked[line - 1][0] = tagged(file[line].count, tag);
  if (pwrite(mark_file.get(), marked.data(), sizeof marked, kLineBytes) < 0)
    fail_errno("cannot write a mark");
}

MarkedWrites::~MarkedWrites() {
  faults_.reset();
  if (page_ != nullptr) munmap(page_, kMarkBytes);
}

// A new page goes where the last one was, so that writers need no lock.
void MarkedWrites::follow(const Descriptor& mark_file, const Mark& mark) {
  struct stat found {};
  if (fstat(mark_file.get(), &found) != 0) fail_errno("cannot map a mark");
  const std::scoped_lock lock(following_);
  if (page_ != nullptr && found.st_ino == inode_) return;
  void* const page = mmap(page_, kMarkBytes, PROT_READ | PROT_WRITE,
                          MAP_SHARED | (page_ != nullptr ? MAP_FIXED : 0), mark_file.get(), 0);
  if (page == MAP_FAILED) fail_errno("cannot map a mark");
  if (!faults_) faults_ = std::make_unique<FaultWatch>(std::span(static_cast<std::byte*>(page), kMarkBytes));
  tag_ = tag_of(mark);
  inode_ = found.st_ino;
  page_ = static_cast<CountLine*>(page);
}

std::uint64_t MarkedWrites::peek(std::size_t line) const {
  const CountLine* const page = page_;
  return page != nullptr ? page[line].count.load() : 0;
}

bool MarkedWrites::raise(std::size_t line, std::uint64_t seen, std::uint64_t count) const {
  CountLine* const page = page_;
  if (page == nullptr) return true;
  const std::uint64_t mine = tagged(count, tag_);
  if (seen == mine || is_ahead(seen, mine)) return false;
  while (!page[line].count.compare_exchange_weak(seen, mine) && !is_ahead(seen, mine)) continue;
  return true;
}

}  // namespace fablock::detail
