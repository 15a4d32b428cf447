#include "fabric/file/closing.hpp"

#include <sys/mman.h>

#include "fabric/file/boot_stamp.hpp"
#include "fabric/file/label.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

// A closed file's word is odd. One that is between the two is even, and random.
constexpr std::uint64_t kOpen = 0;

std::uint64_t word_between() { return system_platform().random() << 2 | 2; }

std::byte* page_of_counts(const Mapping& mapping) {
  mapping.reserve(kVisitsOffset, kLineBytes, Intent::write);
  return mapping.data() + kVisitsOffset;
}

}  // namespace

// It follows the count of visits.
Closing::Closing(const Medium& medium, const Mapping& mapping)
    : medium_(medium),
      page_(page_of_counts(mapping)),
      word_(reinterpret_cast<std::atomic<std::uint64_t>*>(page_)[1]) {}

std::uint64_t Closing::closed_word() const { return stamped_boot(medium_) << 1 | 1; }

bool Closing::closed() const {
  const std::uint64_t word = word_;
  return word == closed_word();
}

void Closing::reopen() const {
  if (word_ == kOpen) return;
  if (closed()) stamp_if_remounted(medium_);
  std::uint64_t own = word_between();
  word_ = own;
  sync_word();
  word_.compare_exchange_strong(own, kOpen);
}

// A file system that other machines may mount could show them "closed" for too long.
void Closing::close(const std::function<bool()>& sync_if_alone) const {
  if (!medium_.on_local_disk()) return void(sync_if_alone());
  std::uint64_t own = word_between();
  word_ = own;
  if (sync_if_alone() && word_.compare_exchange_strong(own, closed_word())) sync_word();
}

// The machine's pages may be larger than the file's.
void Closing::sync_word() const {
  const std::size_t before = kVisitsOffset % sysconf(_SC_PAGESIZE);
  if (msync(page_ - before, before + kLineBytes, MS_SYNC) != 0)
    fail_errno(text("cannot write to ", medium_.path()));
}

}  // namespace fablock::detail
