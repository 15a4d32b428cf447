#include "fabric/file/bulk_file.hpp"

#include <fcntl.h>

#include "fabric/file/whole_io.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kLeastLongBytes = 64 << 10;
constexpr std::uint64_t kStepBytes = 1 << 20, kStepsAhead = 8;
// Other programs' syncs of the same disk, such as a mirror's, wait behind these.
constexpr std::size_t kMostBytesOnTheirWay = 16 << 20;

}  // namespace

// The kernel's own read-ahead would fill its cache with holes, in the large folios that Mapping has to split.
BulkFile::BulkFile(const Medium& medium)
    : medium_(medium), own_(medium.reopen()), has_disk_(!medium.in_memory()) {
  posix_fadvise(own_.get(), 0, 0, POSIX_FADV_RANDOM);
}

void BulkFile::read(std::uint64_t offset, std::span<std::byte> into) const {
  if (has_disk_) read_ahead(offset, into.size());
  read_whole(own_.get(), medium_.path(), offset, into);
}

void BulkFile::write(std::uint64_t offset, std::span<const std::byte> bytes) {
  write_whole(own_.get(), medium_.path(), offset, bytes);
  if (has_disk_ && bytes.size() >= kLeastLongBytes) write_behind({offset, bytes.size()});
}

// A read that enters a new step asks for the next few, up to the first hole.
void BulkFile::read_ahead(std::uint64_t offset, std::size_t size) const {
  const std::uint64_t entered = (offset + size) / kStepBytes;
  if (entered == offset / kStepBytes) return;
  for (std::uint64_t at = entered * kStepBytes;
       at < (entered + kStepsAhead) * kStepBytes && medium_.next_data(at) == at; at += kStepBytes)
    posix_fadvise(own_.get(), static_cast<off_t>(at), kStepBytes, POSIX_FADV_WILLNEED);
}

void BulkFile::write_behind(Written last) {
  const auto send = [this](const Written& part, unsigned flags) {
    sync_file_range(own_.get(), static_cast<off_t>(part.offset), static_cast<off_t>(part.size), flags);
  };
  send(last, SYNC_FILE_RANGE_WRITE);
  const std::scoped_lock lock(mutex_);
  on_their_way_.push_back(last);
  for (bytes_on_their_way_ += last.size; bytes_on_their_way_ > kMostBytesOnTheirWay;
       on_their_way_.pop_front()) {
    send(on_their_way_.front(), SYNC_FILE_RANGE_WAIT_BEFORE);
    bytes_on_their_way_ -= on_their_way_.front().size;
  }
}

}  // namespace fablock::detail
