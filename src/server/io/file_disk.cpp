#include "server/io/file_disk.hpp"

#include <fcntl.h>

#include "fabric/file/whole_io.hpp"

namespace fablock::detail::server {

FileDisk::FileDisk(const Medium& medium)
    : medium_(medium),
      synced_(medium.reopen()),
      through_{{{medium.reopen()}, {medium.reopen()}}},
      uncached_(medium.reopen()) {
  fcntl(uncached_.get(), F_SETFL, O_DIRECT);  // A file system that refuses has only its cache to show.
  medium.reveal_writes();
}

void FileDisk::read(std::uint64_t offset, std::span<std::byte> into) {
  read_whole(medium_.descriptor(), medium_.path(), offset, into);
}

// Only EIO speaks of the disk. One whose sectors are larger than a page refuses the read itself.
void FileDisk::read_uncached(std::uint64_t offset, std::span<std::byte> into) {
  const ssize_t size = pread(uncached_.get(), into.data(), into.size(), static_cast<off_t>(offset));
  if (size < 0 && errno == EIO) fail_errno(text("cannot read ", medium_.path()));
  if (size != std::ssize(into)) read(offset, into);
}

void FileDisk::write_through(std::uint64_t offset, View bytes) {
  std::unique_lock first(through_[0].in_use, std::try_to_lock);
  Syncer& mine = through_[first ? 0 : 1];
  const std::unique_lock lock = first ? std::move(first) : std::unique_lock(mine.in_use);
  write(mine.descriptor.get(), offset, bytes, RWF_DSYNC);
}

void FileDisk::write(int descriptor, std::uint64_t offset, View bytes, int flags) const {
  write_whole(descriptor, medium_.path(), offset, bytes, flags);
}

void FileDisk::discard(std::uint64_t offset, std::uint64_t size) {
  if (next_data(offset) >= offset + size) return;
  if (fallocate(medium_.descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                static_cast<off_t>(size)) != 0) {
    fail_errno(text("cannot make a hole in ", medium_.path()));
  }
}

void FileDisk::sync() {
  if (fdatasync(synced_.get()) != 0) fail_errno(text("cannot write to ", medium_.path()));
}

void FileDisk::write_back() {
  if (sync_file_range(synced_.get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0)
    fail_errno(text("cannot write to ", medium_.path()));
}

std::uint64_t FileDisk::data_bytes(std::uint64_t begin, std::uint64_t end) {
  std::uint64_t bytes = 0;
  while ((begin = next_data(begin)) < end) {
    const off_t hole = lseek(medium_.descriptor(), static_cast<off_t>(begin), SEEK_HOLE);
    if (hole < 0) fail_errno(medium_.path());
    bytes += std::min<std::uint64_t>(hole, end) - begin;
    begin = hole;
  }
  return bytes;
}

DiskUse FileDisk::use() { return DiskUse::of(medium_.descriptor(), medium_.path(), second_mark_); }

void FileDisk::resize(std::uint64_t size) const {
  if (ftruncate(medium_.descriptor(), static_cast<off_t>(size)) != 0) {
    fail_errno(text("cannot make ", medium_.path(), " ", size, " bytes long"));
  }
}

}  // namespace fablock::detail::server
