#include "server/io/file_disk.hpp"

#include <fcntl.h>
#include <sys/uio.h>

namespace fablock::detail::server {

FileDisk::FileDisk(const Medium& medium) : medium_(medium), synced_(medium.reopen()) {}

void FileDisk::read(std::uint64_t offset, std::span<std::byte> into) {
  while (!into.empty()) {
    const ssize_t size = pread(medium_.descriptor(), into.data(), into.size(), static_cast<off_t>(offset));
    if (size < 0) fail_errno(text("cannot read ", medium_.path()));
    if (size == 0) fail(Errc::bad_region, medium_.path(), " was truncated while in use");
    offset += size;
    into = into.subspan(size);
  }
}

void FileDisk::write_through(std::uint64_t offset, View bytes) { write(offset, bytes, RWF_DSYNC); }

void FileDisk::write(std::uint64_t offset, View bytes, int flags) const {
  while (!bytes.empty()) {
    const iovec rest{const_cast<std::byte*>(bytes.data()), bytes.size()};
    const ssize_t size = pwritev2(medium_.descriptor(), &rest, 1, static_cast<off_t>(offset), flags);
    if (size < 0) fail_errno(text("cannot write to ", medium_.path()));
    offset += size;
    bytes = bytes.subspan(size);
  }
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

DiskUse FileDisk::use() { return DiskUse::of(medium_.descriptor(), medium_.path()); }

void FileDisk::resize(std::uint64_t size) const {
  if (ftruncate(medium_.descriptor(), static_cast<off_t>(size)) != 0) {
    fail_errno(text("cannot make ", medium_.path(), " ", size, " bytes long"));
  }
}

}  // namespace fablock::detail::server
