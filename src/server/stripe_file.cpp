#include "server/stripe_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/uio.h>

#include <thread>

#include "fabric/locate.hpp"
#include "server/ledger.hpp"

namespace fablock::detail::word {
namespace {

static_assert(kServerAreaBytes == 4 * StripeFile::kLedgerBytes + 2 * StripeFile::kMaxLogHalfBytes);

// The kernel may let go of a killed process's locks some time after it has reported the exit.
bool soon(const std::function<bool()>& try_lock) {
  for (int tries = 0; tries < 100; ++tries) {
    if (try_lock()) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return false;
}

}  // namespace

StripeFile::StripeFile(const std::string& path, std::uint32_t stripe, bool moved)
    : medium_(path),
      label_(read_ready_label(medium_)),
      stripe_(stripe),
      synced_(text("/proc/self/fd/", medium_.descriptor())) {
  if (spec().backend != Backend::shim) {
    fail(Errc::bad_region, path, " was formatted for the direct back end, which a word server cannot serve");
  }
  if (stripe >= spec().stripes) {
    fail(Errc::invalid_argument, path, " has stripes 0 to ", spec().stripes - 1, ", and no stripe ", stripe);
  }
  const ByteLock no_other_start(medium_, kFormatLockByte, ByteLock::Mode::exclusive);
  struct flock mine {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(area(stripe)), .l_len = 1,
    .l_pid = 0
  };
  if (!soon([&] { return fcntl(medium_.descriptor(), F_OFD_SETLK, &mine) == 0; })) {
    fail(Errc::already_exists, "another server is serving stripe ", stripe, " of ", path);
  }
  if (medium_.size() == label_.medium_bytes()) adopt(moved);
  // If the file was cut short here, its ledger or log will be found wanting.
  if (medium_.size() < end() && ftruncate(medium_.descriptor(), static_cast<off_t>(end())) != 0) {
    fail_errno(path);
  }
  sync_folder_of(path);
}

// Takes over a file that was never served, with its revocations. Being longer then keeps mapped peers out.
void StripeFile::adopt(bool moved) const {
  const Takeover takeover(medium_, label_, moved);
  sync();  // The ledger must not reach the disk before the words that it vouches for.
  const Bytes ledger = encode(first_ledger({takeover.revocations().begin(), takeover.revocations().end()}));
  for (std::uint32_t stripe = 0; stripe < spec().stripes; ++stripe) write(area(stripe), ledger);
}

std::uint64_t StripeFile::area(std::uint32_t stripe) const {
  return label_.medium_bytes() + stripe * kServerAreaBytes;
}

void StripeFile::read(std::uint64_t offset, std::span<std::byte> into) const {
  if (pread(medium_.descriptor(), into.data(), into.size(), static_cast<off_t>(offset)) != std::ssize(into)) {
    fail_errno(text("cannot read ", medium_.path()));
  }
}

void StripeFile::write(std::uint64_t offset, View bytes) const { write(offset, bytes, 0); }

void StripeFile::write_through(std::uint64_t offset, View bytes) const { write(offset, bytes, RWF_DSYNC); }

void StripeFile::write(std::uint64_t offset, View bytes, int flags) const {
  while (!bytes.empty()) {
    const iovec rest{const_cast<std::byte*>(bytes.data()), bytes.size()};
    const ssize_t written = pwritev2(medium_.descriptor(), &rest, 1, static_cast<off_t>(offset), flags);
    if (written < 0) fail_errno(text("cannot write to ", medium_.path()));
    offset += written;
    bytes = bytes.subspan(written);
  }
}

void StripeFile::sync() const {
  const std::lock_guard lock(syncing_);
  if (sync_error_ == 0 && fdatasync(synced_.descriptor()) != 0) sync_error_ = errno;
  if (sync_error_ == 0) return;
  errno = sync_error_;
  fail_errno(text("cannot write to ", medium_.path()));
}

}  // namespace fablock::detail::word
